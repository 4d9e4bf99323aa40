package journal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/topology"
)

// learnerTimeout is how long a learner waits for an interrupted replacement to be resumed.
const learnerTimeout = time.Minute

func (s *ShardState) isJoint() bool { return len(s.OutgoingVoters) > 0 }

func (s *ShardState) isVoter(store topology.StoreID) bool {
	return slices.Contains(s.Shard.Voters, store) || slices.Contains(s.OutgoingVoters, store)
}

func (s *ShardState) isMember(store topology.StoreID) bool {
	return s.isVoter(store) || slices.Contains(s.Shard.Learners, store)
}

// changeMembers does to s what the library does to its own configuration.
func (s *ShardState) changeMembers(change *raftpb.ConfChangeV2) {
	s.OutgoingVoters = nil
	if _, isEntering := change.EnterJoint(); isEntering {
		s.OutgoingVoters = s.Shard.Voters
	}
	shard := s.Shard.CloneVT()
	minGeneration, _ := binary.Uvarint(change.Context) // It is 0 unless the change is from raiseGeneration.
	shard.Generation = max(shard.Generation+1, minGeneration)
	for _, single := range change.Changes {
		store := single.GetNodeId()
		isChanged := func(member topology.StoreID) bool { return member == store }
		if single.GetType() == raftpb.ConfChangeRemoveNode && slices.Contains(shard.Voters, store) {
			s.addFormerVoterNodes(topology.GetStoreNode(store))
		}
		shard.Voters, shard.Learners = slices.DeleteFunc(shard.Voters, isChanged), slices.DeleteFunc(shard.Learners, isChanged)
		switch single.GetType() {
		case raftpb.ConfChangeAddNode:
			shard.Voters = append(shard.Voters, store)
		case raftpb.ConfChangeAddLearnerNode:
			shard.Learners = append(shard.Learners, store)
		}
	}
	s.Shard = shard
}

// ReplaceVoter makes newStore a voter instead of oldStore: it adds a learner, waits for it to catch
// up, and swaps the two in one joint change (I1). An interrupted call is resumed by calling again,
// on any later leader; a call for another newStore removes the abandoned learner.
//
// If oldStore is this replica, it hands over leadership and returns *NotLeaderError. An oldStore of 0
// adds a voter to a zone that has fewer than three, which only a forced recovery leaves behind.
func (r *Replica) ReplaceVoter(ctx context.Context, oldStore, newStore topology.StoreID) error {
	g := r.group
	var term uint64
	err := r.updateLeader(0, func(l *leadership) error {
		if l.isChangingVoters {
			return fmt.Errorf("%w: shard %d is replacing a voter", ErrBusy, g.id)
		}
		if err := g.checkReplacement(oldStore, newStore); err != nil {
			return err
		}
		term, l.isChangingVoters, l.blockedLearner = l.term, true, 0
		return nil
	})
	if err != nil {
		return err
	}
	defer g.store.update(func() {
		if l := g.leadership; l != nil && l.term == term {
			l.isChangingVoters = false
		}
	})
	if oldStore == g.store.ID() {
		if err := r.TransferLeadership(ctx, 0); err != nil {
			return err
		}
		return &NotLeaderError{Leader: r.lease.Load().leaderHint}
	}
	return r.waitAsLeader(ctx, term, func(l *leadership) (bool, error) {
		if !g.isMembershipApplied() || l.suspension != nil {
			return false, nil
		}
		if err := g.checkReplacement(oldStore, newStore); err != nil || g.state.isVoter(newStore) {
			return true, err
		}
		if g.divergence.peers[newStore] || l.blockedLearner == newStore {
			return true, fmt.Errorf("journal: store %d has a diverged replica in the range of shard %d, and cannot catch up", newStore, g.id)
		}
		g.proposeChanges(g.planReplacement(oldStore, newStore), nil)
		return false, nil
	})
}

func (g *group) proposeChanges(changes []*raftpb.ConfChangeSingle, changeContext []byte) {
	if len(changes) > 0 {
		g.leadership.changeIndex = g.log.getLast().index + 1
		_ = g.node.ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes, Context: changeContext}) // A leader drops no proposal.
		g.processReady(nil)
	}
}

// removeAbandonedLearner ends a replacement that nobody resumes. Its learner would keep the log from
// being reclaimed if it failed, and would delay the decommission of its node.
func (g *group) removeAbandonedLearner() {
	l := g.leadership
	if len(g.state.Shard.Learners) == 0 || l.isChangingVoters || l.learnerDeadline == 0 {
		l.learnerDeadline = g.store.now.Add(learnerTimeout)
		return
	}
	learner := g.state.Shard.Learners[0]
	isDraining := g.store.config.View.Snapshot().FindNode(topology.GetStoreNode(learner)).GetDraining()
	if (isDraining || g.store.now > l.learnerDeadline) && g.isMembershipApplied() && l.suspension == nil {
		g.proposeChanges([]*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &learner}}, nil)
	}
}

// isMembershipApplied reports whether the leader's applied membership is also its latest one.
func (g *group) isMembershipApplied() bool {
	return g.isEstablished() && !g.state.isJoint() && g.state.AppliedIndex >= g.leadership.changeIndex
}

// planReplacement returns the next change, or nothing while the learner is behind.
func (g *group) planReplacement(oldStore, newStore topology.StoreID) (changes []*raftpb.ConfChangeSingle) {
	addChange := func(changeType raftpb.ConfChangeType, store topology.StoreID) {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &store})
	}
	switch learners := g.state.Shard.Learners; {
	case len(learners) == 0:
		addChange(raftpb.ConfChangeAddLearnerNode, newStore)
	case learners[0] != newStore:
		addChange(raftpb.ConfChangeRemoveNode, learners[0])
	case slices.ContainsFunc(g.listFollowers(), func(f FollowerStatus) bool { return f.Store == newStore && f.IsCaughtUp }) &&
		g.endReadLease(oldStore):
		addChange(raftpb.ConfChangeAddNode, newStore)
		if oldStore != 0 {
			addChange(raftpb.ConfChangeRemoveNode, oldStore)
		}
	}
	return changes
}

// checkReplacement enforces I1. It accepts a replacement that has already happened.
func (g *group) checkReplacement(oldStore, newStore topology.StoreID) error {
	voters := g.state.Shard.Voters
	hasOld, hasNew := slices.Contains(voters, oldStore), slices.Contains(voters, newStore)
	if hasNew && !hasOld {
		return nil
	}
	clusterMap := g.store.config.View.Snapshot()
	newNode := clusterMap.FindNode(topology.GetStoreNode(newStore))
	var err error
	zoneVoterCount := 0
	for _, voter := range voters {
		node := topology.GetStoreNode(voter)
		if voter != oldStore && clusterMap.FindNode(node).GetZone() == newNode.GetZone() {
			zoneVoterCount++
		}
		if voter == newStore || voter != oldStore && node == newNode.GetId() {
			err = fmt.Errorf("node %d already has a voter", node)
		}
	}
	switch {
	case newNode == nil:
		err = errors.New("the cluster map does not list the new store's node")
	case newNode.Draining:
		err = errors.New("the new store's node is draining")
	case oldStore != 0 && !hasOld:
		err = errors.New("the old store is not a voter")
	case zoneVoterCount >= topology.VotersPerZone:
		err = fmt.Errorf("zone %q already has %d other voters", newNode.Zone, zoneVoterCount)
	case err == nil:
		return nil
	}
	return fmt.Errorf("journal: replace voter %d of shard %d with %d: %w", oldStore, g.id, newStore, err)
}
