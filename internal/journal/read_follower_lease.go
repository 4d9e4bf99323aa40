package journal

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// writeSlotCount trades memory against waits: a read also waits for the unapplied writes to other keys of its slot.
const writeSlotCount = 1 << 14

// AllKeys is the hash by which a command or a read names every key of its shard.
const AllKeys = 0

// readLease is a follower's right to answer reads, from a grant until the first event that ends it (I15).
// The store's mutex serializes changes, and reads take no lock.
type readLease struct {
	term uint64
	// start is a clock.Instant, which each renewal raises.
	start atomic.Int64
	// Every read waits for floorIndex, and a read of all keys for lastWriteIndex.
	floorIndex, lastWriteIndex atomic.Uint64
	// writeIndexes has the last received entry that writes to a key of each slot.
	writeIndexes [writeSlotCount]atomic.Uint64
	appliedIndex atomic.Uint64
	// awaitedIndex is the highest index for which a read has waited. The store's mutex guards it.
	awaitedIndex uint64
}

func newLeaseNonce() int64 { return rand.Int64() | 1 }

func (g *group) getReadLease() *readLease {
	if g.replica == nil {
		return nil
	}
	return g.replica.readLease.Load()
}

func (g *group) dropReadLease() {
	if g.replica != nil {
		g.replica.readLease.Store(nil)
		g.replica.setRoster(nil)
	}
}

// answerGrant processes the lease in a heartbeat that the library has accepted, and asks for the next one in response.
func (g *group) answerGrant(heartbeat, response *Message) {
	if response.LeaseNonce = g.leaseNonce; !g.store.declinesReadLeases {
		response.LeaseRequestTime = int64(g.store.now)
	}
	round := position{heartbeat.Term, uint64(heartbeat.Round)}
	if comparePositions(round, g.newestRound) <= 0 && !failpoint.IsEnabled("accept-old-read-grant") {
		return // The leader may have counted this lease as ended.
	}
	g.newestRound = round
	grant := heartbeat.ReadGrant
	lease := g.getReadLease()
	if grant.GetNonce() != g.leaseNonce || g.replica == nil || g.needsSnapshot {
		g.dropReadLease()
		return
	}
	if lease == nil {
		lease = &readLease{term: heartbeat.Term}
		lease.appliedIndex.Store(g.state.AppliedIndex)
		lease.floorIndex.Store(g.log.getLast().index) // writeIndexes lacks the entries up to here.
	}
	if !failpoint.IsEnabled("ignore-read-lease-floor") {
		lease.floorIndex.Store(max(lease.floorIndex.Load(), grant.FloorIndex))
	}
	lease.start.Store(grant.Start)
	g.replica.readLease.Store(lease)
	g.replica.setRoster(grant.Roster)
}

// noteReceived records the keys that entries write, before the replica acknowledges them.
func (g *group) noteReceived(entries []*raftpb.Entry) {
	lease := g.getReadLease()
	if lease == nil {
		return
	}
	for _, entry := range entries {
		noteWrite := func(hash uint64) {
			if lease.lastWriteIndex.Store(entry.GetIndex()); hash != AllKeys {
				lease.writeIndexes[hash%writeSlotCount].Store(entry.GetIndex())
			} else {
				lease.floorIndex.Store(max(lease.floorIndex.Load(), entry.GetIndex()))
			}
		}
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		if !holdsCommands(entry) || visitCommands(g.id, entry.Data, func(command []byte) error {
			return g.replica.machine.VisitWrittenKeys(command, noteWrite)
		}) != nil {
			noteWrite(AllKeys)
		}
	}
}

// getRequiredIndex returns the index that must be applied before a read of the keys with keyHashes.
func (l *readLease) getRequiredIndex(keyHashes []uint64) uint64 {
	required := l.floorIndex.Load()
	for _, hash := range keyHashes {
		if failpoint.IsEnabled("read-before-received-write") {
			break
		} else if hash == AllKeys {
			required = max(required, l.lastWriteIndex.Load())
		} else {
			required = max(required, l.writeIndexes[hash%writeSlotCount].Load())
		}
	}
	return required
}

// waitForApply reports whether index is applied, or lease has ended, within timeout.
func (r *Replica) waitForApply(lease *readLease, index uint64, timeout time.Duration) bool {
	g, timer := r.group, time.NewTimer(timeout)
	defer timer.Stop()
	g.store.metrics.waitingReads.Inc()
	for {
		var changed chan struct{}
		g.store.update(func() {
			if g.getReadLease() != lease || g.state.AppliedIndex >= index {
				return
			}
			if index > max(lease.awaitedIndex, g.log.commit) {
				g.store.send(g.leader, &Message{ShardId: g.id, Kind: Kind_KIND_RELEASE_REQUEST, Term: lease.term, Index: index})
			}
			lease.awaitedIndex, changed = max(lease.awaitedIndex, index), g.getChangeSignal()
			g.wakeForRelease()
		})
		if changed == nil {
			return true
		}
		select {
		case <-changed:
		case <-g.store.ctx.Done():
		case <-timer.C:
			return false
		}
	}
}

// isReadWaiting reports whether a follower must apply its committed entries at once.
func (g *group) isReadWaiting() bool {
	lease := g.getReadLease()
	return lease != nil && lease.awaitedIndex > g.state.AppliedIndex
}

func (g *group) handleRelease(from topology.StoreID, release *Message) {
	if g.getReadLease() == nil || from != g.leader || release.Term != g.log.term {
		return
	}
	// The library takes a commit index only from an append or a heartbeat.
	heartbeat := &Message{RaftType: int32(raftpb.MsgHeartbeat), Term: release.Term, Commit: min(release.Commit, g.recovery.getVerifiedIndex(release.Term))}
	_ = g.node.Step(heartbeat.convertToRaft(from, g.store.ID()))
	g.processReady(release)
}

// DeclineReadLeases returns once the leaders have ended the store's read leases, or ctx has ended. Without
// it, the writes of those shards wait for the leases of a stopped store to expire.
func (s *Store) DeclineReadLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timing.LeaseDuration)
	defer cancel()
	s.update(func() { s.declinesReadLeases = true })
	for slices.ContainsFunc(s.Replicas(), func(replica *Replica) bool { return replica.readLease.Load() != nil }) &&
		clock.Sleep(ctx, s.config.Timing.HeartbeatInterval) {
	}
}
