package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// An unacknowledged batch reaches each proper subset of the write replicas. After the seal, with or without zone c,
// zone b and a disk of zone c lose their replicas.
func TestEveryPartlyWrittenLastBatchIsRepairedAfterTheLossOfAZoneAndADisk(t *testing.T) {
	t.Parallel()
	const acknowledgedLength = 8192
	for holderMask := 1; holderMask < 0b1111; holderMask++ {
		for _, isZoneDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("holders=%04b,isZoneDown=%t", holderMask, isZoneDown), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					first := f.gateway.Write(5000)
					f.committedOffsets.Store(first.Segments[0].Offset, nil)
					id, disks, content := f.describe(f.gateway.Write(100))
					f.stops[f.leader]()
					f.kill(f.gateway)
					for index, disk := range disks[:4] {
						if holderMask>>index&1 == 0 {
							f.TruncateReplica(disk, id, acknowledgedLength)
						}
					}
					if isZoneDown {
						f.kill(f.GetZone("c")...)
					}
					plan := newPlanner(f.leader.View.Snapshot(), f.leader.View.GetDowntime, time.Minute)
					require.NoError(t, f.services[f.leader].coordinator.seal(t.Context(), plan, f.GetRow(id), writerDead))
					require.True(t, f.GetRow(id).HasFinalLength())

					for _, disk := range disks[:3] {
						f.TruncateReplica(disk, id, 0)
					}
					if f.restart(f.gateway); isZoneDown {
						f.restart(f.GetZone("c")...)
					}
					f.startService(f.leader, true)
					f.advance(20 * time.Second)
					summary := f.getSummary()
					require.Zero(t, summary.UnderReplicatedBytes+summary.UnrecoverableCount+summary.UnsealedCount, "summary: %v", summary)
					require.Equal(t, extent.Replicated.CopyCount, f.countReplicasWithPrefix(id, content[:f.GetRow(id).Length]))
					f.leader.RequireReadable(first)
				})
			})
		}
	}
}
