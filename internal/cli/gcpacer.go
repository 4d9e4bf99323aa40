package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	garbageBudgetBytes = 96 << 20
	minGCPercent       = 15
	maxGCPercent       = 800
	gcPacingInterval   = 50 * time.Millisecond
)

// paceGarbageCollector lets a constant amount of garbage accumulate between collections. With Go's
// default, garbage may equal the live heap: a full cache would double the node's memory, and an
// empty one would cause constant collections.
func paceGarbageCollector(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; clock.Sleep(ctx, gcPacingInterval); {
		metrics.Read(sample)
		percent := int(100 * garbageBudgetBytes / max(sample[0].Value.Uint64(), 1))
		percent = min(max(percent, minGCPercent), maxGCPercent)
		// Setting the percentage stops the world, so small changes are skipped.
		if difference := percent - current; max(difference, -difference) > current/10 {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
