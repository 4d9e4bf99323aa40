package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// A page crosses the network as a sequence of length-prefixed (key, summary) pairs. A summary is
// the leading fields of the stored record and any storage class, so neither side decodes the rest. It is
// empty for a common prefix.
const (
	objectSummaryFields = 4
	uploadSummaryFields = 2
	objectHeadersField  = 7
	uploadHeadersField  = 3
)

// typicalEntrySize sizes the buffer of a page.
const typicalEntrySize = 96

// getResumeKey returns where a scan continues that found no more rows in this shard, or nil if it
// is complete. position is the target of the last seek, which can be in a later shard.
func getResumeKey(reader journal.Reader, request *metadata.ReadRequest, position []byte) []byte {
	resumeKey := reader.Shard().EndKey
	if len(resumeKey) > 0 && bytes.Compare(position, resumeKey) > 0 {
		resumeKey = position
	}
	if len(resumeKey) == 0 || !request.GetSpan().IsBeforeEnd(resumeKey) {
		return nil
	}
	return resumeKey
}

// ReadRowPage answers a QUERY_ROW_PAGE.
func ReadRowPage(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	response, pageSize := &metadata.ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}, 0
	return response, scanRows(reader, journal.Table(request.Table), request.GetSpan(), func(key, value []byte) error {
		if len(response.Rows) >= int(request.Limit) || pageSize >= maxPageSize {
			response.ResumeKey = bytes.Clone(key)
			return errStopScan
		}
		pageSize += len(key) + len(value)
		response.Rows = append(response.Rows, &metadata.KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	})
}

// readListPage lists MainTable or UploadTable from one iterator, so the page is a snapshot of the
// shard. It sets ResumeKey only if it found fewer than request.Limit entries.
func readListPage(reader journal.Reader, request *metadata.ReadRequest, table journal.Table) (response *metadata.ReadResponse, err error) {
	iterator, err := reader.NewIterator(table, request.Key, request.EndKey)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	bucketID, _ := keys.GetBucketID(request.Key)
	response = &metadata.ReadResponse{}
	var position []byte
	isValid := iterator.First()
	if isValid {
		response.Value = make([]byte, 0, min(request.Limit, 128)*typicalEntrySize)
	}
	for isValid {
		objectKey, summaryFields, headersField := iterator.Key(), objectSummaryFields, protowire.Number(objectHeadersField)
		if table == metadata.UploadTable {
			objectKey, summaryFields, headersField = keys.TrimSuffix(objectKey), uploadSummaryFields, uploadHeadersField
		}
		key := keys.DecodeObject(objectKey)
		prefix := metadata.FindCommonPrefix(key, int(request.PrefixSize), request.Delimiter)
		if prefix != nil {
			response.Value = appendListEntry(response.Value, prefix, nil)
		} else {
			summary, err := getSummary(iterator, summaryFields, headersField)
			if err != nil {
				return nil, err
			}
			response.Value = appendListEntry(response.Value, key, summary)
		}
		if response.EntryCount++; response.EntryCount >= request.Limit {
			return response, nil
		}
		if prefix != nil {
			position = metadata.EncodePrefixEnd(position, bucketID, prefix)
			isValid = iterator.SeekGE(position)
		} else {
			isValid = iterator.Next()
		}
	}
	response.ResumeKey = getResumeKey(reader, request, position)
	return response, nil
}

func getSummary(iterator journal.Iterator, fieldCount int, headersField protowire.Number) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	summary, err := cutSummary(value, fieldCount)
	if err != nil {
		return nil, err
	}
	if class, _ := metadata.CutStorageClass(findHeaders(value[len(summary):], headersField)); class != nil {
		return protowire.AppendBytes(protowire.AppendTag(slices.Clip(summary), headersField, protowire.BytesType), class), nil
	}
	return summary, nil
}

// findHeaders takes the fields after a summary. They ascend, except for the one that encodeWithSharedDate inserts.
func findHeaders(fields []byte, headersField protowire.Number) []byte {
	for len(fields) > 0 {
		number := protowire.Number(fields[0] >> 3)
		if number == headersField {
			headers, _ := protowire.ConsumeBytes(fields[1:])
			return headers
		} else if number > headersField && number != isDateSharedField {
			return nil
		}
		size := protowire.ConsumeFieldValue(number, protowire.Type(fields[0]&7), fields[1:])
		if size < 0 {
			return nil
		}
		fields = fields[1+size:]
	}
	return nil
}

func appendListEntry(page, key, summary []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(page, key), summary)
}

// cutSummary returns the format version and the first fieldCount fields of a stored record.
func cutSummary(value []byte, fieldCount int) ([]byte, error) {
	rest, err := metadata.StripFormatVersion(value)
	if err != nil {
		return nil, err
	}
	for len(rest) > 0 && int(rest[0]>>3) <= fieldCount {
		size := protowire.ConsumeFieldValue(protowire.Number(rest[0]>>3), protowire.Type(rest[0]&7), rest[1:])
		if size < 0 {
			return nil, fmt.Errorf("decode record summary: %w", protowire.ParseError(size))
		}
		rest = rest[1+size:]
	}
	return value[:len(value)-len(rest)], nil
}
