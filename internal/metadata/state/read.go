package state

import (
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// maxPageSize ends a page of rows or parts, in bytes.
const maxPageSize = 1 << 20

// Read answers a request whose key is in the shard's range.
func (s *Machine) Read(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	if request.Table >= journal.TableCount {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_INVALID_REQUEST}, nil
	}
	switch request.Query {
	case metadata.Query_QUERY_ROW:
		value, found, err := reader.Get(journal.Table(request.Table), request.Key)
		if err == nil && !found && keys.IsBucket(request.Key) {
			timeFloor, err := readDeletedTime(reader, request.Key)
			return &metadata.ReadResponse{TimeFloor: timeFloor}, err
		}
		return &metadata.ReadResponse{Value: value}, err
	case metadata.Query_QUERY_REVOCATION_FLOOR:
		return readRevocationFloor(reader, request)
	case metadata.Query_QUERY_ROW_PAGE:
		return ReadRowPage(reader, request)
	case metadata.Query_QUERY_LIVENESS:
		return readInSnapshot(reader, request, readLiveness)
	case metadata.Query_QUERY_REFERENCE_PAGE:
		return readInSnapshot(reader, request, readReferencePage)
	case metadata.Query_QUERY_REFERENCED_EXTENTS:
		return readInSnapshot(reader, request, readReferencedExtents)
	case metadata.Query_QUERY_SEGMENT_OWNERS:
		return readInSnapshot(reader, request, readSegmentOwners)
	case metadata.Query_QUERY_MASTER_KEY_USES:
		return readInSnapshot(reader, request, readMasterKeyUses)
	case metadata.Query_QUERY_UNUSED_LAYOUTS:
		return readUnusedLayouts(reader, request)
	case metadata.Query_QUERY_BUCKET_IS_CLOSED:
		return readBucketIsClosed(reader, request)
	case metadata.Query_QUERY_BUCKET_IS_DRAINED:
		return readBucketIsDrained(reader, request)
	}
	bucketID, isObjectKey := keys.GetBucketID(request.Key)
	if !isObjectKey {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_INVALID_REQUEST}, nil
	}
	if !s.IsBucketOpen(bucketID, request.BucketGeneration) {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_BUCKET_CLOSED}, nil
	}
	switch request.Query {
	case metadata.Query_QUERY_BUCKET_IS_OPEN:
		return &metadata.ReadResponse{}, nil
	case metadata.Query_QUERY_OBJECT:
		return readObject(reader, request)
	case metadata.Query_QUERY_REQUEST_RESULT:
		return readCallResult(reader, request)
	case metadata.Query_QUERY_LAYOUT:
		return readLayout(reader, request)
	case metadata.Query_QUERY_OBJECT_PAGE:
		return readListPage(reader, request, metadata.MainTable)
	case metadata.Query_QUERY_UPLOAD_PAGE:
		return readListPage(reader, request, metadata.UploadTable)
	case metadata.Query_QUERY_VERSION:
		return readInSnapshot(reader, request, readVersion)
	case metadata.Query_QUERY_VERSION_PAGE:
		return readInSnapshot(reader, request, readVersionPage)
	case metadata.Query_QUERY_PART_PAGE:
		return readPartPage(reader, request)
	}
	return &metadata.ReadResponse{Status: metadata.Status_STATUS_INVALID_REQUEST}, nil
}

// readInSnapshot is for the queries whose rows a command can move between tables.
func readInSnapshot(reader journal.Reader, request *metadata.ReadRequest, read func(journal.Reader, *metadata.ReadRequest) (*metadata.ReadResponse, error)) (response *metadata.ReadResponse, err error) {
	err = reader.ReadSnapshot(func(snapshot journal.Reader) (err error) {
		response, err = read(snapshot, request)
		return err
	})
	return response, err
}
