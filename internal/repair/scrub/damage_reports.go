package scrub

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxDamageReports bounds the reports that wait for the table. Scrub finds what is dropped.
const maxDamageReports = 256

// ReportDamage queues the repair of a replica that failed a read. It does not block.
func (s *Scrubber) ReportDamage(id extent.ID, disk topology.DiskID) {
	select {
	case s.damage <- extent.Replica{Extent: id, Disk: disk}:
	default:
	}
}

func (s *Scrubber) recordDamageReports(ctx context.Context) {
	// A damaged replica is often read many times before it is repaired.
	recorded := make(map[extent.Replica]bool)
	ticker := time.NewTicker(rows.TableTimeout)
	defer ticker.Stop()
	for {
		select {
		case replica := <-s.damage:
			if !recorded[replica] {
				_, err := s.config.MarkIncomplete(ctx, replica)
				recorded[replica] = err == nil
			}
		case local := <-s.config.Store.GetDamagedFragments():
			if key := (extent.Replica{Extent: extent.ID(local.File.Set.ExtentId), Disk: local.Disk}); !recorded[key] {
				_, err := s.config.MarkFragmentIncomplete(ctx, local.Disk, local.File)
				recorded[key] = err == nil
			}
		case <-ticker.C:
			clear(recorded)
		case <-ctx.Done():
			return
		}
	}
}
