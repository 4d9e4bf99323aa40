package journal

import (
	"bytes"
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
	// After a rebuild, the stores are surveyed again every resurveyInterval, for at most resurveyTimeout.
	resurveyInterval = 500 * time.Millisecond
	resurveyTimeout  = 4 * LostShardDelay
	// maxForcedRetries bounds the further attempts of a forced recovery at the shards whose rebuilds have failed.
	maxForcedRetries = 2
)

// ErrExclusionRequired is the result of a rebuild that needs a forced recovery, and is not part of one.
var ErrExclusionRequired = errors.New("journal: the absent stores may hold acknowledged writes, and are not excluded")

// RebuildAfterExclusion plans and executes a forced recovery, whose incarnation every member has adopted. It
// first waits for the shards that have lost their leaders to the exclusion, and for the leases of those leaders (I4).
func RebuildAfterExclusion(ctx context.Context, transport *rpc.Transport, view *topology.View, forced *ForcedRecovery) ([]LostShard, error) {
	if !clock.Sleep(ctx, LostShardDelay) {
		return nil, ctx.Err()
	}
	plan := waitForPlan(ctx, transport, view, forced, 0)
	if plan.refusal != nil {
		return nil, plan.refusal
	}
	return plan.Execute(ctx, func(LostShard) bool { return true }), nil
}

// Execute rebuilds the lost shards that mayRebuild accepts, and returns the last outcome for each lost shard. A rebuild
// applies the splits in a survivor's log. Their new shards have the old voters, so it plans again after each round.
func (p *RecoveryPlan) Execute(ctx context.Context, mayRebuild func(LostShard) bool) (outcomes []LostShard) {
	plan, transport, view := p, p.transport, p.view
	// A shard that is too recent now, and later still is for every survivor, has a leader that this node cannot reach.
	wasTooRecent := make(map[topology.ShardID]bool)
	for _, shard := range plan.shards {
		wasTooRecent[shard.Shard.Id] = shard.isTooRecent() && plan.forced == nil
	}
	for retryCount := 0; ; plan = waitForPlan(ctx, transport, view, plan.forced, LostShardDelay) {
		outcomes = slices.DeleteFunc(outcomes, func(outcome LostShard) bool { return !outcome.IsRebuilt })
		hasProgress, hasFailure := false, false
		for _, shard := range plan.shards {
			isRebuilt := slices.ContainsFunc(outcomes, func(outcome LostShard) bool {
				return outcome.IsRebuilt && bytes.Equal(outcome.Shard.StartKey, shard.Shard.StartKey)
			})
			if isRebuilt || wasTooRecent[shard.Shard.Id] && shard.isTooRecent() && shard.maxLeaderlessFor < LostShardDelay {
				continue
			}
			if shard.isTooRecent() {
				shard.Err = fmt.Errorf("the shard has been without a leader for %v, which is less than %v", shard.LeaderlessFor, LostShardDelay)
			} else if mayRebuild(shard) {
				shard.Err = shard.Rebuild(ctx, transport, view)
				shard.IsRebuilt, hasFailure = shard.Err == nil, hasFailure || shard.Err != nil
			}
			outcomes, hasProgress = append(outcomes, shard), hasProgress || shard.IsRebuilt
		}
		if hasProgress {
			continue
		}
		if retryCount++; !hasFailure || plan.forced == nil || retryCount > maxForcedRetries || ctx.Err() != nil {
			return outcomes
		}
	}
}

// waitForPlan returns a plan once no shard is too recent and every member has answered, or after resurveyTimeout. If
// a shard is lost, it waits at least minDelay, in which a survivor that missed a split receives the new shard.
func waitForPlan(ctx context.Context, transport *rpc.Transport, view *topology.View, forced *ForcedRecovery, minDelay time.Duration) *RecoveryPlan {
	for start := time.Now(); ; {
		plan, elapsed := PlanRecovery(ctx, transport, view, forced), time.Since(start)
		isSettled := len(plan.shards) == 0 || elapsed >= minDelay && !slices.ContainsFunc(plan.shards, LostShard.isTooRecent)
		if isSettled && !errors.Is(plan.refusal, errMemberUnreachable) || elapsed >= resurveyTimeout || !clock.Sleep(ctx, resurveyInterval) {
			return plan
		}
	}
}

