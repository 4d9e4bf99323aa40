package journal

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/topology"
)

// Replica is the handle of one state machine. Its key range never changes: a snapshot, split or merge
// closes it and opens another. A closed handle refuses every request with *NotLeaderError.
// It is safe for concurrent use.
type Replica struct {
	group *group
	// machine is set before the handle becomes the group's replica.
	machine StateMachine
	shard   atomic.Pointer[topology.Shard]
	lease   atomic.Pointer[lease]
	// rebuilds is nil while the state is tentative.
	rebuilds atomic.Pointer[RebuildSet]
	// readQuorum is nil unless the replica leads, and was made for quorumVoters, which the store's mutex guards.
	readQuorum   atomic.Pointer[readQuorum]
	quorumVoters []topology.StoreID
	// readLease is nil unless the replica is a follower with one.
	readLease       atomic.Pointer[readLease]
	roster          atomic.Pointer[[]topology.NodeID]
	sharedReadCount atomic.Uint64
	// sizeBytes is 0 until the first estimate.
	sizeBytes  atomic.Uint64
	lacksSpace atomic.Bool
	load       loadMeter
}

func newReplica(g *group, shard *topology.Shard) *Replica {
	r := &Replica{group: g}
	r.shard.Store(shard)
	r.rebuilds.Store(g.state.listRebuilds())
	r.lease.Store(&lease{replaced: make(chan struct{})})
	r.setRoster(nil)
	return r
}

// ShardID returns the ID of the replica's shard.
func (r *Replica) ShardID() topology.ShardID { return r.group.id }

// Shard returns the applied descriptor, which must not be modified. It takes no lock.
func (r *Replica) Shard() *topology.Shard { return r.shard.Load() }

// LeaderTerm returns the term in which the replica leads, or 0. It takes no lock.
func (r *Replica) LeaderTerm() uint64 { return r.lease.Load().term }

// GetRoster returns the nodes that probably answer shared reads, or nothing if only the leader does. The
// result must not be modified. It takes no lock.
func (r *Replica) GetRoster() []topology.NodeID { return *r.roster.Load() }

func (r *Replica) setRoster(nodes []topology.NodeID) {
	if current := r.roster.Load(); current == nil || !slices.Equal(*current, nodes) {
		r.roster.Store(new(nodes))
	}
}

// CountSharedRead records a request on the leader that a follower could have answered under a read lease.
func (r *Replica) CountSharedRead() { r.sharedReadCount.Add(1) }

func (g *group) closeReplica() {
	if g.replica == nil {
		return
	}
	if g.leadership != nil {
		g.leadership.proposals.failQueued(&NotLeaderError{Leader: g.getLeaderHint()})
	}
	g.replica.replaceLease(leaseState{leaderHint: g.getLeaderHint()})
	g.closeReadQuorum()
	g.stopFollowing()
	g.replica = nil
	g.signalChange()
}

func (g *group) getLeaderHint() topology.NodeID {
	if g.leadership == nil && g.leader == g.store.ID() {
		return topology.GetStoreNode(g.election.successor)
	}
	return topology.GetStoreNode(cmp.Or(g.leader, g.election.successor))
}

// updateLeader runs change under the store's mutex if the replica leads in term, or in any term if
// term is 0. Otherwise it returns *NotLeaderError.
func (r *Replica) updateLeader(term uint64, change func(*leadership) error) (err error) {
	g := r.group
	isRunning := g.store.update(func() {
		if l := g.leadership; l != nil && g.replica == r && (term == 0 || term == l.term) {
			err = change(l)
		} else {
			err = &NotLeaderError{Leader: g.getLeaderHint()}
		}
	})
	if !isRunning {
		return &NotLeaderError{}
	}
	return err
}

// waitAsLeader calls attempt like updateLeader, again after each event, until it returns true or an error.
func (r *Replica) waitAsLeader(ctx context.Context, term uint64, attempt func(*leadership) (bool, error)) error {
	for {
		var changed chan struct{}
		err := r.updateLeader(term, func(l *leadership) error {
			isDone, err := attempt(l)
			if !isDone {
				changed = r.group.getChangeSignal()
			}
			return err
		})
		if err != nil || changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-r.group.store.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
