package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// readVersion needs a snapshot.
func readVersion(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	version, err := findRequestedVersion(reader, request.Key, request.VersionId)
	if err != nil || version == nil {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_NO_SUCH_KEY}, err
	}
	if err := loadContent(reader, request.Key, version); err != nil {
		return nil, err
	}
	return &metadata.ReadResponse{Value: metadata.EncodeRecord(version)}, nil
}

// findRequestedVersion is findVersion, or findNewestVersion for an empty versionID. It reads the main table last: a gateway asks
// only if that has no such version, and a read of a deleted row steps over every earlier write of it in the memtable.
func findRequestedVersion(reader journal.Reader, objectKey, versionID []byte) (*metadata.Object, error) {
	if len(versionID) > 0 {
		if version, err := findNoncurrentVersion(reader, objectKey, versionID); err != nil || version != nil {
			return version, err
		}
	}
	newest, err := findCurrentMarker(reader, objectKey)
	if err == nil && newest == nil {
		newest, err = getRecord[metadata.Object](reader, metadata.MainTable, objectKey)
	}
	if newest != nil && len(versionID) > 0 && !bytes.Equal(newest.GetVersionID(), versionID) {
		return nil, err
	}
	return newest, err
}

// readVersionPage merges the main table and the version table of a snapshot. The position of a newest version is
// the key that it will have as a noncurrent one, so a listing continues correctly after any write to its last key.
func readVersionPage(reader journal.Reader, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	current, err := reader.NewIterator(metadata.MainTable, keys.TrimSuffix(request.Key), request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, current.Close()) }()
	others, err := reader.NewIterator(metadata.VersionTable, keys.TrimSuffix(request.Key), request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, others.Close()) }()

	bucketID, _ := keys.GetBucketID(request.Key)
	response = &metadata.ReadResponse{}
	var prefixEnd []byte
	pageSize := 0
	current.First()
	others.First()
	// A seek would clear the error of the move before it.
	for (current.Valid() || others.Valid()) && cmp.Or(current.Error(), others.Error()) == nil {
		iterator := others
		if current.Valid() && (!others.Valid() || bytes.Compare(current.Key(), others.Key()) < 0) {
			iterator = current
		}
		objectKey, version := bytes.Clone(keys.TrimSuffix(iterator.Key())), &metadata.Object{}
		if err := decodeCurrentRow(iterator, version); err != nil {
			return nil, err
		}
		position := keys.EncodeVersion(objectKey, version.VersionSequence)
		if bytes.Compare(position, request.Key) < 0 {
			iterator.SeekGE(request.Key)
			continue
		}
		if response.EntryCount >= max(request.Limit, 1) || pageSize >= maxPageSize {
			if response.ResumeKey = position; version.IsLatest() {
				response.ResumeKey = objectKey
			}
			return response, nil
		}
		row := &metadata.KeyValue{Key: keys.DecodeObject(objectKey)}
		if prefix := metadata.FindCommonPrefix(row.Key, int(request.PrefixSize), request.Delimiter); prefix != nil {
			row.Key, prefixEnd = prefix, metadata.EncodePrefixEnd(prefixEnd, bucketID, prefix)
			current.SeekGE(prefixEnd)
			others.SeekGE(prefixEnd)
		} else {
			version.Parts = nil
			row.Value = metadata.EncodeRecord(version)
			iterator.Next()
		}
		response.Rows, response.EntryCount, pageSize = append(response.Rows, row), response.EntryCount+1, pageSize+len(row.Key)+len(row.Value)
	}
	response.ResumeKey = getResumeKey(reader, request, prefixEnd)
	return response, nil
}
