package journal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
)

func TestHistoryIDChangesNoEntryOfTheLibrary(t *testing.T) {
	t.Parallel()
	g := &group{store: &Store{config: Config{Clock: clock.NewSimulated()}}, state: makeStateWithTerms(1), log: &shardLog{}}
	g.log.alignWithState(g.state.getApplied())
	first := &raftpb.Entry{Term: new(uint64(2 * minTermGap)), Index: new(uint64(initialIndex + 1))}
	unstable := []*raftpb.Entry{first}
	ready := raft.Ready{Entries: unstable, Messages: []*raftpb.Message{{Type: raftpb.MsgApp.Enum(), Entries: unstable}}}
	g.assignHistoryID(&ready)
	require.Same(t, first, unstable[0])
	require.Empty(t, first.Data)
	require.NotZero(t, decodeHistoryID(ready.Entries[0]))
	require.Equal(t, decodeHistoryID(ready.Entries[0]), decodeHistoryID(ready.Messages[0].Entries[0]))
}

func TestStorageReturnsAnEntryOrAnError(t *testing.T) {
	t.Parallel()
	storage := raftStorage{&group{isLoading: true, log: &shardLog{slots: []logSlot{{term: 1, entry: &raftpb.Entry{}}, {term: 1}}}}}
	entries, err := storage.Entries(1, 3, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	_, err = storage.Entries(2, 3, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted, "entry 2 is evicted")
}
