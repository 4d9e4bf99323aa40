package metadata

import (
	"errors"
	"fmt"
)

// Definite outcomes. A write that returns one of these has changed nothing.
var (
	ErrNoSuchBucket   = errors.New("bucket does not exist")
	ErrBucketExists   = errors.New("bucket already exists")
	ErrBucketNotEmpty = errors.New("bucket is not empty")
	// ErrEncryptionRequired means that the bucket got a default encryption after the plaintext of a write was stored.
	ErrEncryptionRequired = errors.New("bucket has become encrypted by default")
	// ErrBucketReplaced means that the bucket's name now has another ID. Frames name their owner by
	// bucket ID, so the caller must resolve the name and write the bytes again.
	ErrBucketReplaced     = errors.New("bucket was deleted and created again")
	ErrNoSuchKey          = errors.New("key does not exist")
	ErrPreconditionFailed = errors.New("condition does not hold")
	ErrNoSuchUpload       = errors.New("upload does not exist")
	// ErrPartChanged means that a part of a completion was uploaded again after it was listed.
	ErrPartChanged = errors.New("part is absent or has another write ID")
	// ErrObjectReplaced means that the version whose parts were requested no longer exists.
	ErrObjectReplaced = errors.New("object was overwritten or deleted")
	ErrConflict       = errors.New("row does not have the expected version")
	// ErrExtentFenced means that the bytes are in an extent that compaction may delete (I12). The
	// caller must write them again.
	ErrExtentFenced = errors.New("extent is fenced")
	// ErrCallDecided means that another attempt of the client's call has its result.
	ErrCallDecided          = errors.New("call already has a result")
	ErrVersioningNotEnabled = errors.New("bucket's versioning is not enabled")
	// ErrUpgradePending means that a node of the cluster runs a release without the feature.
	ErrUpgradePending        = errors.New("not every node is upgraded")
	ErrConfigurationTooLarge = errors.New("bucket configuration is too large")
	// ErrUnavailable means that no leader answered before the context ended.
	ErrUnavailable = errors.New("shard is unavailable")
	ErrOverloaded  = errors.New("shard is overloaded")
	// ErrJournalFull means that the shard's voters have space only for deletions.
	ErrJournalFull = errors.New("journal stores of the shard lack space")
)

// ErrShardOutage is an ErrUnavailable without a wait.
var ErrShardOutage = fmt.Errorf("%w: the shard does not answer, and too many requests wait for it", ErrUnavailable)

// ErrOutcomeUnknown means that a write may have been applied, or may still be.
var ErrOutcomeUnknown = errors.New("outcome of the write is unknown")

// ErrNotLeader makes Client.CallLeader try again.
var ErrNotLeader = errors.New("node does not lead the shard")

var errInvalidRequest = errors.New("request is malformed")

// ErrBucketClosed makes the client resolve the bucket's name at the root shard again.
var ErrBucketClosed = errors.New("shard is closed for this bucket generation")

// ErrBelowRevocationFloor makes the client check its caller's access key again.
var ErrBelowRevocationFloor = errors.New("shard has a revocation that the gateway lacks")

var ErrExtentNotFenced = errors.New("extent is not fenced")

var statusErrors = map[Status]error{
	Status_STATUS_BUCKET_CLOSED:       ErrBucketClosed,
	Status_STATUS_BUCKET_NOT_EMPTY:    ErrBucketNotEmpty,
	Status_STATUS_NO_SUCH_KEY:         ErrNoSuchKey,
	Status_STATUS_PRECONDITION_FAILED: ErrPreconditionFailed,
	Status_STATUS_NO_SUCH_UPLOAD:      ErrNoSuchUpload,
	Status_STATUS_PART_CHANGED:        ErrPartChanged,
	Status_STATUS_CONFLICT:            ErrConflict,
	Status_STATUS_EXTENT_FENCED:       ErrExtentFenced,
	Status_STATUS_EXTENT_NOT_FENCED:   ErrExtentNotFenced,
	Status_STATUS_OBJECT_REPLACED:     ErrObjectReplaced,
	Status_STATUS_OVERLOADED:          ErrOverloaded,
	Status_STATUS_INVALID_REQUEST:     errInvalidRequest,

	Status_STATUS_BELOW_REVOCATION_FLOOR: ErrBelowRevocationFloor,
	Status_STATUS_JOURNAL_FULL:           ErrJournalFull,
	Status_STATUS_CALL_DECIDED:           ErrCallDecided,
	Status_STATUS_VERSIONING_NOT_ENABLED: ErrVersioningNotEnabled,
}

// ToError returns the error of a final status, or nil for STATUS_OK.
func (s Status) ToError() error {
	if s == Status_STATUS_OK {
		return nil
	}
	if err, found := statusErrors[s]; found {
		return err
	}
	return fmt.Errorf("%w: status %v", ErrOutcomeUnknown, s)
}

// NeedsOtherLeader reports whether the request must be sent again after the route is corrected.
func (s Status) NeedsOtherLeader() bool {
	return s == Status_STATUS_NOT_LEADER || s == Status_STATUS_WRONG_SHARD || s == Status_STATUS_OUTCOME_UNKNOWN
}
