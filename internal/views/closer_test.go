package views

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestClosureNeedsExactlyOneWitnessOfAGroup(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.Partition([]string{"a4"}, []string{"a1", "b2", "c3"})
		require.False(f, f.closeView(f.view.Group))
		require.True(f, f.isViewConfirmed())

		f.network.Heal()
		f.network.Partition([]string{"a4"}, []string{"a1", "b2"})
		require.True(f, f.closeView(f.view.Group))
		require.False(f, f.isViewConfirmed())
	})
}

func TestClosureIgnoresAnotherNodeAtTheAddress(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.cluster.SetAnnouncedAddresses(map[topology.NodeID]string{9: "c4"})
		require.False(f, f.closeView(NewGroup(9)))
		require.False(f, f.isViewConfirmed())
		require.Nil(f, f.prover.GetView())
	})
}

func TestClosureJoinsNoCallThatIsAlreadySent(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.SetConditions("c3", "a4", rpc.Conditions{Delay: callTimeout * 9 / 10})
		go f.closeView(NewGroup(9))
		time.Sleep(2 * oneWayDelay)
		f.view = f.waitForView()
		require.True(f, f.closeView(NewGroup(9)))
		require.False(f, f.isViewConfirmed())
	})
}

func TestClosureSkipsOnlyAGroupThatAnOperatorHasRetired(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.Partition([]string{"a4"}, []string{"b2", "c3"})
		next := newMap(12)
		next.Version, next.Nodes[4].Draining = 1, true
		next.Nodes = append(next.Nodes[:8], next.Nodes[9:]...)
		f.cluster.Update(next)
		require.False(f, f.closeView(NewGroup(5, 9)), "node 5 drains, but is not down")
		f.cluster.SetLiveness(&topology.Liveness{DownMilliseconds: map[uint32]int64{5: 1000}})
		require.False(f, f.closeView(NewGroup(5, 9, 13)), "node 13 may have joined after this map")
		require.True(f, f.closeView(NewGroup(5, 9)))
	})
}
