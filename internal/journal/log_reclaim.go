package journal

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maintenanceInterval = time.Second
	// maxFlushDelay is how long an obsolete segment may wait for the database to flush by itself.
	maxFlushDelay = 15 * time.Second
	// One flush makes several segments obsolete. They are kept for reuse while the log is busy.
	maxReusableFiles = 4
	maxReuseDelay    = time.Minute
	// loadBytes is how much of the log one background read fetches for a follower that is behind.
	loadBytes = 2 << 20
)

// logReclaimer deletes and reuses obsolete segments, and supplies the spare one.
type logReclaimer struct {
	store *Store
	spare *spareSegment
	// reusablePaths are obsolete full-sized files that wait to become the spare.
	reusablePaths []string
	lastSupply    time.Time
	// lastFlush is when no segment last waited for a flush.
	lastFlush time.Time
}

func (r *logReclaimer) run() error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	r.lastFlush = time.Now()
	signal(r.spare.taken)
	wasSpaceLow := false
	for {
		var err error
		select {
		case <-r.store.ctx.Done():
			return nil
		case <-r.spare.taken:
			r.lastSupply = time.Now()
			err = r.spare.supply(r.store.ctx, r.takeReusable())
		case <-ticker.C:
			err = r.reclaimSegments()
			isSpaceLow := getSegmentLimit(r.spare.files.disk, r.spare.maxBytes) < r.spare.maxBytes
			if err == nil && len(r.reusablePaths) > 0 && (isSpaceLow || time.Since(r.lastSupply) > maxReuseDelay) {
				err = r.spare.files.disk.FS().Remove(r.takeReusable())
			}
			if isSpaceLow {
				ticker.Reset(lowSpaceMaintenanceInterval)
			} else if wasSpaceLow {
				ticker.Reset(maintenanceInterval)
			}
			wasSpaceLow = isSpaceLow
		}
		if err != nil {
			return err
		}
	}
}

// takeReusable returns "" if there is no reusable file.
func (r *logReclaimer) takeReusable() (reusablePath string) {
	if len(r.reusablePaths) > 0 {
		reusablePath, r.reusablePaths = r.reusablePaths[0], r.reusablePaths[1:]
	}
	return reusablePath
}

func (r *logReclaimer) reclaimSegments() error {
	store := r.store
	var segmentCount int
	store.update(func() {
		segmentCount = len(store.logQueue.segments)
		for _, group := range store.groups {
			// The previous pass's index keeps recent entries in memory for followers.
			group.log.evictEntries(group.evictableIndex)
			group.evictableIndex = group.state.AppliedIndex
		}
	})
	if segmentCount <= 1 {
		r.lastFlush = time.Now()
		return nil
	}
	durable, err := store.db.readDurableStates()
	if err != nil {
		return err
	}
	var obsolete []frameLocation
	var needsFlush, isOverLimit bool
	store.update(func() { obsolete, needsFlush, isOverLimit = store.releaseSegments(durable) })
	if len(obsolete) > 0 && store.waitForLogSync() {
		if err := r.removeSegments(obsolete); err != nil {
			return err
		}
	}
	if !needsFlush {
		r.lastFlush = time.Now()
	} else if isOverLimit || time.Since(r.lastFlush) > maxFlushDelay {
		r.lastFlush = time.Now()
		_, err = store.db.AsyncFlush()
	}
	return err
}

