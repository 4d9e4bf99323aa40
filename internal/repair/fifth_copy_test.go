package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// The fault comes as the write is acknowledged. The limits are those of docs/guarantees.md.
func TestTimeUntilTheFifthCopyIsBounded(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		inject func(f *fixture, fifth topology.DiskID)
		limit  time.Duration
	}{
		"no fault":         {func(*fixture, topology.DiskID) {}, extent.AsyncReplicaDelay + 10*time.Millisecond},
		"gateway restarts": {func(f *fixture, _ topology.DiskID) { f.kill(f.gateway); f.restart(f.gateway) }, 5 * time.Second},
		"gateway is down":  {func(f *fixture, _ topology.DiskID) { f.kill(f.gateway) }, 10 * time.Second},
		"disk fails":       {func(f *fixture, fifth topology.DiskID) { f.failDisks(fifth) }, 5 * time.Second},
		"disk is full":     {func(f *fixture, fifth topology.DiskID) { f.GetDisk(fifth).SetFull(true) }, 20 * time.Second},
		"disk stalls":      {func(f *fixture, fifth topology.DiskID) { f.GetDisk(fifth).Stall() }, 35 * time.Second},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				id, disks, expected := f.describe(f.gateway.Write(5000))
				startedAt := time.Now()
				test.inject(f, disks[4])
				defer f.GetDisk(disks[4]).ClearFaults()
				hasFifthCopy := func() bool {
					for _, node := range f.GetZone("a") {
						for diskID, device := range node.Disks {
							if data, _ := device.CloneAfterPowerLoss(nil).ReadFile(f.GetPath(diskID, id)); bytes.Equal(expected, data) {
								return true
							}
						}
					}
					return false
				}
				f.WaitUntil(2*time.Minute, func() bool {
					f.publishLiveness()
					return hasFifthCopy()
				})
				t.Logf("the fifth copy is durable after %v", time.Since(startedAt))
				require.LessOrEqual(t, time.Since(startedAt), test.limit+100*time.Millisecond)
			})
		})
	}
}
