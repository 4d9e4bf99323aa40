package journal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// One plan covers the whole key space. Each key belongs to the newest shard of which a reachable store has a replica,
// with the range that the most current log of that shard gives. The directory only names voters and bounds
// generations, so a split or a merge that no reachable store has deletes no key.
// See journal/decisions/recovery-plan.md.

var (
	// ErrRangeWithoutReplica refuses a forced recovery that may not discard ranges.
	ErrRangeWithoutReplica = errors.New("no reachable node has a replica")
	errMemberUnreachable   = errors.New("a member of the incarnation does not answer")
)

// ForcedRecovery permits rebuilds from a minority.
type ForcedRecovery struct {
	// Incarnation excludes every store that it does not list.
	Incarnation *topology.ClusterIncarnation
	// DiscardsLostRanges replaces each range without a replica with an empty shard.
	DiscardsLostRanges bool
}

func (f *ForcedRecovery) checkIncarnation(view *topology.View) error {
	if current := view.GetIncarnation().GetId(); current == nil || current.Compare(f.Incarnation.GetId()) != 0 {
		return fmt.Errorf("%w: this node is in incarnation %s, not in %s", ErrExclusionRequired, current.Format(), f.Incarnation.GetId().Format())
	}
	return nil
}

// RecoveryPlan says what the reachable stores can recover.
type RecoveryPlan struct {
	transport *rpc.Transport
	view      *topology.View
	survey    *ClusterReplicaStates
	// owners covers the keys that have a replica, in key order.
	owners []*rangeOwner
	// shards are the leaderless and the rolled-back owners in key order, and then the ranges without a replica.
	shards  []LostShard
	forced  *ForcedRecovery
	refusal error
}

// rangeOwner is a shard that may own keys after the recovery.
type rangeOwner struct {
	// state is the result of the whole log of origin, the most current survivor.
	state  *ShardState
	origin surveyedReplica
	// isPending is true if only an unapplied split in that log creates the shard.
	isPending bool
	hasLeader bool
}

// FindLostShards asks every node of view for its replicas. It needs no leader and changes nothing.
func FindLostShards(ctx context.Context, transport *rpc.Transport, view *topology.View) []LostShard {
	return PlanRecovery(ctx, transport, view, nil).ListLostShards()
}

// PlanRecovery asks every node of view for its replicas, and changes nothing. forced may be nil.
func PlanRecovery(ctx context.Context, transport *rpc.Transport, view *topology.View, forced *ForcedRecovery) *RecoveryPlan {
	p := &RecoveryPlan{transport: transport, view: view, forced: forced}
	if forced != nil {
		p.refusal = forced.checkIncarnation(view) // An answer proves an adoption only if this node has adopted before.
	}
	earlier := view.Snapshot()
	responses := sendSurveys(ctx, transport, view, earlier.Nodes, &SurveyRequest{IsPlanning: true})
	directory := view.Snapshot().Shards
	p.survey = newClusterReplicaStates(responses, directory)
	remaining, rolledBack := p.survey.findRolledBackRanges(earlier.Shards)
	if len(rolledBack) > 0 {
		p.survey = newClusterReplicaStates(responses, remaining)
	}
	p.owners = p.survey.listOwners()
	for index, owner := range p.owners {
		if shard, isLost := p.assessOwner(index, slices.Contains(rolledBack, owner.state.Shard.Id)); isLost {
			p.shards = append(p.shards, shard)
		}
	}
	p.shards = append(p.shards, p.listRangesWithoutReplica(directory)...)
	if forced != nil && p.refusal == nil {
		if p.refusal = p.checkMembers(); p.refusal == nil {
			p.refusal = p.CheckForcedRecovery(forced.DiscardsLostRanges)
		}
	}
	for index := range p.shards {
		shard := &p.shards[index]
		shard.forced, shard.refusal = forced, p.refusal
		shard.planned.Shard.Generation = findMaxGeneration(shard.planned.Shard, slices.Concat(directory, []*topology.Shard{shard.Shard}))
	}
	return p
}

