package encoder_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

func TestOutdatedRowHintsGiveTheRightBytes(t *testing.T) {
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, first *extenttest.Object) {
		encodeAndDropReplicas(t, cluster, first.GetExtent())
		second := writeClosedExtent(cluster, gateway, 200<<10)
		replicated := cluster.GetRow(second.GetExtent())
		encodeAndDropReplicas(t, cluster, second.GetExtent())
		current := cluster.GetRow(second.GetExtent())
		otherAttempt, otherDisks := current.CloneVT(), current.CloneVT()
		otherAttempt.Encoding.Set.Attempt++
		for _, fragment := range otherDisks.Encoding.Fragments {
			fragment.Index = (fragment.Index + 1) % uint32(current.Encoding.Set.GetFragmentCount())
		}

		for index, hint := range []*extent.Row{current, replicated, otherAttempt, otherDisks} {
			reader := cluster.Nodes[2+index]
			reader.RequireReadable(first) // Its reader now expects the extents of that epoch to be encoded.
			cluster.RowHint.Store(hint)
			cluster.Table.FailsLookups.Store(hint == current)
			reader.RequireReadable(second)
			cluster.Table.FailsLookups.Store(false)
		}
	})
}
