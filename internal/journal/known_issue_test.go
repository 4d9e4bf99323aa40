package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// The blocked goroutine never ends, so this test cannot run in virtual time.
func TestKnownIssueStoreCannotCloseAfterAFatalErrorOfPebble(t *testing.T) {
	t.Parallel()
	transport, err := rpc.NewTransport(rpc.Config{Network: rpc.NewMemoryNetwork().Host("a1"), ListenAddress: "a1", Token: "test"})
	require.NoError(t, err)
	defer transport.Close()
	store, err := journal.Open(journal.Config{
		StoreID: topology.MakeStoreID(1, 1), Disk: disk.NewMemory(), Transport: transport, View: topology.NewView(1, &topology.Map{}),
		Clock: clock.NewSimulated(), CacheBytes: 1 << 20, MemtableBytes: 1 << 20,
	})
	require.NoError(t, err)
	store.InjectFatalDatabaseError()
	<-store.Failed()
	require.ErrorIs(t, store.Err(), journal.ErrCorrupt)
	knownissue.ExpectFailure(t, store.Close())
}
