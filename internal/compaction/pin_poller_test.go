package compaction

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const pinnedID, unpinnedID = 1, 2

// pollerFixture waits for pinnedID, which gateway has pinned, and for unpinnedID.
type pollerFixture struct {
	*extenttest.Cluster
	t               *testing.T
	leader, gateway *extenttest.Node
	poller          *pinPoller
}

func runWithPoller(t *testing.T, test func(*pollerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := extenttest.Start(t)
		f := &pollerFixture{Cluster: cluster, t: t, leader: cluster.Nodes[0], gateway: cluster.Nodes[4]}
		f.poller = newPinPoller(f.leader.View, f.leader.Client)
		f.gateway.Reader.PinExtent(pinnedID)
		f.poller.addWait(pinnedID)
		f.poller.addWait(unpinnedID)
		test(f)
	})
}

// requireWaitsAfter polls for duration, and then compares the extents that still wait.
func (f *pollerFixture) requireWaitsAfter(duration time.Duration, expected ...uint64) {
	f.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
		f.poller.pollNodes(f.t.Context())
	}
	require.Len(f.t, f.poller.waits, len(expected))
	for _, id := range expected {
		require.Contains(f.t, f.poller.waits, id)
	}
}

func TestPinLastsUntilItsLastDownloadReleasesIt(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.gateway.Reader.PinExtent(pinnedID)
		f.gateway.Reader.UnpinExtent(pinnedID)
		f.requireWaitsAfter(3*silentNodeTimeout, pinnedID)
		require.Len(f.t, f.poller.nodes, 1, "only the gateway is still polled")
		f.gateway.Reader.UnpinExtent(pinnedID)
		f.requireWaitsAfter(time.Second)
		require.Empty(f.t, f.poller.nodes)
	})
}

func TestPinsAreFoundAcrossAPartialPartition(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.Network.Partition([]string{f.leader.Transport.Address()}, []string{f.gateway.Transport.Address()})
		f.requireWaitsAfter(3*silentNodeTimeout, pinnedID)
	})
}

func TestSilentNodeHoldsExtentsOnlyUntilTheTimeout(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.gateway.Transport.SetIsolated(true)
		f.reportGatewayDown()
		f.requireWaitsAfter(silentNodeTimeout-5*time.Second, pinnedID, unpinnedID)
		f.requireWaitsAfter(15 * time.Second)
		f.poller.addWait(pinnedID)
		f.requireWaitsAfter(time.Second)
	})
}

func (f *pollerFixture) reportGatewayDown() {
	f.leader.View.SetLiveness(&topology.Liveness{DownMilliseconds: map[uint32]int64{f.gateway.View.SelfID(): 2 * silentNodeTimeout.Milliseconds()}})
}

func TestIsolatedPollerDoesNotTakeItsFailedPollsForReleasedPins(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.leader.Transport.SetIsolated(true)
		f.requireWaitsAfter(3*silentNodeTimeout, pinnedID, unpinnedID)
		f.leader.Transport.SetIsolated(false)
		f.requireWaitsAfter(10*time.Second, pinnedID)
	})
}

func TestRemovedNodeHoldsNoExtent(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.gateway.Kill()
		f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes = slices.Delete(snapshot.Nodes, 4, 5) })
		f.requireWaitsAfter(time.Second)
		require.Empty(f.t, f.poller.nodes)
	})
}

func TestFormerLeaderCancelsItsWaitForPins(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		service := &Service{pins: f.poller, config: Config{GetStore: func() *journal.Store { return nil }}}
		service.reclaiming.Store(uint64(pinnedID), topology.ShardID(2))
		time.AfterFunc(time.Second, service.cancelWaitsAfterLeadershipLoss)
		require.ErrorIs(f.t, f.poller.waitUntilUnpinned(f.t.Context(), pinnedID), errPinWaitCancelled)
		f.requireWaitsAfter(time.Second)
		require.Empty(f.t, f.poller.nodes)
	})
}

func TestNodeOfProtocolVersion1HoldsNoExtent(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		rpc.NewMethod[extent.PinsRequest, extent.PinsResponse](0x0240, rpc.ClassMetadata).RemoveHandler(f.gateway.Transport)
		f.requireWaitsAfter(time.Second)
	})
}

// A gateway that no node can reach cannot be told from a dead one.
func TestKnownIssueGatewayThatIsCutOffForAMinuteLosesItsPins(t *testing.T) {
	t.Parallel()
	runWithPoller(t, func(f *pollerFixture) {
		f.gateway.Transport.SetIsolated(true)
		f.reportGatewayDown()
		for range 2 {
			f.poller.pollNodes(f.t.Context())
			time.Sleep(silentNodeTimeout)
		}
		var violation error
		if f.poller.waits[pinnedID] == nil {
			violation = errors.New("the extent may be deleted although a download has pinned it")
		}
		knownissue.ExpectFailure(f.t, violation)
	})
}
