package state

import (
	"bytes"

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

func (c uploadCache) loadParts(reader journal.Reader, command *metadata.Command) ([]partRow, error) {
	upload := c.find(command)
	if upload == nil || upload.part == nil {
		return loadPartRows(reader, metadata.PartTable, keys.GetPrefixSpan(keys.EncodePartPrefix(command.Key, command.UploadId)))
	}
	row := partRow{keys.EncodePart(command.Key, command.UploadId, upload.partNumber), &metadata.Part{}}
	return []partRow{row}, metadata.DecodeRecord(upload.part, row.part)
}