// checkExclusion enforces that a shard is rebuilt from a minority only in an incarnation of which every member has
// answered the survey. All voters that have not answered are then excluded.
func (l LostShard) checkExclusion(view *topology.View) error {
	switch {
	case l.forced == nil && l.NeedsExclusion() && !failpoint.IsEnabled("rebuild-without-exclusion"):
		return ErrExclusionRequired
	case l.forced == nil:
		return nil
	case l.refusal != nil:
		return l.refusal
	}
	return l.forced.checkIncarnation(view)
}

// Rebuild replaces the shard's membership with NewVoters, and its contents with those of the survivor
// whose log is the most current once all survivors are fenced. Unless MayLoseWrites is set, that loses no
// acknowledged write, whatever the other voters and other calls do meanwhile.
func (l LostShard) Rebuild(ctx context.Context, transport *rpc.Transport, view *topology.View) (err error) {
	if err := l.checkExclusion(view); err != nil {
		return err
	}
	if len(l.Survivors) == 0 {
		return l.createEmptyShard(ctx, transport, view)
	}
	request := &RebuildRequest{
		ToStore: l.Survivors[0], ShardId: l.Shard.Id, Voters: l.NewVoters, Newest: l.planned, Next: l.next, Number: l.lastRebuildNumber + 1,
	}
	if !failpoint.IsEnabled("rebuild-without-fence") {
		var survivors []surveyedReplica
		if survivors, err = l.fenceSurvivors(ctx, transport, view); err == nil {
			request.ToStore = survivors[0].store
			request.MayOmitBlockedMerge = l.NeedsExclusion() && !slices.ContainsFunc(survivors, func(other surveyedReplica) bool {
				return other.State.AppliedIndex > survivors[0].State.AppliedIndex
			})
		}
	}
	if err == nil {
		_, err = rebuildMethod.Call(ctx, transport, view.GetAddress(topology.GetStoreNode(request.ToStore)), request)
	}
	if err != nil {
		return fmt.Errorf("rebuild shard %d: %w", l.Shard.Id, err)
	}
	return nil
}

// fenceSurvivors returns the fenced survivors, the origin of the rebuild first. All callers fence the stores in the same order, so one
// of two concurrent calls with the same number succeeds.
func (l LostShard) fenceSurvivors(ctx context.Context, transport *rpc.Transport, view *topology.View) ([]surveyedReplica, error) {
	fence := &RebuildFence{ShardId: l.Shard.Id, Number: l.lastRebuildNumber + 1, Nonce: rand.Uint64(), Voters: l.NewVoters, IsLossAccepted: l.MayLoseWrites}
	var responses []*SurveyResponse
	for index, store := range l.storesToFence {
		request := &FenceRequest{
			ToStore: store, Fence: fence, Generation: l.Shard.Generation, IsForced: l.forced != nil,
			RequiresNoLeader: index == 0 && !l.IsInterrupted && !l.NeedsExclusion(),
		}
		callCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
		response, err := fenceMethod.Call(callCtx, transport, view.GetAddress(topology.GetStoreNode(store)), request)
		if cancel(); err != nil {
			return nil, fmt.Errorf("fence node %q: %w", getNodeName(view, store), err)
		}
		// Only the fences of earlier rebuilds require a majority of their new voters.
		response.Fences = slices.DeleteFunc(response.Fences, fence.EqualVT)
		responses = append(responses, response)
	}
	survey := newClusterReplicaStates(responses, []*topology.Shard{l.Shard})
	fenced, _ := survey.assessShard(survey.states[0])
	survivors := survey.listSurvivors(fenced.newest)
	isRiskHigher := fenced.MayLoseWrites && !l.MayLoseWrites || l.HasMajority && !fenced.HasMajority
	if fenced.Shard.Generation != l.Shard.Generation || len(fenced.Survivors) < len(l.Survivors) || isRiskHigher ||
		!bytes.Equal(survivors[0].listProjectedStates()[0].Shard.EndKey, l.planned.Shard.EndKey) {
		return nil, fmt.Errorf("%w: the shard has changed since the survey of generation %d", ErrBusy, l.Shard.Generation)
	}
	// The shard may have had a leader since the survey, of whose leases the new voters know nothing (I4).
	if fenced.LeaderlessFor < LostShardDelay && !clock.Sleep(ctx, LostShardDelay-fenced.LeaderlessFor) {
		return nil, ctx.Err()
	}
	return survivors, nil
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
		for _, lost := range PlanRecovery(s.ctx, s.config.Transport, s.config.View, nil).shards {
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

func getNodeName(view *topology.View, store topology.StoreID) string {
	return view.Snapshot().FindNode(topology.GetStoreNode(store)).GetName()
}
