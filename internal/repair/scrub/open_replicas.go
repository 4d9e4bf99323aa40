package scrub

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
)

const openReplicaCheckInterval = 5 * time.Second

// checkOpenReplicasContinuously finds short replicas of the extents that this node appends to. Their rows have no
// length, so only the writer knows what each disk must have.
func (s *Scrubber) checkOpenReplicasContinuously(ctx context.Context) {
	for clock.Sleep(ctx, openReplicaCheckInterval) {
		var checks sync.WaitGroup
		for replica, expectedLength := range s.config.GetAcknowledgedLengths() {
			if s.config.Client.IsReachable(replica.Disk) {
				checks.Go(func() { s.checkOpenReplica(ctx, replica, expectedLength) })
			}
		}
		checks.Wait()
	}
}

func (s *Scrubber) checkOpenReplica(ctx context.Context, replica extent.Replica, expectedLength uint64) {
	lengths, err := s.config.Client.GetLengths(ctx, replica.Disk, []uint64{uint64(replica.Extent)})
	if err == nil && lengths[0] < expectedLength {
		s.ReportDamage(replica.Extent, replica.Disk)
		s.config.RotateExtents()
	}
}
