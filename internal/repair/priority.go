package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// saferShareDivisor gives the share of the task limit that stays with safer extents while an urgent one is copied.
const saferShareDivisor = 8

// copyPriority describes the running copies of one coordinator. Copies share links and disks equally, so an extent with
// fewer than minReachableCopies finishes first only if the copies of safer extents stop.
type copyPriority struct {
	// urgentCopyCount is the fewest intact copies of an urgent extent that is being copied, or math.MaxInt.
	urgentCopyCount int
	// safer has the running copies of extents with more, those to keep first.
	safer      []runningTask
	saferLimit int
}

// rankCopies does not count an extent as urgent if its last task failed: its retries would keep stopping the others.
func rankCopies(running map[extent.ID]runningTask, failures map[extent.ID]failure, taskLimit int) copyPriority {
	p := copyPriority{urgentCopyCount: math.MaxInt, saferLimit: max(taskLimit/saferShareDivisor, 1)}
	for id, task := range running {
		if _, hasFailed := failures[id]; task.isCopying && task.copyCount < minReachableCopies && !hasFailed {
			p.urgentCopyCount = min(p.urgentCopyCount, task.copyCount)
		}
	}
	for _, task := range running {
		if task.isCopying && task.copyCount > p.urgentCopyCount {
			p.safer = append(p.safer, task)
		}
	}
	slices.SortFunc(p.safer, func(a, b runningTask) int {
		return cmp.Or(cmp.Compare(a.copyCount, b.copyCount), cmp.Compare(b.restoredBytes, a.restoredBytes))
	})
	return p
}

// mayStart reports whether a task may start for an extent with copyCount intact copies.
func (p copyPriority) mayStart(copyCount int) bool {
	return copyCount <= p.urgentCopyCount || len(p.safer) < p.saferLimit
}

// listPreempted returns the tasks to cancel. A later scan queues their extents again, and their bytes stay on the disks.
func (p copyPriority) listPreempted() []runningTask {
	return p.safer[min(len(p.safer), p.saferLimit):]
}

func (c *coordinator) getTaskLimit() int {
	return min(tasksPerNode*len(c.config.View.Snapshot().Nodes), maxTasks)
}

// computeLongTaskLimit returns the limit of a node that leads ledShardCount shards of the extent table, which are of similar size.
func computeLongTaskLimit(snapshot *topology.Snapshot, ledShardCount int) int {
	span, shardCount := keys.GetExtentSpan(), 0
	for _, shard := range snapshot.Shards {
		if span.Contains(shard.StartKey) {
			shardCount++
		}
	}
	return longTasksPerNode * len(snapshot.Nodes) * ledShardCount / max(shardCount, ledShardCount)
}

// beginCopy records that the task of id copies an extent with copyCount intact copies. It may cancel that task.
func (c *coordinator) beginCopy(id extent.ID, copyCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if task, isRunning := c.running[id]; isRunning {
		task.isCopying, task.copyCount = true, copyCount
		c.running[id] = task
	}
	for _, task := range rankCopies(c.running, c.failures, c.getTaskLimit()).listPreempted() {
		task.cancel()
	}
}

func (c *coordinator) endCopy(id extent.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if task, isRunning := c.running[id]; isRunning {
		task.isCopying, task.restoredBytes = false, 0
		c.running[id] = task
	}
}
