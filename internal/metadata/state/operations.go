package state

import (
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// operation is all that a server knows about a metadata.Operation.
type operation struct {
	apply  func(*Machine, journal.Batch, *metadata.Command) (metadata.Status, error)
	scope  operationScope
	effect readEffect
	// minProtocolVersion is GetVersion of the topology.Feature that gates the operation, or 0 if every peer has it.
	minProtocolVersion uint32
	// allowsOneZone is true if the operation never counts as a client's write, whatever its key.
	allowsOneZone bool
}

// operationScope selects the checks that precede operation.apply. Each scope adds to those of the one before.
type operationScope uint8

const (
	// scopeAnyKey has no check.
	scopeAnyKey operationScope = iota + 1
	// scopeShard needs an object key.
	scopeShard
	// scopeMaintenance refuses fenced extents (I12). Background work knows a bucket only by its ID, and also runs
	// in closed buckets.
	scopeMaintenance
	// scopeBucket refuses closed buckets (I13).
	scopeBucket
)

// readEffect is the set of keys whose cached records and follower reads an operation can make stale.
type readEffect uint8

const (
	affectsNoKey readEffect = iota + 1
	affectsOwnKey
	// affectsAllKeys delays follower reads and ends every key lease, whose hits would miss the new floor or configuration.
	affectsAllKeys
)

// operations has a row for each value of the enum. A released row is never removed and keeps its result for the
// same command, because a restart replays the log.
var operations = [...]operation{
	// A leader refuses it. Those of releases up to 0.3 did not.
	metadata.Operation_OPERATION_UNSPECIFIED: {apply: (*Machine).refuseCommand, scope: scopeBucket, effect: affectsNoKey},

	metadata.Operation_OPERATION_PUT_OBJECT:      {apply: (*Machine).putObject, scope: scopeBucket, effect: affectsOwnKey},
	metadata.Operation_OPERATION_DELETE_OBJECT:   {apply: (*Machine).deleteObject, scope: scopeBucket, effect: affectsOwnKey},
	metadata.Operation_OPERATION_SET_TAGS:        {apply: (*Machine).setTags, scope: scopeBucket, effect: affectsOwnKey},
	metadata.Operation_OPERATION_SET_ATTRIBUTES:  {apply: (*Machine).setAttributes, scope: scopeBucket, effect: affectsOwnKey},
	metadata.Operation_OPERATION_CREATE_UPLOAD:   {apply: (*Machine).createUpload, scope: scopeBucket, effect: affectsNoKey},
	metadata.Operation_OPERATION_PUT_PART:        {apply: (*Machine).putPart, scope: scopeBucket, effect: affectsNoKey},
	metadata.Operation_OPERATION_COMPLETE_UPLOAD: {apply: (*Machine).completeUpload, scope: scopeBucket, effect: affectsOwnKey},
	metadata.Operation_OPERATION_ABORT_UPLOAD:    {apply: (*Machine).abortUpload, scope: scopeBucket, effect: affectsNoKey},

	metadata.Operation_OPERATION_MOVE_SEGMENTS: {apply: (*Machine).moveSegments, scope: scopeMaintenance, effect: affectsOwnKey},
	metadata.Operation_OPERATION_DROP_LAYOUT:   {apply: (*Machine).dropUnusedLayout, scope: scopeMaintenance, effect: affectsNoKey},

	metadata.Operation_OPERATION_CLOSE_BUCKET:  {apply: (*Machine).addBucketMarker, scope: scopeShard, effect: affectsAllKeys},
	metadata.Operation_OPERATION_FENCE_EXTENTS: {apply: (*Machine).fenceExtents, scope: scopeShard, effect: affectsNoKey, allowsOneZone: true},

	metadata.Operation_OPERATION_SWAP_ROW: {apply: (*Machine).swapVersionedRow, scope: scopeAnyKey, effect: affectsNoKey},

	metadata.Operation_OPERATION_PUT_LONG_PART: {
		apply: (*Machine).putLongPart, scope: scopeBucket, effect: affectsNoKey, minProtocolVersion: topology.FeatureLongLayouts.GetVersion(),
	},
	metadata.Operation_OPERATION_MOVE_LOCATED_SEGMENTS: {
		apply: (*Machine).moveLocatedSegments, scope: scopeMaintenance, effect: affectsOwnKey, minProtocolVersion: topology.FeatureLongLayouts.GetVersion(),
	},

	metadata.Operation_OPERATION_EXPIRE_VERSION: {
		apply: (*Machine).expireVersion, scope: scopeBucket, effect: affectsOwnKey, minProtocolVersion: topology.FeatureLifecycle.GetVersion(),
	},

	// applyCall stores the result.
	metadata.Operation_OPERATION_STORE_CALL_RESULT: {
		apply: (*Machine).refuseCommand, scope: scopeBucket, effect: affectsNoKey,
		minProtocolVersion: topology.FeatureCallResults.GetVersion(),
	},
	metadata.Operation_OPERATION_EXPIRE_CALL_RESULTS: {
		apply: (*Machine).expireCallResults, scope: scopeShard, effect: affectsNoKey, allowsOneZone: true,
		minProtocolVersion: topology.FeatureCallResults.GetVersion(),
	},

	metadata.Operation_OPERATION_RAISE_REVOCATION_FLOOR: {
		apply: (*Machine).raiseRevocationFloor, scope: scopeAnyKey, effect: affectsAllKeys, allowsOneZone: true,
		minProtocolVersion: topology.FeatureRevocationFloor.GetVersion(),
	},
}

// findOperation fails if this build cannot apply command as the build that sent it would.
func findOperation(command *metadata.Command) (*operation, error) {
	index := int(command.Operation)
	if index < 0 || index >= len(operations) || operations[index].apply == nil || command.ProtocolVersion > topology.ProtocolVersion {
		return nil, fmt.Errorf("operation %d of protocol version %d is unknown to this build, which has protocol version %d",
			index, command.ProtocolVersion, topology.ProtocolVersion)
	}
	return &operations[index], nil
}

func (s *Machine) execute(batch journal.Batch, operation *operation, command *metadata.Command) (metadata.Status, error) {
	scope := operation.scope
	if isAllowedInClosedBucket(command) {
		scope = min(scope, scopeMaintenance)
	}
	bucketID, isObjectKey := keys.GetBucketID(command.Key)
	switch {
	case s.isBelowRevocationFloor(command):
		return metadata.Status_STATUS_BELOW_REVOCATION_FLOOR, nil
	case scope >= scopeShard && !isObjectKey:
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	case scope >= scopeShard && len(command.UploadId) > metadata.MaxUploadIDSize:
		return metadata.Status_STATUS_NO_SUCH_UPLOAD, nil
	case scope >= scopeBucket && s.closedBuckets.contains(bucketID, command.BucketGeneration):
		return metadata.Status_STATUS_BUCKET_CLOSED, nil
	case scope >= scopeMaintenance && s.fences.containsAny(command.ExtentIds):
		return metadata.Status_STATUS_EXTENT_FENCED, nil
	case command.Versioning != metadata.Versioning_VERSIONING_UNSPECIFIED && s.copiedLayoutRows > maxCopiedLayoutRows:
		return metadata.Status_STATUS_OVERLOADED, nil
	case len(command.Conditions.GetRequestId()) > 0:
		return s.applyCall(batch, operation, command)
	}
	return s.applyOperation(batch, operation, command)
}

func (s *Machine) applyOperation(batch journal.Batch, operation *operation, command *metadata.Command) (metadata.Status, error) {
	if command.Conditions.HasFingerprint() {
		if status, err := checkFingerprints(batch, command); err != nil || status != metadata.Status_STATUS_OK {
			return status, err
		}
	}
	return operation.apply(s, batch, command)
}

func (*Machine) refuseCommand(journal.Batch, *metadata.Command) (metadata.Status, error) {
	return metadata.Status_STATUS_INVALID_REQUEST, nil
}

// hashChangedObject returns false unless cached copies of the object of command must be invalidated first.
func (o *operation) hashChangedObject(command *metadata.Command) (hash uint64, mayChangeObject bool) {
	if o.effect != affectsOwnKey {
		return 0, false
	}
	return metadata.HashObjectKey(command.Key)
}

// VisitWrittenKeys implements journal.StateMachine.
func (s *Machine) VisitWrittenKeys(encoded []byte, visit func(hash uint64)) error {
	return metadata.VisitCommands(encoded, func(command *metadata.Command) error {
		// An unknown operation fails the store only if it is committed.
		if operation, err := findOperation(command); err != nil || operation.effect == affectsAllKeys && !failpoint.IsEnabled("follower-ignores-closed-bucket") {
			visit(journal.AllKeys)
		} else if hash, mayChangeObject := operation.hashChangedObject(command); mayChangeObject {
			visit(hash)
		}
		return nil
	})
}

// BatchSummary is what a leader must know before it proposes a CommandBatch.
type BatchSummary struct {
	FirstKey     []byte
	CommandCount int
	// KeyHashes identifies the objects that the batch may change.
	KeyHashes []uint64
	// MinProtocolVersion is the version that every replica needs for the batch.
	MinProtocolVersion uint32
	// HasClientWrite is true if the batch changes an object or a bucket. The other commands concern the cluster map
	// and the extents, which a cluster with one zone needs to admit nodes and to repair.
	HasClientWrite bool
}

// InspectBatch fails if the encoded CommandBatch must not be proposed, as one that would fail every replica in Apply.
func InspectBatch(encoded []byte) (summary BatchSummary, err error) {
	err = metadata.VisitCommands(encoded, func(command *metadata.Command) error {
		operation, err := findOperation(command)
		if err != nil {
			return err
		}
		if command.Operation == metadata.Operation_OPERATION_UNSPECIFIED {
			return fmt.Errorf("command for key %q has no operation", command.Key)
		}
		if summary.CommandCount++; summary.CommandCount == 1 {
			summary.FirstKey = command.Key
		}
		if hash, mayChangeObject := operation.hashChangedObject(command); mayChangeObject {
			summary.KeyHashes = append(summary.KeyHashes, hash)
		} else if operation.effect == affectsAllKeys && !failpoint.IsEnabled("key-lease-outlasts-policy") {
			summary.KeyHashes = append(summary.KeyHashes, coherence.AllKeys)
		}
		summary.MinProtocolVersion = max(summary.MinProtocolVersion, operation.minProtocolVersion, command.ProtocolVersion)
		if len(command.Conditions.GetRequestId()) > 0 {
			summary.MinProtocolVersion = max(summary.MinProtocolVersion, topology.FeatureRequestIDs.GetVersion())
		}
		if command.Conditions.GetStoresResult() {
			summary.MinProtocolVersion = max(summary.MinProtocolVersion, topology.FeatureCallResults.GetVersion())
		}
		if command.Conditions.HasFingerprint() {
			summary.MinProtocolVersion = max(summary.MinProtocolVersion, topology.FeatureVersionConditions.GetVersion())
		}
		if command.Versioning != metadata.Versioning_VERSIONING_UNSPECIFIED || len(command.VersionId) > 0 {
			summary.MinProtocolVersion = max(summary.MinProtocolVersion, topology.FeatureVersioning.GetVersion())
		}
		summary.HasClientWrite = summary.HasClientWrite ||
			!operation.allowsOneZone && (keys.IsBucket(command.Key) || keys.GetObjectSpan().Contains(command.Key))
		return nil
	})
	if err == nil && summary.CommandCount == 0 {
		err = errors.New("command batch has no commands")
	}
	return summary, err
}
