package metadata

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func (c *Conditions) isEmpty() bool { return len(c.GetIfMatch()) == 0 && len(c.GetIfNoneMatch()) == 0 }

// evaluate decides the conditions for current, which is nil if the key is absent.
func (c *Conditions) evaluate(current *Object) Status {
	matches := func(tag *ETag) bool {
		return tag.Any || (tag.PartCount == current.PartCount && bytes.Equal(tag.Md5, current.Md5))
	}
	switch hasIfMatch := len(c.IfMatch) > 0; {
	case current == nil && hasIfMatch:
		return Status_STATUS_NO_SUCH_KEY
	case current == nil:
		return Status_STATUS_OK
	case hasIfMatch && !slices.ContainsFunc(c.IfMatch, matches), slices.ContainsFunc(c.IfNoneMatch, matches):
		if !failpoint.IsEnabled("ignore-conditions") {
			return Status_STATUS_PRECONDITION_FAILED
		}
	}
	return Status_STATUS_OK
}

// Check returns the error that a write with these conditions gets while current is the key's object.
func (c *Conditions) Check(current *Object) error { return c.evaluate(current).toError() }

// checkConditions reads the current object only if the command has a condition.
func checkConditions(reader journal.Reader, command *Command) (Status, error) {
	if command.Conditions.isEmpty() {
		return Status_STATUS_OK, nil
	}
	current, err := getRecord[Object](reader, mainTable, command.Key)
	if err != nil {
		return 0, err
	}
	return command.Conditions.evaluate(current), nil
}

// putObject and deleteObject do not look for the previous version's layout rows. Those stay until
// dropUnusedLayout, and nothing reads a layout row without the object that counts it.
func (s *shardState) putObject(batch journal.Batch, command *Command) (Status, error) {
	if status, err := checkConditions(batch, command); err != nil || status != Status_STATUS_OK {
		return status, err
	}
	if err := writeLayout(batch, command.Key, command.Parts); err != nil {
		return 0, err
	}
	return s.storeVersion(batch, command, command.Value)
}

func (s *shardState) deleteObject(batch journal.Batch, command *Command) (Status, error) {
	if status, err := checkConditions(batch, command); err != nil || status != Status_STATUS_OK {
		return status, err
	}
	if failpoint.IsEnabled("ignore-deletes") {
		return Status_STATUS_OK, nil
	}
	return Status_STATUS_OK, s.deleteVersion(batch, command)
}

func setTags(batch journal.Batch, command *Command) (Status, error) {
	object, err := getRecord[Object](batch, mainTable, command.Key)
	if err != nil || object == nil {
		return Status_STATUS_NO_SUCH_KEY, err
	}
	object.Tags = command.Value
	object.Revision++
	return Status_STATUS_OK, batch.Set(mainTable, command.Key, encodeRecord(object))
}

func (s *shardState) setAttributes(batch journal.Batch, command *Command) (Status, error) {
	update := &Object{}
	if decodeRecord(command.Value, update) != nil {
		return Status_STATUS_INVALID_REQUEST, nil
	}
	object, err := getRecord[Object](batch, mainTable, command.Key)
	if err != nil || object == nil || !bytes.Equal(object.WriteId, update.WriteId) || object.Revision != update.Revision {
		return Status_STATUS_OBJECT_REPLACED, err
	}
	if status, err := checkConditions(batch, command); err != nil || status != Status_STATUS_OK {
		return status, err
	}
	object.Headers, object.Tags, object.ModifiedTime = update.Headers, update.Tags, update.ModifiedTime
	object.IsDateShared = false
	object.Revision++
	return s.storeVersion(batch, command, encodeRecord(object))
}

// writeLayout replaces the key's layout rows, unless parts is empty.
func writeLayout(batch journal.Batch, objectKey []byte, parts []*Part) error {
	if len(parts) == 0 {
		return nil
	}
	for index, part := range parts {
		if err := batch.Set(layoutTable, keys.EncodeLayout(objectKey, uint32(index)), encodeRecord(part)); err != nil {
			return err
		}
	}
	return truncateLayout(batch, objectKey, uint32(len(parts)))
}

func truncateLayout(batch journal.Batch, objectKey []byte, partCount uint32) error {
	rows, err := loadPartRows(batch, layoutTable, getLayoutSpan(objectKey, partCount))
	if err != nil {
		return err
	}
	return deletePartRows(batch, layoutTable, rows)
}

func getLayoutSpan(objectKey []byte, firstIndex uint32) keys.Span {
	return keys.Span{Start: keys.EncodeLayout(objectKey, firstIndex), End: keys.EncodeLayout(objectKey, math.MaxUint32)}
}

func dropUnusedLayout(batch journal.Batch, objectKey []byte) error {
	object, err := getRecord[Object](batch, mainTable, objectKey)
	if err != nil {
		return err
	}
	return truncateLayout(batch, objectKey, object.GetExternalPartCount())
}

func readObject(reader journal.Reader, request *ReadRequest) (*ReadResponse, error) {
	value, found, err := reader.Get(mainTable, request.Key)
	if !found {
		return &ReadResponse{Status: Status_STATUS_NO_SUCH_KEY}, err
	}
	return &ReadResponse{Value: value}, err
}

// readLayout checks the object's write ID after it has read the rows. The client saw that version
// before it asked, and a version never returns, so the rows belong to it.
func readLayout(reader journal.Reader, request *ReadRequest) (*ReadResponse, error) {
	firstIndex, err := findFirstPart(reader, request)
	if err != nil {
		return nil, err
	}
	response, pageSize := &ReadResponse{}, 0
	err = scanRows(reader, layoutTable, getLayoutSpan(request.Key, firstIndex), func(_, value []byte) error {
		part := &Part{}
		if err := decodeRecord(bytes.Clone(value), part); err != nil {
			return err
		}
		if request.Length > 0 {
			if part.Offset >= request.Offset+request.Length {
				return errStopScan
			}
			part.trimSegments(request.Offset, request.Length)
		}
		response.Parts = append(response.Parts, part)
		if pageSize += len(value); pageSize >= maxPageSize || len(response.Parts) >= int(request.Limit) {
			return errStopScan
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	object, err := getRecord[Object](reader, mainTable, request.Key)
	if object == nil || !bytes.Equal(object.WriteId, request.WriteId) {
		return &ReadResponse{Status: Status_STATUS_OBJECT_REPLACED}, err
	}
	return response, err
}

// findFirstPart bisects the first request.Limit layout rows for the one that holds request.Offset.
func findFirstPart(reader journal.Reader, request *ReadRequest) (uint32, error) {
	if request.Length == 0 {
		return request.FirstPart, nil
	}
	var firstErr error
	index := sort.Search(int(request.Limit), func(index int) bool {
		part, err := getRecord[Part](reader, layoutTable, keys.EncodeLayout(request.Key, uint32(index)))
		if firstErr == nil {
			firstErr = err
		}
		return part == nil || part.Offset+part.Size > request.Offset
	})
	return uint32(index), firstErr
}

// trimSegments removes the segments outside the given bytes of the object.
func (p *Part) trimSegments(offset, length uint64) {
	p.Segments = slices.DeleteFunc(p.Segments, func(segment *extent.Segment) bool {
		start := p.Offset + segment.Start
		return start >= offset+length || start+uint64(segment.Length) <= offset
	})
}
