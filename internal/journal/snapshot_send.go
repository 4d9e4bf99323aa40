package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxOutgoingSnapshots = 3
	snapshotFileBytes    = 4 << 20
	snapshotCallTimeout  = 30 * time.Second
	snapshotCallAttempts = 3
	// snapshotBytesPerSecond limits all the snapshots that a store sends, and separately all that it
	// receives, because they share the log's disk and the connections of large objects.
	snapshotBytesPerSecond = 128 << 20
)

// errSnapshotInstalled ends a snapshot that the receiver does not need.
var errSnapshotInstalled = errors.New("snapshot is installed")

var errSnapshotBlocked = errors.New("the shard overlaps a diverged replica of another shard")

func newSnapshotLimiter() *rate.Limiter {
	return rate.NewLimiter(snapshotBytesPerSecond, 2*snapshotFileBytes)
}

// waitForBytes waits until limiter admits byteCount bytes, or one burst if that is less.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	return limiter.WaitN(ctx, min(byteCount, limiter.Burst()))
}

// handleMissing gives a replica to a member that has none. That is the leader's job, but a split can
// leave too few replicas to elect one, because a store that catches up by snapshot skips the split.
// Any applied state is committed, so any replica can send it.
func (g *group) handleMissing(from topology.StoreID) {
	leaderlessFor := g.getLeaderSilence(g.store.getRecoveryStart())
	isLeaderless := leaderlessFor > g.getTiming().ElectionTimeout+4*g.getRankDelay()
	if g.leadership != nil || isLeaderless && g.getNewestState() == g.state && !g.mayHaveDiverged() && g.areRivalsExcluded() {
		g.startSnapshot(from)
	}
}

// startSnapshot sends the applied state to a member in the background, within the store's limit.
func (g *group) startSnapshot(to topology.StoreID) {
	l, store := g.leadership, g.store
	if !g.state.isMember(to) || store.outgoingSnapshots >= maxOutgoingSnapshots || store.now < g.snapshotAfter[to] {
		return
	}
	g.snapshotAfter[to] = math.MaxInt64
	store.outgoingSnapshots++
	store.startWorker(func() error {
		index, err := store.sendSnapshot(store.ctx, g.id, to)
		if err != nil {
			g.logger.Debug("sending a snapshot failed", "store", to, "error", err)
		}
		store.update(func() {
			store.outgoingSnapshots--
			g.snapshotAfter[to] = store.now.Add(3 * g.getTiming().HeartbeatInterval)
			if errors.Is(err, errSnapshotBlocked) && l != nil && !g.state.isVoter(to) {
				l.blockedLearner = to
			}
			if err == nil && l != nil && g.leadership == l {
				// The index is committed, so this acknowledgment can count towards no commit.
				g.handleRaftMessage(to, &Message{RaftType: int32(raftpb.MsgAppResp), Term: l.term, Index: index})
			}
		})
		return nil
	})
}

// sendSnapshot returns the applied index that the receiver has reached. One iterator reads
// everything, so the state and the data are of the same moment.
func (s *Store) sendSnapshot(ctx context.Context, shard topology.ShardID, to topology.StoreID) (uint64, error) {
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	defer iterator.Close()
	states, err := readShardStates(iterator, makePrefixSpan(makeStateKey(shard)))
	if err != nil || states[shard] == nil {
		return 0, errors.Join(fmt.Errorf("read the state of shard %d", shard), err)
	}
	sender := &snapshotSender{
		store: s, ctx: ctx,
		request: &SnapshotRequest{ToStore: to, SnapshotId: rand.Uint64(), State: states[shard]},
	}
	if err := sender.sendAll(iterator); !errors.Is(err, errSnapshotInstalled) {
		return 0, err
	}
	return states[shard].AppliedIndex, nil
}

// snapshotSender cuts a shard into sstables. Their range deletions together cover the whole shard, so
// one ingestion replaces whatever the receiver held.
type snapshotSender struct {
	store   *Store
	ctx     context.Context
	request *SnapshotRequest
	file    *objstorage.MemObj
	writer  *sstable.Writer
}

// sendAll always returns an error, which on success is errSnapshotInstalled.
func (s *snapshotSender) sendAll(iterator *pebble.Iterator) error {
	if err := s.call(nil); err != nil {
		return err
	}
	s.startFile()
	defer func() { _ = s.writer.Close() }() // Only releases the unsent file.
	for _, bounds := range listShardSpans(s.request.State.Shard) {
		lower := bounds.lower
		err := visitSpan(iterator, bounds, func(key, value []byte) error {
			if s.writer.Raw().EstimatedSize() >= snapshotFileBytes {
				upper := bytes.Clone(key)
				if err := errors.Join(s.deleteRange(span{lower, upper}), s.sendFile()); err != nil {
					return err
				}
				lower = upper
			}
			return s.writer.Set(key, value)
		})
		if err = errors.Join(err, s.deleteRange(span{lower, bounds.upper})); err != nil {
			return err
		}
	}
	if err := s.sendFile(); err != nil {
		return err
	}
	s.request.IsCommit = true
	if err := s.call(nil); err != nil {
		return err
	}
	return errors.New("the receiver did not install the snapshot")
}

func (s *snapshotSender) startFile() {
	s.writer, s.file = s.store.db.newTableWriter()
}

func (s *snapshotSender) deleteRange(bounds span) error {
	if bounds.isEmpty() {
		return nil
	}
	return s.writer.DeleteRange(bounds.lower, bounds.upper)
}

func (s *snapshotSender) sendFile() error {
	err := s.writer.Close()
	if err == nil {
		err = waitForBytes(s.ctx, s.store.snapshotLimiter, len(s.file.Data()))
	}
	if err == nil {
		err = s.call(s.file.Data())
	}
	s.request.FileIndex++
	s.startFile()
	return err
}

func (s *snapshotSender) call(file []byte) (err error) {
	s.request.File = file
	attemptCount := snapshotCallAttempts
	if s.request.FileIndex == 0 {
		attemptCount = 1 // Nothing is lost by starting again.
	}
	for range attemptCount {
		ctx, cancel := context.WithTimeout(s.ctx, snapshotCallTimeout)
		var response *SnapshotResponse
		response, err = snapshotMethod.Call(ctx, s.store.config.Transport, s.store.getAddress(s.request.ToStore), s.request)
		cancel()
		if response.GetIsInstalled() {
			return errSnapshotInstalled
		}
		if response.GetIsBlocked() {
			return errSnapshotBlocked
		}
		if err == nil {
			break
		}
	}
	return err
}
