package journal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// fenceTimeout covers a flush of the database.
	fenceTimeout = 30 * time.Second
	// resumptionDelay is the least time for which a replica stays fenced before its store repeats the rebuild.
	resumptionDelay = 2 * LostShardDelay
)

// Rebuild replaces the shard's membership with NewVoters, and its contents with those of the survivor
// whose log is the most current once all survivors are fenced. Unless MayLoseWrites is set, that loses no
// acknowledged write, whatever the other voters and other calls do meanwhile.
func (l LostShard) Rebuild(ctx context.Context, transport *rpc.Transport, view *topology.View) (err error) {
	if l.rangeConflict != nil {
		return l.rangeConflict
	}
	if len(l.Survivors) == 0 {
		return errors.New("journal: no replica of the shard is reachable")
	}
	request := &RebuildRequest{
		ToStore: l.Survivors[0], ShardId: l.Shard.Id, Voters: l.NewVoters, Newest: l.newest, Next: l.next, Number: l.lastRebuildNumber + 1,
	}
	if !failpoint.IsEnabled("rebuild-without-fence") {
		request.ToStore, err = l.fenceSurvivors(ctx, transport, view)
	}
	if err == nil {
		_, err = rebuildMethod.Call(ctx, transport, view.GetAddress(topology.GetStoreNode(request.ToStore)), request)
	}
	if err != nil {
		return fmt.Errorf("rebuild shard %d: %w", l.Shard.Id, err)
	}
	return nil
}

// fenceSurvivors returns the origin of the rebuild. All callers fence the stores in the same order, so one
// of two concurrent calls with the same number succeeds.
func (l LostShard) fenceSurvivors(ctx context.Context, transport *rpc.Transport, view *topology.View) (topology.StoreID, error) {
	getNodeName := func(store topology.StoreID) string {
		return view.Snapshot().FindNode(topology.GetStoreNode(store)).GetName()
	}
	if len(l.outdatedStores) > 0 {
		return 0, fmt.Errorf("node %q runs an older version, which cannot be fenced: upgrade it first", getNodeName(l.outdatedStores[0]))
	}
	fence := &RebuildFence{ShardId: l.Shard.Id, Number: l.lastRebuildNumber + 1, Nonce: rand.Uint64(), Voters: l.NewVoters, IsLossAccepted: l.MayLoseWrites}
	var responses []*SurveyResponse
	for index, store := range l.storesToFence {
		request := &FenceRequest{
			ToStore: store, Fence: fence, Generation: l.Shard.Generation, RequiresNoLeader: index == 0 && !l.IsInterrupted && !l.IsRangeRolledBack,
		}
		callCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
		response, err := fenceMethod.Call(callCtx, transport, view.GetAddress(topology.GetStoreNode(store)), request)
		if cancel(); err != nil {
			return 0, fmt.Errorf("fence node %q: %w", getNodeName(store), err)
		}
		// Only the fences of earlier rebuilds require a majority of their new voters.
		response.Fences = slices.DeleteFunc(response.Fences, fence.EqualVT)
		responses = append(responses, response)
	}
	survey := newClusterSurvey(responses, []*topology.Shard{l.Shard})
	fenced, _ := survey.assessShard(survey.states[0])
	isRiskHigher := fenced.MayLoseWrites && !l.MayLoseWrites || l.HasMajority && !fenced.HasMajority
	if fenced.Shard.Generation != l.Shard.Generation || len(fenced.Survivors) < len(l.Survivors) || isRiskHigher {
		return 0, fmt.Errorf("%w: the shard has changed since the survey of generation %d", ErrBusy, l.Shard.Generation)
	}
	// The shard may have had a leader since the survey, of whose leases the new voters know nothing (I4).
	if fenced.LeaderlessFor < LostShardDelay && !clock.Sleep(ctx, LostShardDelay-fenced.LeaderlessFor) {
		return 0, ctx.Err()
	}
	return fenced.Survivors[0], nil
}

// resumeRebuilds repeats each rebuild that has fenced a replica of this store and then stopped, as soon as
// isResumable allows. A fence is never withdrawn, because the origin may have finished.
func (s *Store) resumeRebuilds() error {
	var previous map[topology.ShardID]*RebuildFence
	for clock.Sleep(s.ctx, resumptionDelay+rand.N(resumptionDelay)) {
		current, isOverdue := make(map[topology.ShardID]*RebuildFence), make(map[topology.ShardID]bool)
		s.update(func() {
			for shard := range s.fences {
				if g := s.groups[shard]; g == nil || !s.isFenced(g.state) {
					continue
				}
				if current[shard] = s.getLastFence(shard); current[shard] == previous[shard] {
					isOverdue[shard] = true
				}
			}
		})
		if previous = current; len(isOverdue) == 0 {
			continue
		}
		for _, lost := range findLeaderlessShards(s.ctx, s.config.Transport, s.config.View) {
			if isOverdue[lost.Shard.Id] && lost.IsInterrupted && lost.isResumable() {
				// After the timeout, the fenced voters ask the origin for the snapshots that it has not sent.
				ctx, cancel := context.WithTimeout(s.ctx, 2*fenceTimeout)
				err := lost.Rebuild(ctx, s.config.Transport, s.config.View)
				cancel()
				s.config.Logger.Warn("resumed an interrupted rebuild", "shard", lost.Shard.Id, "error", err)
			}
		}
	}
	return nil
}
