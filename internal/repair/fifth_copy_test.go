package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// The fault strikes between the first four copies of a write and its fifth. The limits are those of docs/guarantees.md.
func TestTimeUntilTheFifthCopyIsBounded(t *testing.T) {
	t.Parallel()
	crashGateway := func(f *fixture, id extent.ID, fifth topology.DiskID) {
		f.kill(f.gateway)
		f.TruncateReplica(fifth, id, 8192)
	}
	cases := map[string]struct {
		beforeWrite func(f *fixture, fifth topology.DiskID)
		afterWrite  func(f *fixture, id extent.ID, fifth topology.DiskID)
		limit       time.Duration
	}{
		"no fault": {},
		"gateway restarts": {limit: 5 * time.Second, afterWrite: func(f *fixture, id extent.ID, fifth topology.DiskID) {
			crashGateway(f, id, fifth)
			f.restart(f.gateway)
		}},
		"gateway is down": {limit: 10 * time.Second, afterWrite: crashGateway},
		"disk fails": {
			limit: 5 * time.Second, beforeWrite: func(f *fixture, fifth topology.DiskID) { f.GetDisk(fifth).Fail() },
			afterWrite: func(f *fixture, _ extent.ID, fifth topology.DiskID) { f.failDisks(fifth) },
		},
		"disk is full": {limit: 20 * time.Second, beforeWrite: func(f *fixture, fifth topology.DiskID) { f.GetDisk(fifth).SetFull(true) }},
		"disk stalls":  {limit: 35 * time.Second, beforeWrite: func(f *fixture, fifth topology.DiskID) { f.GetDisk(fifth).Stall() }},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				id, disks, _ := f.describe(f.gateway.Write(5000))
				defer f.GetDisk(disks[4]).ClearFaults()
				if test.beforeWrite != nil {
					test.beforeWrite(f, disks[4])
				}
				require.Equal(t, id, f.gateway.Write(5000).GetExtent())
				expected, startedAt := f.ReadReplica(disks[0], id), time.Now()
				if test.afterWrite != nil {
					test.afterWrite(f, id, disks[4])
				}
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
