package journal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Zone c reboots and recovers shard 1. Zone b fails before zone c has applied the split that it missed.
func TestKnownIssueRebootedZoneCannotServeAMissedSplitWithoutASecondZone(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		c.crashZones("c")
		c.put(1, "key", "value")
		c.split(1, "m", 2)
		c.put(2, "z", "value")
		time.Sleep(time.Second)
		resume := make(chan struct{})
		c.application.beforeApply.Store(new(func(*journal.Replica) { <-resume }))
		c.restartZones("c")
		time.Sleep(2 * recoveryWait)
		c.crashZones("b")
		close(resume)
		c.requireValue(1, "key", "value")
		time.Sleep(2 * absenceTimeout)
		var violation error
		if c.FindLeader(2) == nil {
			violation = errors.New("shard 2 has no leader with one zone down")
		}
		knownissue.ExpectFailure(t, violation)
		c.restartZones("b")
		c.requireValue(2, "z", "value")
	})
}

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
