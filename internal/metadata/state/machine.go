package state

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/session"
)

// MaxSessionsPerShard is the capacity of a session.Table. Sessions that are still in use can exceed it.
const MaxSessionsPerShard = 2048

// Machine is the state machine of one replica. Its fields mirror the shard-local rows, so that
// applying a plain PUT rarely reads from storage.
type Machine struct {
	span keys.Span

	// Only the applying goroutine uses these.
	sessions           *session.Table
	storedSessionFloor uint64
	fences             fenceSet
	uploads            uploadCache
	timeBounds         timeBounds
	tombstones         tombstoneSet
	requests           requestLog
	absentKeys         map[string]bool
	versionedBuckets   versionedBucketSet
	// copiedLayoutRows counts those of the current journal entry.
	copiedLayoutRows int
	// retained may be nil.
	retained *retainedVersions
	// storedTime is the time that storeVersion chose for the current command, or 0.
	storedTime int64

	// The applying goroutine writes closedBuckets under closedBucketsMutex, and reads it without.
	closedBucketsMutex sync.RWMutex
	closedBuckets      closedBucketSet

	// committedFenceWatermark is a copy of fences.watermark for other goroutines.
	committedFenceWatermark atomic.Uint32
	revocations             atomic.Pointer[metadata.Revocations]
}

// Span returns the routing keys that the shard owns.
func (s *Machine) Span() keys.Span { return s.span }

// Load returns the state machine for the rows of reader.
func Load(reader journal.Reader) (*Machine, error) {
	state := &Machine{span: routing.GetSpan(reader.Shard()), uploads: make(uploadCache), absentKeys: make(map[string]bool)}
	var err error
	if state.sessions, err = loadSessions(reader); err != nil {
		return nil, err
	}
	state.storedSessionFloor = state.sessions.Floor()
	if state.fences, err = loadFences(reader); err != nil {
		return nil, err
	}
	state.committedFenceWatermark.Store(state.fences.watermark)
	if state.timeBounds, err = loadTimeBounds(reader); err != nil {
		return nil, err
	}
	if state.tombstones, err = loadTombstones(reader); err != nil {
		return nil, err
	}
	if state.requests, err = loadRequestLog(reader); err != nil {
		return nil, err
	}
	if state.closedBuckets, err = loadClosedBuckets(reader, state.span); err != nil {
		return nil, err
	}
	if state.versionedBuckets, err = loadVersionedBuckets(reader, state.span); err != nil {
		return nil, err
	}
	revocations, err := loadRevocations(reader)
	if err != nil {
		return nil, err
	}
	state.revocations.Store(revocations)
	return state, nil
}

func loadSessions(reader localReader) (*session.Table, error) {
	floor, err := getLocalNumber(reader, counterPrefix, sessionFloorCounter)
	if err != nil {
		return nil, err
	}
	sessions := session.NewTable(MaxSessionsPerShard, floor)
	return sessions, scanLocalRows(reader, sessionPrefix, func(id uint64, value []byte) error {
		row := &session.Row{}
		if err := metadata.DecodeRecord(bytes.Clone(value), row); err != nil {
			return err
		}
		sessions.Load(id, row)
		return nil
	})
}

// Apply implements journal.StateMachine. The result is a *CommitResponse. An unknown operation is an error, because
// this replica would diverge from those that know it.
func (s *Machine) Apply(batch journal.Batch, encoded []byte) (any, error) {
	commands, err := metadata.DecodeCommandBatch(encoded)
	if err != nil {
		return nil, err
	}
	if len(commands.Commands) == 0 {
		return &metadata.CommitResponse{}, nil // See CommandBatch.witness_groups.
	}
	response := &metadata.CommitResponse{Statuses: make([]metadata.Status, len(commands.Commands))}
	entry := s.sessions.Open(commands.SessionId, commands.SessionFloor, commands.Watermark)
	batch = &absenceCachingBatch{batch, s.absentKeys}
	s.copiedLayoutRows, s.retained = 0, nil
	command := &metadata.Command{}
	for index, encodedCommand := range commands.Commands {
		if err := command.Decode(encodedCommand); err != nil {
			return nil, err
		}
		operation, err := findOperation(command)
		if err != nil {
			return nil, err
		}
		if command.Operation != metadata.Operation_OPERATION_EXPIRE_VERSION {
			s.retained = nil
		}
		status := &response.Statuses[index]
		switch {
		case !s.span.Contains(command.Key):
			*status = metadata.Status_STATUS_WRONG_SHARD
		case entry == nil:
			*status, response.SessionFloor = metadata.Status_STATUS_SESSION_EXPIRED, s.sessions.Floor()
		case !entry.IsInWindow(command.Sequence):
			*status = metadata.Status_STATUS_SEQUENCE_EXPIRED
		default:
			s.storedTime = 0
			if *status, err = s.executeOnce(batch, entry, operation, command); err != nil {
				return nil, fmt.Errorf("%v of key %q: %w", command.Operation, command.Key, err)
			}
			if *status == metadata.Status_STATUS_BELOW_REVOCATION_FLOOR {
				response.RevocationFloor = s.GetRevocations().GetVersion()
			}
			if s.storedTime != 0 {
				if response.StoredTimes == nil {
					response.StoredTimes = make([]int64, len(response.Statuses))
				}
				response.StoredTimes[index] = s.storedTime
			}
		}
	}
	return response, nil
}

// executeOnce records refusals too: a delayed copy of a command must not succeed after the client
// has reported its refusal (I2).
func (s *Machine) executeOnce(batch journal.Batch, entry *session.Entry, operation *operation, command *metadata.Command) (metadata.Status, error) {
	if status, found := entry.Find(command.Sequence); found && !failpoint.IsEnabled("apply-retried-command") {
		return metadata.Status(status), nil
	}
	status, err := s.execute(batch, operation, command)
	if status == metadata.Status_STATUS_OK || !failpoint.IsEnabled("forget-refusal") {
		entry.Record(command.Sequence, int32(status))
	}
	return status, err
}

// Flush implements journal.StateMachine. It writes one row for each session that the batch used.
func (s *Machine) Flush(batch journal.Batch) error {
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
		return batch.SetLocal(encodeLocalKey(sessionPrefix, id), metadata.EncodeRecord(row))
	})
}

// Committed implements journal.StateMachine.
func (s *Machine) Committed() { s.committedFenceWatermark.Store(s.fences.watermark) }

// GetFenceWatermark returns the epoch below which the shard refuses all extents. It is safe for concurrent use.
func (s *Machine) GetFenceWatermark() uint32 { return s.committedFenceWatermark.Load() }
