package state

import (
	"bytes"
	"errors"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// maxCachedUploads exceeds the 3,000 concurrent writers that one shard must serve.
const maxCachedUploads = 4096

// uploadCache mirrors the rows of recent uploads that have at most one short part, by object key.
// Arrow, Iceberg and Polars write every file that way, and with it no replica reads storage for them.
//
// An entry equals the stored rows, so a result never depends on whether a replica has the entry.
// Every command that changes those rows updates the entry or removes it.
type uploadCache map[string]*cachedUpload

type cachedUpload struct {
	id []byte
	// part is the stored value of the only part, or nil.
	part       []byte
	partNumber uint32
}

// add relies on the ID being new, so that the upload has no parts.
func (c uploadCache) add(command *metadata.Command) {
	if len(c) >= maxCachedUploads {
		for other := range c {
			delete(c, other)
			break
		}
	}
	c[string(command.Key)] = &cachedUpload{id: bytes.Clone(command.UploadId)}
}

func (c uploadCache) find(command *metadata.Command) *cachedUpload {
	if upload := c[string(command.Key)]; upload != nil && bytes.Equal(upload.id, command.UploadId) {
		return upload
	}
	return nil
}

func (c uploadCache) remove(command *metadata.Command) { delete(c, string(command.Key)) }

func (c uploadCache) recordPart(command *metadata.Command) {
	switch upload := c.find(command); {
	case upload == nil:
	case upload.part != nil || len(command.Value) > metadata.MaxInlineLayoutSize:
		c.remove(command)
	default:
		upload.part, upload.partNumber = bytes.Clone(command.Value), command.PartNumber
	}
}

func (c uploadCache) hasUpload(reader journal.Reader, command *metadata.Command) (bool, error) {
	if c.find(command) != nil {
		return true, nil
	}
	_, found, err := reader.Get(metadata.UploadTable, keys.EncodeUpload(command.Key, command.UploadId))
	return found, err
}

// loadParts returns the stored parts with the numbers of command.Parts, up to the first that is absent.
func (c uploadCache) loadParts(reader journal.Reader, command *metadata.Command) (parts []*metadata.Part, err error) {
	if upload := c.find(command); upload != nil && upload.part != nil {
		part := &metadata.Part{}
		return []*metadata.Part{part}, metadata.DecodeRecord(upload.part, part)
	}
	span := getPartSpan(command)
	iterator, err := reader.NewIterator(metadata.PartTable, span.Start, span.End)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for _, selected := range command.Parts {
		key := keys.EncodePart(command.Key, command.UploadId, selected.Number)
		if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			break
		}
		parts = append(parts, &metadata.Part{})
		if err := decodeCurrentRow(iterator, parts[len(parts)-1]); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (c uploadCache) deleteParts(batch journal.Batch, command *metadata.Command) error {
	if upload := c.find(command); upload != nil && upload.part != nil {
		return batch.Delete(metadata.PartTable, keys.EncodePart(command.Key, command.UploadId, upload.partNumber))
	}
	return deleteRows(batch, metadata.PartTable, getPartSpan(command))
}
