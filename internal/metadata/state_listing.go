package metadata

import (
	"bytes"
	"errors"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// typicalEntrySize sizes the buffer of a page.
const typicalEntrySize = 96

func (r *ReadRequest) getSpan() keys.Span { return keys.Span{Start: r.Key, End: r.EndKey} }

// getResumeKey returns where a scan continues that found no more rows in this shard, or nil if it
// is complete. position is the target of the last seek, which can be in a later shard.
func getResumeKey(reader journal.Reader, request *ReadRequest, position []byte) []byte {
	resumeKey := reader.Shard().EndKey
	if len(resumeKey) > 0 && bytes.Compare(position, resumeKey) > 0 {
		resumeKey = position
	}
	if len(resumeKey) == 0 || !request.getSpan().IsBeforeEnd(resumeKey) {
		return nil
	}
	return resumeKey
}

func readRowPage(reader journal.Reader, request *ReadRequest) (*ReadResponse, error) {
	response, pageSize := &ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}, 0
	return response, scanRows(reader, journal.Table(request.Table), request.getSpan(), func(key, value []byte) error {
		if len(response.Rows) >= int(request.Limit) || pageSize >= maxPageSize {
			response.ResumeKey = bytes.Clone(key)
			return errStopScan
		}
		pageSize += len(key) + len(value)
		response.Rows = append(response.Rows, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	})
}

// findCommonPrefix returns the common prefix that key belongs to, or nil.
func findCommonPrefix(key []byte, prefixSize int, delimiter []byte) []byte {
	if len(delimiter) == 0 || len(key) < prefixSize {
		return nil
	}
	index := bytes.Index(key[prefixSize:], delimiter)
	if index < 0 {
		return nil
	}
	return key[:prefixSize+index+len(delimiter)]
}

// encodePrefixEnd overwrites buffer with the first routing key after all that start with prefix.
func encodePrefixEnd(buffer []byte, bucketID uint64, prefix []byte) []byte {
	return keys.AdvancePastPrefix(keys.AppendObject(buffer[:0], bucketID, viewAsString(prefix)))
}

// readListPage lists mainTable or uploadTable from one iterator, so the page is a snapshot of the
// shard. It sets ResumeKey only if it found fewer than request.Limit entries.
func readListPage(reader journal.Reader, request *ReadRequest, table journal.Table) (response *ReadResponse, err error) {
	iterator, err := reader.NewIterator(table, request.Key, request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	bucketID, _ := keys.GetBucketID(request.Key)
	response = &ReadResponse{}
	var position []byte
	isValid := iterator.First()
	if isValid {
		response.Value = make([]byte, 0, min(request.Limit, 128)*typicalEntrySize)
	}
	for isValid {
		objectKey, summaryFields := iterator.Key(), objectSummaryFields
		if table == uploadTable {
			objectKey, summaryFields = keys.TrimSuffix(objectKey), uploadSummaryFields
		}
		key := keys.DecodeObject(objectKey)
		prefix := findCommonPrefix(key, int(request.PrefixSize), request.Delimiter)
		if prefix != nil {
			response.Value = appendListEntry(response.Value, prefix, nil)
		} else {
			summary, err := getSummary(iterator, summaryFields)
			if err != nil {
				return nil, err
			}
			response.Value = appendListEntry(response.Value, key, summary)
		}
		if response.EntryCount++; response.EntryCount >= request.Limit {
			return response, nil
		}
		if prefix != nil {
			position = encodePrefixEnd(position, bucketID, prefix)
			isValid = iterator.SeekGE(position)
		} else {
			isValid = iterator.Next()
		}
	}
	response.ResumeKey = getResumeKey(reader, request, position)
	return response, nil
}

func getSummary(iterator journal.Iterator, fieldCount int) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return cutSummary(value, fieldCount)
}
