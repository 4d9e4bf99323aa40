package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/session"
)

// maxSessionsPerShard leaves room for two sessions from each of 1,000 nodes.
const maxSessionsPerShard = 2048

// shardState is the state machine of one replica. Its fields mirror the shard-local rows, so that
// applying a plain PUT rarely reads from storage.
type shardState struct {
	server  *Server
	replica *journal.Replica
	span    keys.Span

	// Only the applying goroutine uses these.
	sessions           *session.Table
	storedSessionFloor uint64
	fences             fenceSet
	uploads            uploadCache
	timeBounds         timeBounds
	tombstones         tombstoneSet

	// The applying goroutine writes closedBuckets under closedBucketsMutex, and reads it without.
	closedBucketsMutex sync.RWMutex
	closedBuckets      closedBucketSet
}

func loadShardState(reader journal.Reader) (*shardState, error) {
	state := &shardState{span: routing.GetSpan(reader.Shard()), uploads: make(uploadCache)}
	var err error
	if state.sessions, err = loadSessions(reader); err != nil {
		return nil, err
	}
	state.storedSessionFloor = state.sessions.Floor()
	if state.fences, err = loadFences(reader); err != nil {
		return nil, err
	}
	if state.timeBounds, err = loadTimeBounds(reader); err != nil {
		return nil, err
	}
	if state.tombstones, err = loadTombstones(reader); err != nil {
		return nil, err
	}
	if state.closedBuckets, err = loadClosedBuckets(reader, state.span); err != nil {
		return nil, err
	}
	return state, nil
}

func loadSessions(reader localReader) (*session.Table, error) {
	floor, err := getLocalNumber(reader, counterPrefix, sessionFloorCounter)
	if err != nil {
		return nil, err
	}
	sessions := session.NewTable(maxSessionsPerShard, floor)
	return sessions, scanLocalRows(reader, sessionPrefix, func(id uint64, value []byte) error {
		row := &session.Row{}
		if err := decodeRecord(bytes.Clone(value), row); err != nil {
			return err
		}
		sessions.Load(id, row)
		return nil
	})
}

func decodeCommandBatch(encoded []byte) (*CommandBatch, error) {
	commands := &CommandBatch{}
	if err := commands.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode command batch: %w", err)
	}
	if commands.FormatVersion != formatVersion || len(commands.Commands) == 0 {
		return nil, fmt.Errorf("command batch has format version %d and %d commands, expected version %d and at least 1",
			commands.FormatVersion, len(commands.Commands), formatVersion)
	}
	return commands, nil
}

// decode replaces the content of c, which then aliases encoded.
func (c *Command) decode(encoded []byte) error {
	*c = Command{}
	if err := c.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode command: %w", err)
	}
	return nil
}

// Apply implements journal.StateMachine. The result is a *CommitResponse.
func (s *shardState) Apply(batch journal.Batch, encoded []byte) (any, error) {
	commands, err := decodeCommandBatch(encoded)
	if err != nil {
		return nil, err
	}
	response := &CommitResponse{Statuses: make([]Status, len(commands.Commands))}
	entry := s.sessions.Open(commands.SessionId, commands.SessionFloor, commands.Watermark)
	command := &Command{}
	for index, encodedCommand := range commands.Commands {
		if err := command.decode(encodedCommand); err != nil {
			return nil, err
		}
		status := &response.Statuses[index]
		switch {
		case !s.span.Contains(command.Key):
			*status = Status_STATUS_WRONG_SHARD
		case entry == nil:
			*status, response.SessionFloor = Status_STATUS_SESSION_EXPIRED, s.sessions.Floor()
		case !entry.IsInWindow(command.Sequence):
			*status = Status_STATUS_SEQUENCE_EXPIRED
		default:
			if *status, err = s.executeOnce(batch, entry, command); err != nil {
				return nil, fmt.Errorf("%v of key %q: %w", command.Operation, command.Key, err)
			}
		}
	}
	return response, nil
}

// executeOnce records refusals too: a delayed copy of a command must not succeed after the client
// has reported its refusal (I2).
func (s *shardState) executeOnce(batch journal.Batch, entry *session.Entry, command *Command) (Status, error) {
	if status, found := entry.Find(command.Sequence); found && !failpoint.IsEnabled("apply-retried-command") {
		return Status(status), nil
	}
	status, err := s.execute(batch, command)
	if status == Status_STATUS_OK || !failpoint.IsEnabled("forget-refusal") {
		entry.Record(command.Sequence, int32(status))
	}
	return status, err
}

