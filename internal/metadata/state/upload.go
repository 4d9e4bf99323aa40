package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func (s *Machine) createUpload(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	s.uploads.add(command)
	return metadata.Status_STATUS_OK, batch.Set(metadata.UploadTable, keys.EncodeUpload(command.Key, command.UploadId), command.Value)
}

func (s *Machine) putPart(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if found, err := s.uploads.hasUpload(batch, command); err != nil || !found {
		return metadata.Status_STATUS_NO_SUCH_UPLOAD, err
	}
	s.uploads.recordPart(command)
	return metadata.Status_STATUS_OK, batch.Set(metadata.PartTable, keys.EncodePart(command.Key, command.UploadId, command.PartNumber), command.Value)
}

func getPartSpan(command *metadata.Command) keys.Span {
	return keys.GetPrefixSpan(keys.EncodePartPrefix(command.Key, command.UploadId))
}

// deleteUpload keeps the segment rows of completedParts. A cached upload has none.
func (s *Machine) deleteUpload(batch journal.Batch, command *metadata.Command, completedParts []*metadata.Part) error {
	if s.uploads.find(command) == nil {
		if err := deleteSegmentRows(batch, command.Key, command.UploadId, completedParts); err != nil {
			return err
		}
	}
	if err := s.uploads.deleteParts(batch, command); err != nil {
		return err
	}
	s.uploads.remove(command)
	return batch.Delete(metadata.UploadTable, keys.EncodeUpload(command.Key, command.UploadId))
}

// getCompletedObject returns the key's object if completing uploadID created it, and otherwise nil.
func getCompletedObject(reader journal.Reader, objectKey, uploadID []byte) (*metadata.Object, error) {
	object, err := getRecord[metadata.Object](reader, metadata.MainTable, objectKey)
	if err != nil || len(uploadID) == 0 || !bytes.Equal(object.GetUploadId(), uploadID) {
		return nil, err
	}
	return object, nil
}

// completeUpload takes the locations from the part rows and not from the command, because
// compaction may have moved them since the client listed the parts (I12).
func (s *Machine) completeUpload(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	object := &metadata.Object{}
	if metadata.DecodeRecord(command.Value, object) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	found, err := s.uploads.hasUpload(batch, command)
	if err != nil {
		return 0, err
	}
	if !found {
		completed, err := getCompletedObject(batch, command.Key, command.UploadId)
		// A success would tell the gateway that the version has the ID in this command.
		if completed == nil || !bytes.Equal(completed.Md5, object.Md5) || s.keepsVersions(command) {
			return metadata.Status_STATUS_NO_SUCH_UPLOAD, err
		}
		return metadata.Status_STATUS_OK, nil
	}
	stored, err := s.uploads.loadParts(batch, command)
	if err != nil {
		return 0, err
	}
	parts, isComplete := selectParts(stored, command.Parts)
	if !isComplete {
		return metadata.Status_STATUS_PART_CHANGED, nil
	}
	if status, err := checkConditions(batch, command); err != nil || status != metadata.Status_STATUS_OK {
		return status, err
	}
	object.UploadId = command.UploadId
	var layout []*metadata.Part
	if metadata.IsLayoutInline(parts) {
		object.Parts = parts
	} else {
		layout, object.ExternalPartCount = parts, uint32(len(parts))
		if slices.ContainsFunc(parts, (*metadata.Part).GetHasSegmentRow) {
			for _, part := range parts {
				part.SegmentUploadId = command.UploadId
			}
		}
	}
	if err := s.deleteUpload(batch, command, parts); err != nil {
		return 0, err
	}
	return s.storeObject(batch, command, metadata.EncodeRecord(object), layout)
}

// selectParts returns the stored parts that selection names, as parts of an object. stored is parallel to
// selection, which must ascend by number.
func selectParts(stored, selection []*metadata.Part) (parts []*metadata.Part, isComplete bool) {
	if len(stored) < len(selection) {
		return nil, false
	}
	var offset uint64
	for index, selected := range selection {
		part := stored[index]
		if part.Number != selected.Number || !bytes.Equal(part.WriteId, selected.WriteId) || index > 0 && part.Number <= stored[index-1].Number {
			return nil, false
		}
		part.Offset, part.Md5, part.ModifiedTime, part.Epoch = offset, nil, 0, 0
		offset += part.Size
	}
	return stored[:len(selection)], true
}

func (s *Machine) abortUpload(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	upload, err := getRecord[metadata.Upload](batch, metadata.UploadTable, keys.EncodeUpload(command.Key, command.UploadId))
	if err != nil || upload == nil {
		return metadata.Status_STATUS_NO_SUCH_UPLOAD, err
	}
	if isActive, err := isUploadActive(batch, command, upload); err != nil || isActive {
		return metadata.Status_STATUS_CONFLICT, err
	}
	return metadata.Status_STATUS_OK, s.deleteUpload(batch, command, nil)
}

// precedesNoTime is true for the IdleSince of an upload in a deleted bucket.
func precedesNoTime(idleSince *metadata.ActivityTime) bool {
	return !idleSince.IsBefore(math.MaxInt64, math.MaxUint32)
}

// isAllowedInClosedBucket is true for the abort of an upload in a deleted bucket, and for every abort of an idle upload by
// release 0.4, which names no generation.
func isAllowedInClosedBucket(command *metadata.Command) bool {
	return command.IdleSince != nil &&
		(precedesNoTime(command.IdleSince) || command.ProtocolVersion < topology.FeatureIdleAbortGenerations.GetVersion())
}

// isUploadActive reports whether upload was created, or got a part, after command.IdleSince. It reads no part
// if IdleSince is absent or, as in a deleted bucket, precedes no time.
func isUploadActive(reader journal.Reader, command *metadata.Command, upload *metadata.Upload) (isActive bool, err error) {
	if command.IdleSince == nil || precedesNoTime(command.IdleSince) {
		return false, nil
	}
	isActive = command.IdleSince.IsBefore(upload.CreatedTime, upload.Epoch)
	err = scanParts(reader, metadata.PartTable, getPartSpan(command), func(_ []byte, part *metadata.Part) error {
		if isActive = isActive || command.IdleSince.IsBefore(part.ModifiedTime, part.Epoch); isActive {
			return errStopScan
		}
		return nil
	})
	return isActive, err
}

// readPartPage reads the upload after its parts: if it still exists, no completion or abort has
// removed a part during the scan.
func readPartPage(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	response := &metadata.ReadResponse{}
	span := keys.GetPrefixSpan(keys.EncodePartPrefix(request.Key, request.UploadId))
	span.Start = keys.EncodePart(request.Key, request.UploadId, request.FirstPart)
	err := scanRows(reader, metadata.PartTable, span, func(_, value []byte) error {
		if len(response.Parts) >= int(request.Limit) {
			return errStopScan
		}
		part := &metadata.Part{}
		err := metadata.DecodeRecord(value, part)
		part.Segments = nil
		response.Parts = append(response.Parts, part.CloneVT())
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Upload, err = getRecord[metadata.Upload](reader, metadata.UploadTable, keys.EncodeUpload(request.Key, request.UploadId))
	if err != nil || response.Upload != nil {
		return response, err
	}
	completed, err := getCompletedObject(reader, request.Key, request.UploadId)
	if completed == nil {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_NO_SUCH_UPLOAD}, err
	}
	return &metadata.ReadResponse{Completed: completed}, nil
}
