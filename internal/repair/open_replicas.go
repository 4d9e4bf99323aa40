package repair

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
)

const openReplicaCheckInterval = 5 * time.Second

// checkOpenReplicasContinuously is lengthChecker for the extents that this node appends to. Their rows have no
// length, so only the writer knows what each disk must have.
func (s *Service) checkOpenReplicasContinuously(ctx context.Context) {
	for clock.Sleep(ctx, openReplicaCheckInterval) {
		var checks sync.WaitGroup
		for replica, expectedLength := range s.config.GetAcknowledgedLengths() {
			if s.client.IsReachable(replica.Disk) {
				checks.Go(func() { s.checkOpenReplica(ctx, replica, expectedLength) })
			}
		}
		checks.Wait()
	}
}

func (s *Service) checkOpenReplica(ctx context.Context, replica extent.Replica, expectedLength uint64) {
	lengths, err := s.client.GetLengths(ctx, replica.Disk, []uint64{uint64(replica.Extent)})
	if err == nil && lengths[0] < expectedLength {
		s.ReportDamage(replica.Extent, replica.Disk)
		s.config.RotateExtents()
	}
}