func (s *shardState) execute(batch journal.Batch, command *Command) (Status, error) {
	if command.Operation == Operation_OPERATION_SWAP_ROW {
		return swapRow(batch, command)
	}
	bucketID, isObjectKey := keys.GetBucketID(command.Key)
	switch {
	case !isObjectKey:
		return Status_STATUS_INVALID_REQUEST, nil
	case len(command.UploadId) > MaxUploadIDSize:
		return Status_STATUS_NO_SUCH_UPLOAD, nil
	case command.Operation == Operation_OPERATION_FENCE_EXTENTS:
		return s.fences.add(batch, command)
	case command.Operation == Operation_OPERATION_CLOSE_BUCKET:
		mayPrune := command.MayPruneMarkers && !failpoint.IsEnabled("never-prune-markers") || failpoint.IsEnabled("always-prune-markers")
		if mayPrune && len(s.closedBuckets.markers) >= maxBucketMarkers {
			if err := s.pruneBucketMarkers(batch); err != nil {
				return 0, err
			}
		}
		return Status_STATUS_OK, s.closeBucket(batch, bucketID, command.BucketGeneration)
	case !command.isMaintenance() && s.closedBuckets.contains(bucketID, command.BucketGeneration):
		return Status_STATUS_BUCKET_CLOSED, nil
	case s.fences.containsAny(command.ExtentIds):
		return Status_STATUS_EXTENT_FENCED, nil
	}
	switch command.Operation {
	case Operation_OPERATION_PUT_OBJECT:
		return s.putObject(batch, command)
	case Operation_OPERATION_DELETE_OBJECT:
		return s.deleteObject(batch, command)
	case Operation_OPERATION_SET_TAGS:
		return setTags(batch, command)
	case Operation_OPERATION_SET_ATTRIBUTES:
		return s.setAttributes(batch, command)
	case Operation_OPERATION_CREATE_UPLOAD:
		return Status_STATUS_OK, s.createUpload(batch, command)
	case Operation_OPERATION_PUT_PART:
		return s.putPart(batch, command)
	case Operation_OPERATION_COMPLETE_UPLOAD:
		return s.completeUpload(batch, command)
	case Operation_OPERATION_ABORT_UPLOAD:
		return s.abortUpload(batch, command)
	case Operation_OPERATION_MOVE_SEGMENTS:
		s.uploads.remove(command)
		return Status_STATUS_OK, moveSegments(batch, command)
	case Operation_OPERATION_DROP_LAYOUT:
		return Status_STATUS_OK, dropUnusedLayout(batch, command.Key)
	}
	return Status_STATUS_INVALID_REQUEST, nil
}

// VisitWrittenKeys implements journal.StateMachine.
func (s *shardState) VisitWrittenKeys(encoded []byte, visit func(hash uint64)) error {
	return visitCommands(encoded, func(command *Command) {
		if command.Operation == Operation_OPERATION_CLOSE_BUCKET && !failpoint.IsEnabled("follower-ignores-closed-bucket") {
			visit(journal.AllKeys)
		} else if hash, isObjectKey := hashObjectKey(command.Key); isObjectKey && command.mayChangeObject() {
			visit(hash)
		}
	})
}

// visitCommands visits the commands of an encoded CommandBatch. Each is valid only during its visit.
func visitCommands(encoded []byte, visit func(*Command)) error {
	batch, err := decodeCommandBatch(encoded)
	if err != nil {
		return err
	}
	command := &Command{}
	for _, encodedCommand := range batch.Commands {
		if err := command.decode(encodedCommand); err != nil {
			return err
		}
		visit(command)
	}
	return nil
}

// isMaintenance reports whether the command comes from background work, which knows a bucket only
// by its ID and also runs in closed buckets.
func (c *Command) isMaintenance() bool {
	return c.Operation == Operation_OPERATION_MOVE_SEGMENTS || c.Operation == Operation_OPERATION_DROP_LAYOUT || c.IdleSince != nil
}

// mayChangeObject reports whether cached copies of the key's object must be invalidated first.
func (c *Command) mayChangeObject() bool {
	switch c.Operation {
	case Operation_OPERATION_PUT_OBJECT, Operation_OPERATION_DELETE_OBJECT, Operation_OPERATION_SET_TAGS,
		Operation_OPERATION_SET_ATTRIBUTES,
		Operation_OPERATION_COMPLETE_UPLOAD, Operation_OPERATION_MOVE_SEGMENTS:
		return true
	}
	return false
}

func swapRow(batch journal.Batch, command *Command) (Status, error) {
	value, _, err := batch.Get(mainTable, command.Key)
	if err != nil {
		return 0, err
	}
	version, _, err := decodeNumbered(value)
	switch {
	case err != nil || version != command.ExpectedVersion:
		return Status_STATUS_CONFLICT, err
	case command.NewVersion == 0:
		return Status_STATUS_OK, errors.Join(batch.Delete(mainTable, command.Key), batch.Delete(attachmentTable, command.Key))
	case len(command.Attachment) > 0:
		if err := batch.Set(attachmentTable, command.Key, encodeNumbered(command.NewVersion, command.Attachment)); err != nil {
			return 0, err
		}
	}
	return Status_STATUS_OK, batch.Set(mainTable, command.Key, encodeNumbered(command.NewVersion, command.Value))
}

// Flush implements journal.StateMachine. It writes one row for each session that the batch used.
func (s *shardState) Flush(batch journal.Batch) error {
	if floor := s.sessions.Floor(); floor != s.storedSessionFloor {
		s.storedSessionFloor = floor
		if err := setLocalNumber(batch, counterPrefix, sessionFloorCounter, floor); err != nil {
			return err
		}
	}
	return s.sessions.Flush(func(id uint64, row *session.Row) error {
		if row == nil {
			return batch.DeleteLocal(encodeLocalKey(sessionPrefix, id))
		}
		return batch.SetLocal(encodeLocalKey(sessionPrefix, id), encodeRecord(row))
	})
}

// Committed implements journal.StateMachine. No state waits for it.
func (s *shardState) Committed() {}

// RevokeLeases implements journal.StateMachine.
func (s *shardState) RevokeLeases(ctx context.Context) error {
	return s.server.gate.revokeLeases(ctx, s.replica)
}

// Close implements journal.StateMachine.
func (s *shardState) Close() { s.server.removeShard(s) }
