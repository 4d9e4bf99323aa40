package state

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// checkConditions reads the current object only if the command has a condition.
func checkConditions(reader journal.Reader, command *metadata.Command) (metadata.Status, error) {
	_, status, err := readAndCheckConditions(reader, command)
	return status, err
}

// readAndCheckConditions is checkConditions that also returns the current object, or nil if it is absent or was not read.
func readAndCheckConditions(reader journal.Reader, command *metadata.Command) (*metadata.Object, metadata.Status, error) {
	if command.Conditions.IsEmpty() {
		return nil, metadata.Status_STATUS_OK, nil
	}
	current, err := getRecord[metadata.Object](reader, metadata.MainTable, command.Key)
	if err != nil {
		return nil, 0, err
	}
	return current, command.Conditions.Evaluate(current), nil
}

// putObject and deleteObject do not look for the previous version's layout rows. Those stay until
// dropUnusedLayout, and nothing reads a layout row without the object that counts it.
func (s *Machine) putObject(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	return s.storeObject(batch, command, command.Value, command.Parts)
}

// storeObject makes value, an encoded Object, the key's current version. layout has its external parts, if any.
func (s *Machine) storeObject(batch journal.Batch, command *metadata.Command, value []byte, layout []*metadata.Part) (metadata.Status, error) {
	if s.keepsVersions(command) {
		return s.addObjectVersion(batch, command, value, layout)
	}
	if err := writeLayout(batch, command.Key, layout); err != nil {
		return 0, err
	}
	return s.storeVersion(batch, command, value)
}

func (s *Machine) deleteObject(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if len(command.VersionId) > 0 {
		return s.deleteSelectedVersion(batch, command)
	}
	current, status, err := readAndCheckConditions(batch, command)
	if err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	if failpoint.IsEnabled("ignore-deletes") {
		return metadata.Status_STATUS_OK, nil
	}
	if s.keepsVersions(command) {
		return s.addVersion(batch, command, &metadata.Object{IsDeleteMarker: true, WriteId: getNewWriteID(command)})
	}
	return metadata.Status_STATUS_OK, s.deleteVersion(batch, command, current)
}

func (*Machine) setTags(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	object, err := findSelectedObject(batch, command)
	if err != nil || object == nil {
		return metadata.Status_STATUS_NO_SUCH_KEY, err
	}
	object.Tags = command.Value
	object.Revision++
	return metadata.Status_STATUS_OK, writeVersionRow(batch, command.Key, object)
}

func (s *Machine) setAttributes(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	update := &metadata.Object{}
	if metadata.DecodeRecord(command.Value, update) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	object, err := findSelectedObject(batch, command)
	if err != nil || object == nil || !bytes.Equal(object.WriteId, update.WriteId) || object.Revision != update.Revision {
		return metadata.Status_STATUS_OBJECT_REPLACED, err
	}
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	if s.keepsVersions(command) {
		return s.addSharingVersion(batch, command, object, update)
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
	if err := deleteLayoutSegmentRows(batch, objectKey, getObjectLayout(objectKey)); err != nil {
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
	return getObjectLayout(objectKey).getSpan(firstIndex)
}

func getObjectLayout(objectKey []byte) layoutRows {
	return layoutRows{metadata.LayoutTable, keys.GetRowSpan(objectKey).Start}
}

func (*Machine) dropUnusedLayout(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	object, err := getRecord[metadata.Object](batch, metadata.MainTable, command.Key)
	if err == nil && countLayoutRows(object) == 0 {
		err = deleteLayoutSegmentRows(batch, command.Key, getObjectLayout(command.Key))
	}
	if err != nil {
		return 0, err
	}
	return metadata.Status_STATUS_OK, truncateLayout(batch, command.Key, countLayoutRows(object))
}

// countLayoutRows returns the number of rows that object, which may be nil, has in the layout table.
func countLayoutRows(object *metadata.Object) uint32 {
	if len(object.GetContentId()) > 0 {
		return 0
	}
	return object.GetExternalPartCount()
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
	response, err := readLayoutPage(reader, &metadata.ReadRequest{Key: request.Key, WriteId: object.WriteId, ContentId: object.ContentId, Limit: min(request.Limit, object.ExternalPartCount)}, true)
	if err == nil {
		response.Value = value
	}
	return response, err
}
