package journal

import (
	"math/rand/v2"
	"time"
)

const sizeInterval = 2 * time.Second

// runInspections does the periodic work that may wait for the disk without delaying the log.
func (s *Store) runInspections() error {
	ticker := time.NewTicker(sizeInterval)
	defer ticker.Stop()
	interval := s.config.Timing.ScrubInterval
	// A random phase keeps the nodes of a cluster from scrubbing together.
	nextScrub := time.Now().Add(interval/2 + rand.N(interval/2+1))
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-ticker.C:
		}
		s.snapshots.removeAbandoned()
		if err := s.estimateSizes(); err != nil {
			return err
		}
		if time.Now().After(nextScrub) {
			if err := s.Scrub(s.ctx); err != nil {
				return err
			}
			nextScrub = time.Now().Add(interval)
		}
	}
}

func (s *Store) estimateSizes() error {
	for _, replica := range s.Replicas() {
		var totalBytes uint64
		for table := range Table(TableCount) {
			bounds := makeTableSpan(replica.Shard(), table, nil, nil)
			size, err := s.db.EstimateDiskUsage(bounds.lower, bounds.upper)
			if err != nil {
				return err
			}
			totalBytes += size
		}
		replica.sizeBytes.Store(totalBytes)
	}
	return nil
}