// ListLostShards omits the shards that have had a leader within LostShardDelay.
func (p *RecoveryPlan) ListLostShards() []LostShard {
	return slices.DeleteFunc(slices.Clone(p.shards), LostShard.isTooRecent)
}

// ListStores returns the stores that have answered. They are the members of a forced recovery.
func (p *RecoveryPlan) ListStores() []topology.StoreID { return slices.Clone(p.survey.stores) }

// ListRootVoters returns the newest known voters of the root shard.
func (p *RecoveryPlan) ListRootVoters() []topology.StoreID {
	return p.survey.newest[topology.RootShardID].GetShard().GetVoters()
}

// NeedsExclusion reports whether LostShard.NeedsExclusion is true of any lost shard.
func (p *RecoveryPlan) NeedsExclusion() bool {
	return slices.ContainsFunc(p.ListLostShards(), LostShard.NeedsExclusion)
}

// CheckForcedRecovery returns an error unless the plan gives each key exactly one history.
func (p *RecoveryPlan) CheckForcedRecovery(discardsLostRanges bool) error {
	if err := p.checkHistories(); err != nil {
		return err
	}
	for _, shard := range p.shards {
		switch {
		case len(shard.Survivors) > 0:
		case len(shard.Shard.StartKey) == 0:
			return errors.New("no reachable node has a replica of the root shard, without whose buckets no object can be read: start one of its voters")
		case !discardsLostRanges && !failpoint.IsEnabled("recovery-discards-lost-ranges"):
			return fmt.Errorf("%w of the keys from %q to %q", ErrRangeWithoutReplica, shard.Shard.StartKey, shard.Shard.EndKey)
		}
	}
	return nil
}

func (p *RecoveryPlan) checkMembers() error {
	for _, store := range p.forced.Incarnation.MemberStores {
		isGateway := store == topology.MakeStoreID(topology.GetStoreNode(store), 0)
		if !isGateway && !slices.Contains(p.survey.stores, store) && !failpoint.IsEnabled("recovery-omits-member") {
			return fmt.Errorf("%w: node %q", errMemberUnreachable, getNodeName(p.view, store))
		}
	}
	return nil
}

// checkHistories returns an error if a replica contradicts the owner of some of its keys.
func (p *RecoveryPlan) checkHistories() error {
	replicas := slices.Concat(append(slices.Collect(maps.Values(p.survey.replicas)), p.survey.superseded)...)
	for _, owner := range p.owners {
		var agreeing, conflicting []string
		for _, replica := range replicas {
			if haveConflictingHistories(owner.origin.State, replica.State) || owner.hasLeader && overlapsRebuiltShard(owner.state.Shard, replica.State.Shard) {
				conflicting = append(conflicting, getNodeName(p.view, replica.store))
			} else if replica.State.Shard.Id == owner.origin.State.Shard.Id {
				agreeing = append(agreeing, getNodeName(p.view, replica.store))
			}
		}
		if len(conflicting) > 0 && !failpoint.IsEnabled("recovery-mixes-histories") {
			slices.Sort(agreeing)
			slices.Sort(conflicting)
			return fmt.Errorf("the keys of shard %d have one history on the nodes %v and another on %v: stop the nodes of the history to give up",
				owner.origin.State.Shard.Id, agreeing, slices.Compact(conflicting))
		}
	}
	return nil
}

func haveConflictingHistories(first, second *ShardState) bool {
	return haveOverlap(first.Shard, second.Shard) &&
		(first.excludesSavedState(second) || second.excludesSavedState(first) || first.supersedes(second) || second.supersedes(first))
}

// overlapsRebuiltShard reports whether shard, which must be current, has absorbed other, and a rebuild has revived that.
func overlapsRebuiltShard(shard, other *topology.Shard) bool {
	return other.Id != shard.Id && shard.Contains(other.StartKey) && IsRebuiltSince(shard, other)
}

func (r surveyedReplica) listProjectedStates() []*ShardState {
	if len(r.Projected) == 0 || failpoint.IsEnabled("recovery-ignores-unapplied-entries") {
		return []*ShardState{r.State}
	}
	return r.Projected
}

