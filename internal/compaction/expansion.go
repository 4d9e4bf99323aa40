package compaction

import (
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
)

// remeasurementIntervals is the age, as a multiple of Config.Interval, at which measureLiveBytes distrusts an unchanged estimate.
const remeasurementIntervals = 60

// expansion is an evacuation that replaces fragments by replicas.
type expansion struct {
	liveBytes int64
	// listedAt is when the rows of its copies have their lengths, or zero while it runs.
	listedAt time.Time
}

// expansionTable counts the temporary replicas for one leader: first by the evacuations that it has started, and then by its rows.
// Every shard has a random part of all rows, so a new leader needs no state of the former one.
type expansionTable struct {
	mutex      sync.Mutex // Guards the fields below, and the expansions.
	expansions []*expansion
	// listedBytes is the length of the rows that had temporary replicas in the last complete pass.
	listedBytes int64
}

func (t *expansionTable) addExpansion(liveBytes int64) *expansion {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &expansion{liveBytes: liveBytes}
	t.expansions = append(t.expansions, added)
	return added
}

func (t *expansionTable) endExpansion(ended *expansion, listedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ended.listedAt = listedAt
}

// finishPass replaces the expansions that a complete pass since passStart has covered by the listedBytes of that pass.
func (t *expansionTable) finishPass(passStart time.Time, listedBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listedBytes = listedBytes
	t.expansions = slices.DeleteFunc(t.expansions, func(next *expansion) bool {
		return !next.listedAt.IsZero() && !next.listedAt.After(passStart)
	})
}

func (t *expansionTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.expansions) == 0
}

// sumBytes returns the bytes that count against an evacuation with effect. One that frees space must not wait for an encoding.
func (t *expansionTable) sumBytes(effect spaceEffect) int64 {
	if effect == effectFrees {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byteCount := t.listedBytes
	for _, next := range t.expansions {
		byteCount += next.liveBytes
	}
	return byteCount
}

// hasTemporaryReplicas reports whether row is the result of a rewrite, and awaits its encoding or the drop of its replicas.
// Retained files do not count, because they are deleted before a disk becomes full.
func (s *Service) hasTemporaryReplicas(row *extent.Row) bool {
	return row.IsExpanded && len(row.Disks) > 0 && (row.IsEncoded() || s.isCold(row)) && !s.isRetained(row)
}

// classifyEncodedExtent sets the effect of next, which is encoded and qualifies by its dead share. It returns false if the
// evacuation would take more space than it frees, and no encoding could follow.
func (s *Service) classifyEncodedExtent(next *candidate) bool {
	// Fragments on an unreachable disk free nothing that clients could use.
	fragmentCount := len(extent.FilterFragments(next.row.Encoding.Fragments, s.extents.IsReachable))
	maxLiveBytes := int64(fragmentCount) * int64(next.row.Encoding.Set.GetFileLength()) / int64(extent.Replicated.CopyCount)
	switch {
	case next.liveBytes <= maxLiveBytes/2: // The margin covers the error of the estimate.
		return true
	case s.mayExpand():
		next.effect = effectExpands
		return true
	case next.liveBytes > maxLiveBytes:
		return false
	}
	next.liveBytes = s.measureLiveBytes(next.row)
	return next.liveBytes <= maxLiveBytes
}

// measureLiveBytes returns an upper bound on the live bytes of row.
func (s *Service) measureLiveBytes(row *extent.Row) int64 {
	id, known := extent.ID(row.Id), garbageEntry{}
	s.garbage.updateEntry(id, func(entry *garbageEntry) { known = *entry })
	isCurrent := known.isMeasured && known.estimate == known.estimateAtMeasurement &&
		time.Since(known.measuredAt) < remeasurementIntervals*s.config.Interval
	if !isCurrent {
		deadShare, _, err := s.measureDeadShare(id)
		s.logFailure("cannot measure the garbage of an extent", err, "extent", id)
		if err == nil {
			s.garbage.recordMeasurement(id, known.estimate, deadShare)
			known.measuredShare = deadShare
		}
	}
	return int64((1 - known.measuredShare) * float64(row.Length))
}
