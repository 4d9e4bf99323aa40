package journal

import "time"

const sizeInterval = 2 * time.Second

// runInspections does the periodic work that may wait for the disk without delaying the log.
func (s *Store) runInspections() error {
	ticker := time.NewTicker(sizeInterval)
	defer ticker.Stop()
	scrub := newPeriodicScrub(s)
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-ticker.C:
		}
		s.snapshots.removeAbandoned()
		s.countDiscardedFiles()
		if err := s.estimateSizes(); err != nil {
			return err
		}
		if err := scrub.runIfDue(); err != nil {
			return err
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
