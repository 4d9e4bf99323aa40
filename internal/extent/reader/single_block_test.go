package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

func TestFetchRangeAsksTheAsyncReplicaLastForANewWrite(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 5000)
		disks := object.Segments[0].Disks
		node := cluster.GetOwner(disks[4])
		requireRange := func(age time.Duration) {
			actual, err := node.Reader.FetchRange(t.Context(), object.Owner.WriteID, object.Segments, 100, 4900, age)
			require.NoError(t, err)
			require.Equal(t, object.Data[100:], actual)
		}
		// A read of the damaged copy is reported, which shows whether it was asked.
		extenttest.FlipPayloadBit(t, cluster, object, disks[4], 0)
		requireRange(0)
		require.Empty(t, node.ListDamagedDisks())
		requireRange(time.Minute)
		require.Contains(t, node.ListDamagedDisks(), disks[4])

		extenttest.FlipPayloadBit(t, cluster, object, disks[4], 0)
		for _, disk := range disks[:4] {
			cluster.GetDisk(disk).Fail()
		}
		requireRange(0)

		_, err := node.Reader.FetchRange(t.Context(), object.Owner.WriteID, object.Segments, 100, 4901, 0)
		require.ErrorContains(t, err, "ends before")
	})
}
