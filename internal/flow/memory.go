package flow

import (
	"math"
	"sync/atomic"
)

const (
	// DefaultCacheBytes is the default size of a node's caches together.
	DefaultCacheBytes = 1 << 30
	// MinCacheBytes and MinMemoryLimit are the lowest settings.
	MinCacheBytes  = 8 << 20
	MinMemoryLimit = 256 << 20
	// NoMemoryLimit leaves every share at its full size.
	NoMemoryLimit = math.MaxInt64

	// baseBytes, or half of a lower limit, is left for the journal, the connections and the runtime.
	baseBytes = 448 << 20
	// minBufferScale leaves room for three segments of a large upload.
	minBufferScale   = 0.25
	minGarbageBytes  = 96 << 20
	slowReadsDivisor = 16
	// Memory is exhausted from exhaustedShare of the limit, and until the use falls to recoveredShare. The rest is for garbage.
	exhaustedShare = 0.9
	recoveredShare = 0.85
)

// MemoryBudget holds the most bytes that each part of a node may use.
type MemoryBudget struct {
	Limit int64

	ByteCache, RecordCache, JournalCache int64
	// Garbage accumulates between collections. A collection costs time in proportion to the caches, so it grows with them.
	Garbage int64

	Shares [shareCount]int64
}

// GetCacheBytes returns the size of the caches together.
func (b MemoryBudget) GetCacheBytes() int64 { return b.ByteCache + b.RecordCache + b.JournalCache }

// getBufferBytes returns the bytes that are set aside for the shares.
func (b MemoryBudget) getBufferBytes() (total int64) {
	for _, byteCount := range b.Shares {
		total += byteCount
	}
	return total - b.Shares[ShareSlowReads]
}

func scaleMemoryBudget(limit, cacheBytes int64, scale float64) MemoryBudget {
	cacheBytes = max(int64(float64(cacheBytes)*scale), min(cacheBytes, MinCacheBytes))
	budget := MemoryBudget{
		Limit:     limit,
		ByteCache: cacheBytes - 2*(cacheBytes/8), RecordCache: cacheBytes / 8, JournalCache: cacheBytes / 8,
		Garbage: max(cacheBytes/4, minGarbageBytes),
	}
	for share, row := range shareTable {
		budget.Shares[share] = row.fullMebibytes * int64(max(scale, minBufferScale)*(1<<20))
	}
	budget.Shares[ShareSlowReads] = limit / slowReadsDivisor
	if XPWindow > 0 {
		budget.Shares[ShareLargeWrites] = int64(XPWindow * XPSegmentSize)
	}
	return budget
}

// Memory is the budget of one node, and whether its use as a whole has reached the limit. That covers what has no share:
// the queues of each peer, and the state of each request. It is safe for concurrent use. A nil Memory has the default
// cache and no limit.
type Memory struct {
	budget      MemoryBudget
	isExhausted atomic.Bool
}

// NewMemory divides limit. If cacheBytes and the buffers do not fit, both shrink in proportion.
func NewMemory(limit, cacheBytes int64) *Memory {
	full := scaleMemoryBudget(limit, cacheBytes, 1)
	available := exhaustedShare*float64(limit) - float64(min(baseBytes, limit/2))
	bufferBytes := float64(full.getBufferBytes())
	scale := min(available/(float64(cacheBytes)+bufferBytes), 1)
	if scale < minBufferScale {
		// The buffers shrink no further, so the caches leave them up to half of what is available.
		scale = min(scale, max(available-minBufferScale*bufferBytes, available/2)/float64(cacheBytes))
	}
	return &Memory{budget: scaleMemoryBudget(limit, cacheBytes, scale)}
}

var defaultMemory = NewMemory(NoMemoryLimit, DefaultCacheBytes)

// GetBudget returns the shares, which never change.
func (m *Memory) GetBudget() *MemoryBudget {
	if m == nil {
		m = defaultMemory
	}
	return &m.budget
}

// ObserveUsage takes the bytes of the process that a collection cannot free.
func (m *Memory) ObserveUsage(liveBytes uint64) {
	share := exhaustedShare
	if m.isExhausted.Load() {
		share = recoveredShare
	}
	m.isExhausted.Store(float64(liveBytes) >= share*float64(m.budget.Limit))
}

// IsExhausted reports whether the node should refuse new work, apart from consensus and the little that keeps it progressing.
func (m *Memory) IsExhausted() bool { return m != nil && m.isExhausted.Load() }
