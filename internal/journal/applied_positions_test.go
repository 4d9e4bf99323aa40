package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

func isClosedReplicaDiverged(closed, serving *ShardState) bool {
	store := &Store{groups: map[topology.ShardID]*group{closed.Shard.Id: {state: closed}}}
	survey := newClusterReplicaStates([]*SurveyResponse{{Replicas: []*ReplicaSurvey{{State: serving}}}}, nil)
	shards, _ := survey.ListDivergedShards(store.GetAppliedPositions(), store.GetLineages(nil))
	return len(shards) > 0
}

func TestClosedReplicaWithTermGapsOfItsOwnHasDiverged(t *testing.T) {
	var terms []uint64
	for count := range uint64(100) {
		terms = append(terms, (count+5)*minTermGap)
		closed := makeStateWithTerms(1, terms...)
		require.True(t, isClosedReplicaDiverged(closed, makeStateWithTerms(1, 3000)), "after %d gaps", len(terms))
		require.True(t, isClosedReplicaDiverged(closed, makeStateWithTerms(1, 2)), "after %d gaps, against none", len(terms))
	}
}

func TestClosedReplicaWithAnotherHistoryIDHasDiverged(t *testing.T) {
	closed, serving := makeStateWithTerms(1, 5000), makeStateWithTerms(1, 5000)
	closed.TermGaps[0].HistoryId, serving.TermGaps[0].HistoryId = 11, 22
	require.True(t, isClosedReplicaDiverged(closed, serving))
}

func TestClosedReplicaOfASupersededRebuildWithTheSameTermHasDiverged(t *testing.T) {
	makeRebuiltState := func(historyID uint64) *ShardState {
		start, state := getRebuildStart(1), makeStateWithTerms(1, 2)
		state.TermGaps = append(state.extendTermGaps(start.term),
			&TermGap{LastTerm: start.term, LastIndex: start.index, NextTerm: start.term + 1, HistoryId: historyID})
		state.AppliedTerm, state.AppliedIndex = start.term+1, start.index+5
		return state
	}
	require.True(t, isClosedReplicaDiverged(makeRebuiltState(11), makeRebuiltState(22)))
	require.False(t, isClosedReplicaDiverged(makeRebuiltState(22), makeRebuiltState(22)))
}

func TestClosedReplicaOfTheServingHistoryHasNotDiverged(t *testing.T) {
	terms := []uint64{2, 5000, 5001, 9000, 20000, 20000}
	for closedCount := range len(terms) + 1 {
		for servingCount := range len(terms) + 1 {
			require.False(t, isClosedReplicaDiverged(makeStateWithTerms(1, terms[:closedCount]...), makeStateWithTerms(1, terms[:servingCount]...)),
				"%d and %d entries", closedCount, servingCount)
		}
	}
}

func TestClosedReplicaOfAnAbsorbedShardHasDivergedOnlyIfTheMergeLacksItsGap(t *testing.T) {
	absorbed, revived, merged := makeStateWithTerms(2, 5000), makeStateWithTerms(2, 5000, 9000), makeStateWithTerms(1)
	absorbed.Shard.StartKey, revived.Shard.StartKey, merged.Shard.Generation = []byte("m"), []byte("m"), 1
	merged.inheritTermGaps(absorbed)
	require.False(t, isClosedReplicaDiverged(absorbed, merged))
	require.True(t, isClosedReplicaDiverged(revived, merged))
}

func TestClosedReplicaHasNotDivergedWhileTheMergeOfItsShardIsFlushed(t *testing.T) {
	absorbed, left := makeStateWithTerms(2, 5000), makeStateWithTerms(1)
	absorbed.Shard.StartKey, left.Shard.EndKey = []byte("m"), []byte("m")
	absorbed.EndBoundary, left.EndBoundary = 7, 2
	merged := left.CloneVT()
	merged.absorbRange(absorbed)
	merged.inheritTermGaps(absorbed)
	store := &Store{ctx: t.Context(), config: Config{Clock: clock.NewSimulated()}}
	leader := &group{id: 1, store: store, state: left}
	store.groups = map[topology.ShardID]*group{1: leader}

	require.True(t, (&worker{group: leader}).claimRange(merged, absorbed.Shard.Id))
	require.False(t, isClosedReplicaDiverged(absorbed, leader.state))
	require.Equal(t, absorbed.EndBoundary, leader.state.EndBoundary)
}

func TestLineageChangesWithATermGapButNotWithAnEntry(t *testing.T) {
	replica := &group{state: makeStateWithTerms(1, 5000)}
	store := &Store{groups: map[topology.ShardID]*group{1: replica}}
	previous := store.GetLineages(nil)
	replica.state = makeStateWithTerms(1, 5000, 5001)
	require.Same(t, previous[1], store.GetLineages(previous)[1])
	replica.state = makeStateWithTerms(1, 5000, 5001, 9000)
	require.Len(t, store.GetLineages(previous)[1].TermGaps, 2)
}