// releaseSegments makes the groups forget the oldest segments that nothing needs, and returns them.
// An entry is needed until its effect is durable, and, within RetainedLogBytes, until every replica has it.
func (s *Store) releaseSegments(durable map[topology.ShardID]*ShardState) (obsolete []frameLocation, needsFlush, isOverLimit bool) {
	queue := &s.logQueue
	var totalBytes int64
	for _, segment := range queue.segments {
		totalBytes += segment.length
	}
	for len(queue.segments) > 1 {
		oldest := queue.segments[0]
		isOverLimit = totalBytes > s.getRetainedLimit()
		for _, group := range s.groups {
			if isOverLimit {
				group.moveUnappliedEntries(oldest.segment)
			}
			last := group.log.findLastIndexInSegment(oldest.segment)
			if last > group.replicatedIndex && !isOverLimit {
				return obsolete, false, false
			}
			needsFlush = needsFlush || last > min(durable[group.id].GetAppliedIndex(), group.state.AppliedIndex)
		}
		if needsFlush {
			break
		}
		for _, group := range s.groups {
			group.log.truncatePrefix(group.log.findLastIndexInSegment(oldest.segment))
		}
		obsolete, queue.segments, totalBytes = append(obsolete, oldest), queue.segments[1:], totalBytes-oldest.length
	}
	return obsolete, needsFlush, isOverLimit
}

// moveUnappliedEntries writes the unapplied entries again if segment holds one. Otherwise a shard
// without a majority would keep the log of all shards from being reclaimed.
func (g *group) moveUnappliedEntries(segment uint64) {
	if g.log.findLastIndexInSegment(segment) <= g.state.AppliedIndex || g.node == nil {
		return
	}
	var entries []*raftpb.Entry
	for index := g.state.AppliedIndex + 1; index <= g.log.getLast().index; index++ {
		entries = append(entries, g.log.getSlot(index).entry)
	}
	g.enqueueRecord(entries, false)
}

// removeSegments syncs after each removal, because a replay takes a gap for corruption.
func (r *logReclaimer) removeSegments(obsolete []frameLocation) error {
	files := r.spare.files
	for _, segment := range obsolete {
		segmentPath := files.getSegmentPath(segment.segment)
		info, err := files.disk.FS().Stat(segmentPath)
		if err != nil {
			return err
		}
		if len(r.reusablePaths) < maxReusableFiles && info.Size() == r.spare.maxBytes {
			r.reusablePaths = append(r.reusablePaths, segmentPath+".obsolete")
			err = files.disk.FS().Rename(segmentPath, segmentPath+".obsolete")
		} else {
			err = files.disk.FS().Remove(segmentPath)
		}
		if err == nil {
			err = files.disk.SyncDirectory(files.directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readLog is logFiles.readFrames for a part that may be reclaimed during the read, which is no error.
func (s *Store) readLog(part frameLocation, visit func(*LogFrame, frameLocation)) error {
	s.logReadSlots <- struct{}{}
	err := s.logFiles.readFrames(part, visit)
	<-s.logReadSlots
	if err != nil {
		s.update(func() {
			if part.segment < s.logQueue.segments[0].segment {
				err = nil
			}
		})
	}
	return err
}

// startLoad reads evicted entries from index upwards in the background, then resumes replication.
func (g *group) startLoad(index uint64) {
	if g.isLoading {
		return
	}
	g.isLoading = true
	part := *g.log.getSlot(index).frame
	for next := g.log.getSlot(index + 1); next != nil && next.frame.segment == part.segment; next = g.log.getSlot(index + 1) {
		length := next.frame.offset + next.frame.length - part.offset
		if length > loadBytes {
			break
		}
		part.length, index = length, index+1
	}
	g.store.startWorker(func() error {
		var entries []*Entry
		err := g.store.readLog(part, func(frame *LogFrame, _ frameLocation) {
			for _, record := range frame.Records {
				if record.ShardId == g.id {
					for _, entry := range record.Entries {
						entries = append(entries, entry.CloneVT())
					}
				}
			}
		})
		g.store.update(func() {
			g.isLoading = false
			for _, entry := range entries {
				if slot := g.log.getSlot(entry.Index); slot != nil && slot.term == entry.Term {
					slot.entry = entry.convertToRaft()
					g.log.firstCachedIndex = min(g.log.firstCachedIndex, entry.Index)
				}
			}
			g.resumeReplication()
		})
		return err
	})
}
