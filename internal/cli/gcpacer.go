package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// A collection in the load generator delays requests, and would be reported as server latency.
	generatorGarbageBytes = 512 << 20
	// Each collection scans, and often shrinks, the stack of every connection's goroutine. So many
	// connections need rarer collections (journal/decisions/hot-key.md).
	garbageBytesPerGoroutine = 64 << 10
	maxCountedGoroutines     = 8192
	minGCPercent             = 15
	maxGCPercent             = 3200
	gcPacingInterval         = 50 * time.Millisecond
)

// paceGarbageCollector lets garbageBytes, plus an amount per goroutine, accumulate between collections.
// With Go's default, garbage may equal the live heap: a full cache would double the node's memory,
// and an empty one would cause constant collections. observeUsage receives the live heap and the stacks.
func paceGarbageCollector(ctx context.Context, garbageBytes uint64, observeUsage func(liveBytes uint64)) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for current := 0; clock.Sleep(ctx, gcPacingInterval); {
		metrics.Read(sample)
		observeUsage(sample[0].Value.Uint64() + sample[1].Value.Uint64())
		budgetBytes := garbageBytes + garbageBytesPerGoroutine*uint64(min(runtime.NumGoroutine(), maxCountedGoroutines))
		percent := int(100 * budgetBytes / max(sample[0].Value.Uint64(), 1))
		percent = min(max(percent, minGCPercent), maxGCPercent)
		// Setting the percentage stops the world, so small changes are skipped.
		if difference := percent - current; max(difference, -difference) > current/10 {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
