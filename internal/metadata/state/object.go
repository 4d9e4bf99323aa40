package state

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// checkConditions reads the current object only if the command has a condition.
func checkConditions(reader journal.Reader, command *metadata.Command) (metadata.Status, error) {
	if command.Conditions.IsEmpty() {
		return metadata.Status_STATUS_OK, nil
	}
	current, err := getRecord[metadata.Object](reader, metadata.MainTable, command.Key)
	if err != nil {
		return 0, err
	}
	return command.Conditions.Evaluate(current), nil
}

// putObject and deleteObject do not look for the previous version's layout rows. Those stay until
// dropUnusedLayout, and nothing reads a layout row without the object that counts it.
func (s *Machine) putObject(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	if err := writeLayout(batch, command.Key, command.Parts); err != nil {
		return 0, err
	}
	return s.storeVersion(batch, command, command.Value)
}

func (s *Machine) deleteObject(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	if failpoint.IsEnabled("ignore-deletes") {
		return metadata.Status_STATUS_OK, nil
	}
	return metadata.Status_STATUS_OK, s.deleteVersion(batch, command)
}

func (*Machine) setTags(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	object, err := getRecord[metadata.Object](batch, metadata.MainTable, command.Key)
	if err != nil || object == nil {
		return metadata.Status_STATUS_NO_SUCH_KEY, err
	}
	object.Tags = command.Value
	object.Revision++
	return metadata.Status_STATUS_OK, batch.Set(metadata.MainTable, command.Key, metadata.EncodeRecord(object))
}

func (s *Machine) setAttributes(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	update := &metadata.Object{}
	if metadata.DecodeRecord(command.Value, update) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	object, err := getRecord[metadata.Object](batch, metadata.MainTable, command.Key)
	if err != nil || object == nil || !bytes.Equal(object.WriteId, update.WriteId) || object.Revision != update.Revision {
		return metadata.Status_STATUS_OBJECT_REPLACED, err
	}
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	object.Headers, object.Tags, object.ModifiedTime = update.Headers, update.Tags, update.ModifiedTime
	object.IsDateShared = false
	if len(update.RequestId) > 0 {
		object.RequestId = update.RequestId
	}
	object.Revision++
	return s.storeVersion(batch, command, metadata.EncodeRecord(object))
}

// writeLayout replaces the key's layout rows, unless parts is empty.
func writeLayout(batch journal.Batch, objectKey []byte, parts []*metadata.Part) error {
	if len(parts) == 0 {
		return nil
	}
	if err := deleteLayoutSegmentRows(batch, objectKey); err != nil {
		return err
	}
	for index, part := range parts {
		if err := batch.Set(metadata.LayoutTable, keys.EncodeLayout(objectKey, uint32(index)), metadata.EncodeRecord(part)); err != nil {
			return err
		}
	}
	return truncateLayout(batch, objectKey, uint32(len(parts)))
}

func truncateLayout(batch journal.Batch, objectKey []byte, partCount uint32) error {
	return deleteRows(batch, metadata.LayoutTable, getLayoutSpan(objectKey, partCount))
}

func getLayoutSpan(objectKey []byte, firstIndex uint32) keys.Span {
	return keys.Span{Start: keys.EncodeLayout(objectKey, firstIndex), End: keys.EncodeLayout(objectKey, math.MaxUint32)}
}

func (*Machine) dropUnusedLayout(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	object, err := getRecord[metadata.Object](batch, metadata.MainTable, command.Key)
	if err == nil && object.GetExternalPartCount() == 0 {
		err = deleteLayoutSegmentRows(batch, command.Key)
	}
	if err != nil {
		return 0, err
	}
	return metadata.Status_STATUS_OK, truncateLayout(batch, command.Key, object.GetExternalPartCount())
}

// maxObjectReads bounds the reads of an object whose layout rows are replaced meanwhile. Another one here saves the client a round trip.
const maxObjectReads = 3

func readObject(reader journal.Reader, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	for range maxObjectReads {
		if response, err = readObjectOnce(reader, request); err != nil || response.Status != metadata.Status_STATUS_OBJECT_REPLACED {
			break
		}
	}
	return response, err
}

func readObjectOnce(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	value, found, err := reader.Get(metadata.MainTable, request.Key)
	if !found {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_NO_SUCH_KEY}, err
	}
	if err != nil || request.Limit == 0 {
		return &metadata.ReadResponse{Value: value}, err
	}
	object := &metadata.Object{}
	if err := metadata.DecodeRecord(value, object); err != nil || object.ExternalPartCount == 0 {
		return &metadata.ReadResponse{Value: value}, err
	}
	response, err := readLayoutPage(reader, &metadata.ReadRequest{Key: request.Key, WriteId: object.WriteId, Limit: min(request.Limit, object.ExternalPartCount)}, true)
	if err == nil {
		response.Value = value
	}
	return response, err
}

// readLayout leaves out the segment rows if request selects parts by index.
func readLayout(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	return readLayoutPage(reader, request, request.Length > 0)
}

// readLayoutPage checks the object's write ID after it has read the rows. The client saw that version
// before it asked, and a version never returns, so the rows belong to it.
func readLayoutPage(reader journal.Reader, request *metadata.ReadRequest, needsSegments bool) (*metadata.ReadResponse, error) {
	firstIndex, err := findFirstPart(reader, request)
	if err != nil {
		return nil, err
	}
	response, pageSize := &metadata.ReadResponse{}, 0
	err = scanRows(reader, metadata.LayoutTable, getLayoutSpan(request.Key, firstIndex), func(_, value []byte) error {
		part := &metadata.Part{}
		if err := metadata.DecodeRecord(bytes.Clone(value), part); err != nil {
			return err
		}
		if request.Length > 0 && part.Offset >= request.Offset+request.Length {
			return errStopScan
		}
		if part.HasSegmentRow && needsSegments {
			size, err := loadSegmentRow(reader, request.Key, part)
			if pageSize += size; err != nil {
				return err
			}
		}
		if part.SegmentUploadId = nil; request.Length > 0 {
			trimSegments(part, request.Offset, request.Length)
		}
		response.Parts = append(response.Parts, part)
		if pageSize += len(value); pageSize >= maxPageSize || len(response.Parts) >= int(request.Limit) {
			return errStopScan
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSegmentRowAbsent) {
		return nil, err
	}
	object, objectError := getRecord[metadata.Object](reader, metadata.MainTable, request.Key)
	if object == nil || !bytes.Equal(object.WriteId, request.WriteId) {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_OBJECT_REPLACED}, objectError
	}
	return response, errors.Join(err, objectError)
}

// findFirstPart bisects the first request.Limit layout rows for the one that holds request.Offset.
func findFirstPart(reader journal.Reader, request *metadata.ReadRequest) (uint32, error) {
	if request.Length == 0 {
		return request.FirstPart, nil
	}
	var firstErr error
	index := sort.Search(int(request.Limit), func(index int) bool {
		part, err := getRecord[metadata.Part](reader, metadata.LayoutTable, keys.EncodeLayout(request.Key, uint32(index)))
		if firstErr == nil {
			firstErr = err
		}
		return part == nil || part.Offset+part.Size > request.Offset
	})
	return uint32(index), firstErr
}

// trimSegments removes the segments outside the given bytes of the object.
func trimSegments(part *metadata.Part, offset, length uint64) {
	part.Segments = slices.DeleteFunc(part.Segments, func(segment *extent.Segment) bool {
		start := part.Offset + segment.Start
		return start >= offset+length || start+uint64(segment.Length) <= offset
	})
}
