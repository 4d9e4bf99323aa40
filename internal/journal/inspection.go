package journal

import "time"

const (
	sizeInterval = 2 * time.Second
	// A store with quiescent shards estimates the size of each replica but an active leader's in one of sizePassCount passes.
	sizePassCount = 32
)

// runInspections does the periodic work that may wait for the disk without delaying the log.
func (s *Store) runInspections() error {
	ticker := time.NewTicker(sizeInterval)
	defer ticker.Stop()
	scrub := newPeriodicScrub(s)
	for pass := uint64(0); ; pass++ {
		select {
		case <-s.ctx.Done():
			return nil
		case <-ticker.C:
		}
		s.snapshots.removeAbandoned()
		s.countDiscardedFiles()
		if err := s.estimateSizes(pass); err != nil {
			return err
		}
		if err := scrub.runIfDue(); err != nil {
			return err
		}
	}
}

func (s *Store) estimateSizes(pass uint64) error {
	var replicas []*Replica
	s.update(func() {
		isEveryReplicaDue := !s.allowsQuiescence()
		for _, g := range s.groups {
			isActive := g.leadership != nil && !g.leadership.quiescence.isQuiescent
			if g.replica != nil && (isEveryReplicaDue || isActive || (g.id+pass)%sizePassCount == 0) {
				replicas = append(replicas, g.replica)
			}
		}
	})
	for _, replica := range replicas {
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
