package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// The nodes report their devices after the write, as in an upgrade.
func TestTwoCopiesOnOneDeviceCountAsOneAndAreRepaired(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		down := slices.Concat(f.Nodes[1:2], f.Nodes[4:]) // The nodes a1, a3 and b1 remain.
		f.kill(down...)
		f.advance(2 * time.Second)
		object := f.gateway.Write(5000)
		id, _, content := f.describe(object)
		require.Equal(t, 3, extent.Replicated.CountPlacedCopies(f.leader.View.Snapshot(), f.GetRow(id).WriteDisks), "two write disks are of one node")

		f.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range snapshot.Nodes {
				for _, disk := range node.Disks {
					disk.DeviceIds = []string{"sda"}
				}
			}
		})
		_, err := f.gateway.Writer.WriteBytes(t.Context(), extenttest.NewObject(1).Owner, []byte{1})
		require.ErrorIs(t, err, extent.ErrUnavailable, "neither the open extent nor a standby may acknowledge")
		require.Equal(t, uint64(len(content)), f.getSummary().BytesByCopyCount[3])

		f.restart(down...)
		f.waitUntilRepaired(10*time.Second, id, content)
	})
}
