package compaction

import (
	"cmp"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// searchIntervals is the duration of the search that one request causes, as a multiple of Config.Interval.
const searchIntervals = 3

var searchMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](0x0602, rpc.ClassMetadata)

func (s *Service) hasUnreadableBytes(row *extent.Row) bool {
	return row.LacksReferencedBytes() || row.Length > 0 && !s.hasIntactCopy(row)
}

// examineGrowableExtent queues a row that mayGrow for measurement, and returns nil unless one has found a lost move.
// It waits for a reference scan, which has fenced the extent in every shard, so that the evacuation fails no write.
func (s *Service) examineGrowableExtent(shard topology.ShardID, row *extent.Row) *candidate {
	if !row.HasFinalLength() || row.ReferenceEnd == nil || row.Length == 0 {
		return nil
	}
	id := extent.ID(row.Id)
	s.garbage.recordEstimate(id, 0)
	s.garbage.updateEntry(id, func(entry *garbageEntry) { entry.isMeasured = entry.isMeasured && entry.measuredLength == row.Length })
	if !s.garbage.hasLostMove(id) {
		return nil
	}
	return &candidate{shard: shard, row: row, liveBytes: int64(row.Length), skipsDeletion: true}
}

// requestSearch has every leader measure its extents while this node has one with unreadable bytes. After a restore,
// those can be the copies of a move whose source still exists. Neither a record nor a sample identifies that source.
func (s *Service) requestSearch() {
	if !s.hasUnreadableExtent.Load() {
		return
	}
	for _, node := range s.config.View.Snapshot().Nodes {
		if len(node.Disks) > 0 {
			// A node that misses this gets the next request.
			_ = searchMethod.Send(s.config.Transport, node.Address, &rpc.Empty{})
		}
	}
}

func (s *Service) serveSearch(_ rpc.Peer, _ *rpc.Empty, reply func(*rpc.Empty, error)) {
	s.garbage.mutex.Lock()
	s.garbage.searchDeadline = time.Now().Add(searchIntervals * s.config.Interval)
	s.garbage.mutex.Unlock()
	reply(&rpc.Empty{}, nil)
}

// chooseUnmeasuredExtent returns the ID 0 if there is none or no search is requested. Among the extents that have
// waited longest it prefers the highest estimate, because a sample counts a moved frame as dead.
func (g *garbageTable) chooseUnmeasuredExtent() (id extent.ID, entry garbageEntry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Now().After(g.searchDeadline) {
		return 0, entry
	}
	for nextID, next := range g.entries {
		if !next.isMeasured && time.Since(next.measuredAt) >= next.retryDelay &&
			(id == 0 || cmp.Or(next.queuedAt.Compare(entry.queuedAt), cmp.Compare(entry.estimate, next.estimate)) < 0) {
			id, entry = nextID, next
		}
	}
	return id, entry
}

func (g *garbageTable) hasLostMove(id extent.ID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.entries[id].hasLostMove
}
