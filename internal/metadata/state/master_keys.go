package state

import (
	"bytes"
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// readMasterKeyUses needs a snapshot, because commands pass a key's records between the tables. The page ends at the
// lowest row key at which the scan of a table has reached a limit.
func readMasterKeyUses(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	response, span := &metadata.ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}, request.GetSpan()
	for _, table := range metadata.MasterKeyTables {
		rowCount, pageSize := uint32(0), 0
		err := scanRows(reader, table, span, func(key, value []byte) error {
			if rowCount >= max(request.Limit, 1) || pageSize >= maxPageSize/len(metadata.MasterKeyTables) {
				response.ResumeKey = bytes.Clone(key)
				span.End = response.ResumeKey
				return errStopScan
			}
			rowCount++
			if !slices.Contains(request.MasterKeyIds, metadata.FindNeededMasterKey(table, value)) {
				return nil
			}
			use, err := summarizeMasterKeyUse(table, value)
			row := &metadata.KeyValue{Key: bytes.Clone(key), Value: metadata.EncodeRecord(use)}
			response.Rows, pageSize = append(response.Rows, row), pageSize+row.SizeVT()
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	response.Rows = slices.DeleteFunc(response.Rows, func(row *metadata.KeyValue) bool { return !span.Contains(row.Key) })
	slices.SortFunc(response.Rows, func(left, right *metadata.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
	for _, row := range response.Rows {
		row.Key = keys.TrimSuffix(row.Key)
	}
	return response, nil
}

func summarizeMasterKeyUse(table journal.Table, value []byte) (*metadata.Object, error) {
	if table == metadata.UploadTable {
		upload := &metadata.Upload{}
		err := metadata.DecodeRecord(value, upload)
		return &metadata.Object{UploadId: upload.Id, Encryption: upload.Encryption}, err
	}
	version := &metadata.Object{}
	err := metadata.DecodeRecord(value, version)
	version.Parts, version.Headers, version.Tags, version.Checksum = nil, nil, nil, nil
	return version, err
}
