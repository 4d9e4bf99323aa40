package control

import (
	"maps"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// The parts of a split have the voters of their parent, so nine nodes do all the work of a new bucket. One move for each
// plan would take ten seconds to change that. So a small hot shard gets all its moves in one action, which its leader
// executes without pauses (journal/decisions/new-bucket.md).

func (a *ShardAction) listSteps() []*ShardAction {
	return slices.Concat([]*ShardAction{a}, a.NextActions)
}

// planSequence returns two or more voter moves and possibly a final leader move, or nil. It leaves the weights unchanged.
func (p *planner) planSequence(shard LedShard, leaderSummaries, voterSummaries weightSummaries) *ShardAction {
	if shard.Report.SizeBytes > smallShardBytes || len(shard.Report.Shard.Learners) > 0 {
		return nil
	}
	step := p.planVoterMove(shard, voterSummaries)
	if step == nil {
		return nil
	}
	defer func(weights roleWeights) { p.voters = weights }(maps.Clone(p.voters))
	shard.Report = shard.Report.CloneVT()
	var steps []*ShardAction
	for ; step != nil && len(steps) < len(shard.Report.Shard.Voters); step = p.planVoterMove(shard, voterSummaries) {
		steps = append(steps, step)
		p.countAction(shard, step)
		for _, voters := range []*[]topology.StoreID{&shard.Report.Shard.Voters, &shard.Report.LiveVoters} {
			*voters = append(slices.DeleteFunc(*voters, func(voter topology.StoreID) bool { return voter == step.ReplacedStore }), step.TargetStore)
		}
	}
	if len(steps) < 2 {
		return nil
	}
	if transfer := p.planLeaderMove(shard, leaderSummaries); transfer != nil {
		steps = append(steps, transfer)
	}
	steps[0].NextActions = steps[1:]
	return steps[0]
}

// countRemainingActions adds the unfinished steps of earlier sequences to the weights, so that their targets do not
// appear free. It forgets the sequences that have ended.
func (p *planner) countRemainingActions() {
	started := p.sequences
	p.sequences = map[topology.ShardID]*ShardAction{}
	for _, shard := range p.shards {
		descriptor := shard.Report.Shard
		if action := started[descriptor.Id]; action != nil && shard.Report.IsBusy {
			p.sequences[descriptor.Id] = action
			for _, step := range action.listSteps() {
				if step.ReplacedStore == 0 || slices.Contains(descriptor.Voters, step.ReplacedStore) {
					p.countAction(shard, step)
				}
			}
		}
	}
}
