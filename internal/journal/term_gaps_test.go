package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

// makeStateWithTerms returns the state of a shard that has applied one entry of each of terms.
func makeStateWithTerms(shard topology.ShardID, terms ...uint64) *ShardState {
	state := &ShardState{Shard: &topology.Shard{Id: shard}, AppliedTerm: initialTerm, AppliedIndex: initialIndex}
	for _, term := range terms {
		state.TermGaps = state.extendTermGaps(term)
		state.AppliedTerm, state.AppliedIndex = term, state.AppliedIndex+1
	}
	return state
}

func TestTermGapPersistsAfterManyLaterRecoveries(t *testing.T) {
	lost := makeStateWithTerms(1, 2)
	var terms []uint64
	for count := range uint64(100) {
		terms = append(terms, (count+2)*minTermGap)
		require.True(t, makeStateWithTerms(1, terms...).excludesLineage(lost), "after %d gaps", len(terms))
	}
}

func TestInheritedTermGapPersistsAfterManyMerges(t *testing.T) {
	merged, lost, revived := makeStateWithTerms(1), makeStateWithTerms(2, 2), makeStateWithTerms(2, 5000, 9000)
	for count := range uint64(100) {
		merged.inheritTermGaps(makeStateWithTerms(count+2, 5000))
		require.True(t, merged.excludesLineage(lost), "after %d merges", count+1)
		require.True(t, merged.lacksTermGapOf(revived), "after %d merges", count+1)
	}
}

func TestLineagesWithDifferentGapsBeforeOneTermExcludeEachOther(t *testing.T) {
	parent, child := makeStateWithTerms(1, 5000, 5001), makeStateWithTerms(2)
	child.Origin = &SplitOrigin{ParentId: 1, Term: parent.AppliedTerm, Index: parent.AppliedIndex}
	child.inheritTermGaps(parent)
	for _, state := range []*ShardState{parent, child} {
		require.True(t, makeStateWithTerms(1, 5001, 5001).excludesLineage(state))
		require.False(t, makeStateWithTerms(1, 5000, 5001, 9000).excludesLineage(state))
	}
}

// Release 0.2 compared no gaps before a merge, so one inherited list can hold those of two histories.
func TestListOfTermGapsDoesNotConflictWithItselfOrItsSuffix(t *testing.T) {
	gaps := append(makeStateWithTerms(1, 5000).TermGaps, makeStateWithTerms(1, 7000, 9000).TermGaps...)
	for index := range len(gaps) + 1 {
		require.False(t, haveConflictingGaps(gaps, gaps[index:]), "suffix from gap %d", index)
	}
}

func TestInheritedTermGapDoesNotMatchOneWithAnotherHistoryID(t *testing.T) {
	merged, absorbed, revived := makeStateWithTerms(1), makeStateWithTerms(2, 5000), makeStateWithTerms(2, 5000)
	absorbed.TermGaps[0].HistoryId, revived.TermGaps[0].HistoryId = 11, 22
	merged.inheritTermGaps(absorbed)
	require.False(t, merged.lacksTermGapOf(absorbed))
	require.True(t, merged.lacksTermGapOf(revived))
}

// releasedMaxTermGaps is the length to which release 0.2 cut each list of gaps.
const releasedMaxTermGaps = 32

func TestTruncatedTermGapsAgreeWithEveryStateOfTheirHistory(t *testing.T) {
	var terms []uint64
	var states []*ShardState
	for count := range uint64(releasedMaxTermGaps + 8) {
		terms = append(terms, (count+2)*minTermGap)
		complete, truncated := makeStateWithTerms(1, terms...), makeStateWithTerms(1, terms...)
		truncated.TermGaps = truncated.TermGaps[max(0, len(terms)-releasedMaxTermGaps):]
		states = append(states, complete, truncated)
	}
	for _, state := range states {
		replica := &group{state: state, log: &shardLog{}}
		replica.log.alignWithState(state.getApplied())
		for _, other := range states {
			require.False(t, replica.contradictsState(other), "indexes %d and %d", state.AppliedIndex, other.AppliedIndex)
			require.False(t, state.excludesLineage(other), "indexes %d and %d", state.AppliedIndex, other.AppliedIndex)
		}
	}
}

// Release 0.2 has dropped the gap, so the states equal those of a shard that has continued without the merge.
func TestLimitAbsorbedReplicaWhoseTermGapWasDroppedCountsAsDiverged(t *testing.T) {
	merged, absorbed := makeStateWithTerms(1), makeStateWithTerms(2, 5000)
	merged.inheritTermGaps(absorbed)
	for count := range uint64(releasedMaxTermGaps) {
		merged.inheritTermGaps(makeStateWithTerms(count+3, 5000))
	}
	require.False(t, merged.lacksTermGapOf(absorbed))
	merged.InheritedTermGaps = merged.InheritedTermGaps[1:]
	require.True(t, merged.lacksTermGapOf(absorbed))
}

func TestTermGapDoesNotEndAtTheTermOfARebuild(t *testing.T) {
	for range 10_000 {
		term := addTermGap(rebuildTermStep - termGapRange/2)
		require.Equal(t, term/rebuildTermStep, (term+minTermGap-1)/rebuildTermStep, "term %d", term)
	}
}
