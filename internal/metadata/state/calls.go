package state

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// The first attempt of a client's call to reach the journal decides it, whatever its number and its outcome. The result is a row
// beside the call's key, so it takes no memory and follows splits and merges. See journal/decisions/call-results.md.

// applyCall applies a command with a request ID, unless another attempt has decided its call.
func (s *Machine) applyCall(batch journal.Batch, operation *operation, command *metadata.Command) (metadata.Status, error) {
	conditions := command.Conditions
	// The table is empty while any replica has protocol version 4. Afterwards it also stops the late commands of that version.
	rowKey := encodeCallResultKey(command.Key, conditions.RequestId, conditions.CallId)
	stored, err := getRecord[metadata.CallResult](batch, metadata.CallTable, rowKey)
	switch {
	case err != nil:
		return 0, err
	case stored != nil && (conditions.IsRetry || failpoint.IsEnabled("deduplicate-first-attempt")):
		return metadata.Status_STATUS_CALL_DECIDED, nil
	case stored != nil && !stored.HasFirstAttempt:
		stored.HasFirstAttempt = true
		return metadata.Status_STATUS_CALL_DECIDED, batch.Set(metadata.CallTable, rowKey, metadata.EncodeRecord(stored))
	case !conditions.StoresResult:
		return s.applyRequest(batch, operation, command)
	case conditions.IsRetry:
		success, err := findRequestResult(batch, command.Key, conditions.RequestId, conditions.CallId)
		if err != nil || success != nil {
			return metadata.Status_STATUS_CALL_DECIDED, err
		}
	}
	status, result, err := s.decideCall(batch, operation, command)
	if err != nil || result == nil {
		return status, err
	}
	result.StoredTime, result.Epoch, result.HasFirstAttempt = command.GatewayTime, conditions.Epoch, !conditions.IsRetry
	// The IDs of an SDK can repeat after fork, so a second first attempt has competed with the stored one.
	result.IsAmbiguous = stored != nil && (stored.IsAmbiguous || !hasSameOutcome(stored, result))
	return status, batch.Set(metadata.CallTable, rowKey, metadata.EncodeRecord(result))
}

// encodeCallResultKey uses requestID for a gateway of protocol version 4. The two IDs are equal in most calls.
func encodeCallResultKey(objectKey, requestID, callID []byte) []byte {
	if len(callID) == 0 {
		callID = requestID
	}
	return keys.EncodeCallResult(objectKey, callID)
}

// decideCall returns no result for a status after which the gateway starts again, or reports a refusal of its own.
func (s *Machine) decideCall(
	batch journal.Batch, operation *operation, command *metadata.Command,
) (status metadata.Status, result *metadata.CallResult, err error) {
	result = &metadata.CallResult{}
	if command.Operation == metadata.Operation_OPERATION_STORE_CALL_RESULT {
		if metadata.DecodeRecord(command.Value, result) != nil {
			return metadata.Status_STATUS_INVALID_REQUEST, nil, nil
		}
		result.Version = summarizeCallVersion(result.Version)
		return metadata.Status_STATUS_OK, result, nil
	}
	removesVersion := command.Operation == metadata.Operation_OPERATION_DELETE_OBJECT && len(command.VersionId) > 0
	var version *metadata.Object
	if removesVersion {
		if version, err = findVersion(batch, command.Key, command.VersionId); err != nil {
			return 0, nil, err
		}
		if !version.GetIsDeleteMarker() {
			version = nil
		}
	}
	if result.Status, err = s.applyOperation(batch, operation, command); err != nil {
		return 0, nil, err
	}
	switch result.Status {
	case metadata.Status_STATUS_OK:
		if command.PartNumber > 0 {
			version, err = describeAddedPart(batch, command)
		} else if !removesVersion {
			version, err = s.findAddedVersion(batch, command)
		}
		result.Version, result.ReportedSourceVersion = summarizeCallVersion(version), command.Conditions.ReportedSourceVersion
		return result.Status, result, err
	case metadata.Status_STATUS_PRECONDITION_FAILED, metadata.Status_STATUS_NO_SUCH_KEY, metadata.Status_STATUS_VERSIONING_NOT_ENABLED:
		return result.Status, result, nil
	default:
		return result.Status, nil, nil
	}
}

// findAddedVersion follows a successful command. It returns nil after a deletion without a marker.
func (s *Machine) findAddedVersion(reader journal.Reader, command *metadata.Command) (*metadata.Object, error) {
	if s.keepsVersions(command) {
		return findNewestVersion(reader, command.Key)
	}
	return getRecord[metadata.Object](reader, metadata.MainTable, command.Key)
}

// describeAddedPart returns what the response shows of the part in a successful command, or nil if that is malformed.
func describeAddedPart(reader journal.Reader, command *metadata.Command) (*metadata.Object, error) {
	upload, err := getRecord[metadata.Upload](reader, metadata.UploadTable, keys.EncodeUpload(command.Key, command.UploadId))
	part := &metadata.Part{}
	if err != nil || metadata.DecodeRecord(command.Value, part) != nil {
		return nil, err
	}
	return &metadata.Object{
		Size: part.Size, Md5: part.Md5, ModifiedTime: part.ModifiedTime, Checksum: part.Checksum, Encryption: upload.GetEncryption(),
	}, nil
}

// summarizeCallVersion accepts nil. It keeps the tags, by which lifecycle rules select the version.
func summarizeCallVersion(version *metadata.Object) *metadata.Object {
	if version == nil {
		return nil
	}
	summary := summarizeResult(version, nil)
	summary.Tags = version.Tags
	return summary
}

// hasSameOutcome takes all refusals for equal, since none has an effect.
func hasSameOutcome(left, right *metadata.CallResult) bool {
	return (left.Status == metadata.Status_STATUS_OK) == (right.Status == metadata.Status_STATUS_OK) &&
		bytes.Equal(left.Version.GetWriteId(), right.Version.GetWriteId()) && bytes.Equal(left.Version.GetMd5(), right.Version.GetMd5())
}

func readCallResult(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	rowKey := encodeCallResultKey(request.Key, request.RequestId, request.CallId)
	result, err := getRecord[metadata.CallResult](reader, metadata.CallTable, rowKey)
	if err != nil || result != nil {
		return &metadata.ReadResponse{CallResult: result}, err
	}
	success, err := findRequestResult(reader, request.Key, request.RequestId, request.CallId)
	return &metadata.ReadResponse{Completed: success}, err
}

func (*Machine) expireCallResults(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if command.IdleSince == nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	for _, callID := range command.CallIds {
		rowKey := keys.EncodeCallResult(command.Key, callID)
		result, err := getRecord[metadata.CallResult](batch, metadata.CallTable, rowKey)
		if err == nil && result != nil && !command.IdleSince.IsBefore(result.StoredTime, result.Epoch) {
			err = batch.Delete(metadata.CallTable, rowKey)
		}
		if err != nil {
			return 0, err
		}
	}
	return metadata.Status_STATUS_OK, nil
}