// listOwners returns the shards with a reachable replica that no other such shard has replaced, in key order.
func (c *ClusterReplicaStates) listOwners() (owners []*rangeOwner) {
	for _, id := range slices.Sorted(maps.Keys(c.replicas)) {
		origin := c.listSurvivors(c.newest[id])[0]
		owners = append(owners, &rangeOwner{state: origin.listProjectedStates()[0], origin: origin, hasLeader: c.hasLeader(c.newest[id])})
	}
	owners = omitReplacedOwners(owners)
	for _, parent := range slices.Clone(owners) {
		for _, child := range parent.origin.listProjectedStates()[1:] {
			if c.replicas[child.Shard.Id] == nil {
				owners = append(owners, &rangeOwner{state: child, origin: parent.origin, isPending: true})
			}
		}
	}
	owners = omitReplacedOwners(owners)
	slices.SortStableFunc(owners, func(first, second *rangeOwner) int {
		return bytes.Compare(first.state.Shard.StartKey, second.state.Shard.StartKey)
	})
	return owners
}

func omitReplacedOwners(owners []*rangeOwner) []*rangeOwner {
	return slices.DeleteFunc(slices.Clone(owners), func(owner *rangeOwner) bool { return slices.ContainsFunc(owners, owner.isReplacedBy) })
}

// isReplacedBy reports whether other proves that the shard has ended, or that its split was never committed.
func (o *rangeOwner) isReplacedBy(other *rangeOwner) bool {
	shard, otherShard := o.state.Shard, other.state.Shard
	switch {
	case other == o:
		return false
	case otherShard.Contains(shard.StartKey):
		return isMergedInto(shard, otherShard) || shard.Generation == otherShard.Generation && !o.hasLeader &&
			(other.hasLeader || o.isPending && !other.isPending)
	default:
		// The left neighbor has absorbed the shard, and has split at the same key again.
		return o.state.IsFrozen && other.hasLeader && len(otherShard.EndKey) > 0 && bytes.Equal(otherShard.EndKey, shard.StartKey) &&
			!other.state.IsFrozen && !other.state.isLeftOf(o.state)
	}
}

// assessOwner returns false if p.owners[index] needs no rebuild.
func (p *RecoveryPlan) assessOwner(index int, isRolledBack bool) (shard LostShard, isLost bool) {
	owner, survey := p.owners[index], p.survey
	if owner.isPending {
		return shard, false
	}
	newest := survey.newest[owner.state.Shard.Id]
	if shard, isLost = survey.assessShard(newest); isRolledBack {
		shard.IsRangeRolledBack, shard.MayLoseWrites, isLost = true, true, true
	}
	if index+1 < len(p.owners) {
		shard.next = p.owners[index+1].state
	}
	// A frozen shard needs no majority to be absorbed.
	mayBeAbsorbed := newest.mayBeAbsorbed() && (shard.next == nil || !newest.Shard.Contains(shard.next.Shard.StartKey))
	if !isLost || mayBeAbsorbed {
		return shard, false
	}
	shard.planned = owner.state.CloneVT()
	shard.NewVoters = chooseVoters(p.view.Snapshot(), survey.omitDivergedStores(slices.Concat(shard.Survivors, survey.stores), owner.origin))
	if shard.NeedsExclusion() {
		// A voter without a replica may still apply the split that creates it, and a tombstone would refuse the result.
		stores := slices.Concat(shard.storesToFence, intersectStores(newest.listVoters(), survey.stores), survey.mergeTombstones[newest.Shard.Id])
		shard.storesToFence = slices.Compact(slices.Sorted(slices.Values(stores)))
	}
	return shard, true
}

// findMaxGeneration returns the highest generation of shard and of the entries that overlap it.
func findMaxGeneration(shard *topology.Shard, entries []*topology.Shard) uint64 {
	entries = slices.DeleteFunc(entries, func(entry *topology.Shard) bool { return !haveOverlap(shard, entry) })
	return slices.MaxFunc(append(entries, shard), func(first, second *topology.Shard) int {
		return cmp.Compare(first.Generation, second.Generation)
	}).Generation
}
