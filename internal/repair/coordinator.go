package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Scans take at most a fraction 1/scanIdleFactor of the time, however large the table is, unless repair waits for one.
	scanInterval   = time.Second
	scanIdleFactor = 10
	// maxSummaryWait bounds the wait for a fresh scan. After it, the previous one is reported.
	maxSummaryWait = 2 * time.Second

	// A stream moves one small window at a time, so a node needs several to fill its link.
	tasksPerNode = 3
	maxTasks     = 512
	// longTasksPerNode bounds the tasks of all leaders for extents of at least minLongTaskBytes. Those wait for the throttles,
	// so more of them only lengthen the queues there, and fix their destinations before the slow nodes are known.
	longTasksPerNode = 6
	minLongTaskBytes = 4 << 20
	// There is a leader for about every eight nodes, and all of them send moves to the same new nodes.
	movesPerNode = 2
	maxMoves     = 16

	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

// coordinator repairs the extents of the shards that the node leads.
type coordinator struct {
	*Service
	planner  atomic.Pointer[planner]
	progress rateMeter
	search   fragmentSearch
	// scanSignal asks for a scan, and taskSignal reports the end of a task. emptyQueueSignal reports that queue has run out.
	scanSignal, taskSignal, emptyQueueSignal chan struct{}
	// lengthChecks belongs to the goroutine that scans.
	lengthChecks map[topology.ShardID]map[topology.DiskID]lengthCheck
	// probeWritersUntil belongs to it too. Until then, a scrub may read the summaries, so scans ask the writers of
	// open extents whether they run: a crashed writer counts as alive until it misses heartbeats.
	probeWritersUntil time.Time

	mutex sync.Mutex // Guards the fields below.
	// queue has the most urgent extents of the last scan that have not been started.
	queue []candidate
	// isQueueTruncated means that the last scan found more extents than queue can hold.
	isQueueTruncated bool
	// longTaskLimit is the share of the led shards in longTasksPerNode.
	longTaskLimit int
	// moves has those of the last scan that have not been started. It is empty during a scan, which
	// would miss a move that starts after it has read the row.
	moves   []move
	running map[extent.ID]runningTask
	// failures has the extents of the last scan whose last task failed.
	failures map[extent.ID]failure
	// failingDestinations has the time until which each disk gets no copy that another disk can take.
	failingDestinations map[topology.DiskID]time.Time
	// transfers counts the running copies that each node takes part in.
	transfers map[topology.NodeID]int
	summaries map[topology.ShardID]*Summary
	// scannedSnapshot is the map of summaries. It is nil before the first of them.
	scannedSnapshot *topology.Snapshot
	// unrecoverable is that of the last scan.
	unrecoverable map[topology.ShardID][]uint64
	// rowsAwaitingReferences has the rows of the last scan that need a reference scan.
	rowsAwaitingReferences []*extent.Row
	// nextScan is closed when a scan that has not started yet has ended.
	nextScan         chan struct{}
	mustCheckLengths bool
}

type runningTask struct {
	shard  topology.ShardID
	cancel context.CancelFunc
	// isLong is that of the task's candidate.
	isLong bool
	// moveNode is the destination if the task is a move, and otherwise 0.
	moveNode topology.NodeID
	// restoredBytes is the progress on the replica that the task is restoring.
	restoredBytes uint64
	// isCopying is set during that restore. The extent had copyCount intact copies before it.
	isCopying bool
	copyCount int
}

type failure struct {
	retryAt         time.Time
	delay           time.Duration
	isUnrecoverable bool
}

func newCoordinator(service *Service) *coordinator {
	return &coordinator{
		Service: service, scanSignal: make(chan struct{}, 1), taskSignal: make(chan struct{}, 1), nextScan: make(chan struct{}),
		running: make(map[extent.ID]runningTask), failures: make(map[extent.ID]failure), transfers: make(map[topology.NodeID]int),
		failingDestinations: make(map[topology.DiskID]time.Time), emptyQueueSignal: make(chan struct{}, 1),
	}
}

func (c *coordinator) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.scanContinuously(ctx) })
	tasks.Go(func() { c.scanReferencesContinuously(ctx) })
	tasks.Go(func() { c.searchFragmentsContinuously(ctx) })
	for {
		select {
		case <-c.taskSignal:
			c.startTasks(ctx, &tasks)
		case <-ctx.Done():
			return
		}
	}
}

func (c *coordinator) scanContinuously(ctx context.Context) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		done, mustCheckLengths := c.nextScan, c.mustCheckLengths
		c.nextScan, c.mustCheckLengths, c.moves = make(chan struct{}), false, nil
		c.mutex.Unlock()
		if mustCheckLengths {
			c.lengthChecks, c.probeWritersUntil = nil, time.Now().Add(writerProbeDuration)
		}
		result := c.scanShards(ctx)
		c.installScan(result)
		close(done)

		idleTime := scanIdleFactor * result.getCost()
		timer := time.NewTimer(max(scanInterval, idleTime))
		signal := c.scanSignal
		if idleTime > scanInterval {
			signal = c.emptyQueueSignal
		}
		select {
		case <-timer.C:
		case <-signal:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

func (c *coordinator) installScan(result *scan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue, c.moves, c.summaries = result.candidates, result.moves, result.summaries
	c.isQueueTruncated = len(c.queue) == maxQueueLength
	if result.plan != nil {
		c.scannedSnapshot, c.longTaskLimit = result.plan.snapshot, computeLongTaskLimit(result.plan.snapshot, len(result.shards))
	}
	c.rowsAwaitingReferences, c.unrecoverable = result.rowsAwaitingReferences, result.unrecoverable
	maps.DeleteFunc(c.failures, func(id extent.ID, _ failure) bool { return !result.retried[id] })
	for _, task := range c.running {
		if !slices.ContainsFunc(result.shards, func(shard *topology.Shard) bool { return shard.Id == task.shard }) {
			task.cancel()
		}
	}
	if len(c.running)+len(c.queue)+len(c.moves) == 0 {
		c.progress.reset()
	}
	flow.Notify(c.taskSignal)
}

func (c *coordinator) startTasks(ctx context.Context, tasks *sync.WaitGroup) {
	limit := c.getTaskLimit()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	moveCounts, moveCount, longCount := make(map[topology.NodeID]int), 0, 0
	for _, task := range c.running {
		if task.isLong {
			longCount++
		}
		if task.moveNode != 0 {
			moveCounts[task.moveNode]++
			moveCount++
		}
	}
	priority := rankCopies(c.running, c.failures, limit)
	for ; len(c.queue) > 0; c.queue = c.queue[1:] {
		next := c.queue[0]
		if !priority.mayStart(next.copyCount) {
			return
		}
		// Urgent extents have slots of their own, so they do not wait for long copies of safer ones.
		limitFactor := 1
		if next.copyCount < minReachableCopies {
			limitFactor = 2
		}
		if len(c.running)-moveCount >= limitFactor*limit || next.isLong && longCount >= limitFactor*c.longTaskLimit {
			return
		}
		task := runningTask{shard: next.shard, isLong: next.isLong}
		if !c.startTaskLocked(ctx, tasks, next.id, task, func(ctx context.Context) error { return c.repairExtent(ctx, next.id) }) {
			continue
		}
		if task.isLong {
			longCount++
		}
		if next.copyCount > priority.urgentCopyCount {
			priority.safer = append(priority.safer, task)
		}
	}
	if c.isQueueTruncated {
		c.isQueueTruncated = false
		flow.Notify(c.emptyQueueSignal)
	}
	// No move starts while a repair runs.
	for index := 0; index < len(c.moves) && len(c.running) == moveCount && moveCount < maxMoves; index++ {
		next := c.moves[index]
		_, node := c.planner.Load().snapshot.FindDisk(next.destination)
		if moveCounts[node.Id] >= movesPerNode {
			continue
		}
		task := runningTask{shard: next.shard, moveNode: node.Id}
		if c.startTaskLocked(ctx, tasks, extent.ID(next.row.Id), task, func(ctx context.Context) error { return c.moveReplica(ctx, next) }) {
			moveCounts[node.Id]++
			moveCount++
		}
		c.moves = slices.Delete(c.moves, index, index+1)
		index--
	}
}

// startTaskLocked returns false if the extent already has a task.
func (c *coordinator) startTaskLocked(ctx context.Context, tasks *sync.WaitGroup, id extent.ID, task runningTask, run func(context.Context) error) bool {
	if _, isRunning := c.running[id]; isRunning {
		return false
	}
	ctx, task.cancel = context.WithCancel(ctx)
	c.running[id] = task
	tasks.Go(func() {
		defer task.cancel()
		c.finishTask(id, run(ctx))
	})
	return true
}

func (c *coordinator) finishTask(id extent.ID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer flow.Notify(c.taskSignal)
	delete(c.running, id)
	if err == nil || errors.Is(err, context.Canceled) {
		delete(c.failures, id)
		return
	}
	previous := c.failures[id]
	delay := flow.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.GetNextDelay(previous.delay)
	current := failure{retryAt: time.Now().Add(delay), delay: delay, isUnrecoverable: extent.HasStatus(err, extent.Status_STATUS_CORRUPT)}
	c.failures[id] = current
	if current.isUnrecoverable && !previous.isUnrecoverable {
		c.config.Logger.Error("every replica of an extent has lost the same block", "extent", id)
	} else if delay == maxRetryDelay && previous.delay < delay {
		c.config.Logger.Warn("the repair of an extent keeps failing", "extent", id, "error", err)
	}
}

func (c *coordinator) serveSummary(ctx context.Context, _ rpc.Peer, request *SummaryRequest) (*SummaryResponse, error) {
	if request.AcceptsLastScan {
		return (&SummaryResponse{Shards: c.GetLedSummaries()}).CloneVT(), nil
	}
	c.mutex.Lock()
	done := c.nextScan
	c.mustCheckLengths = c.mustCheckLengths || request.CheckLengths
	c.mutex.Unlock()
	flow.Notify(c.scanSignal)
	var timeout <-chan time.Time
	if !request.CheckLengths {
		timeout = time.After(maxSummaryWait)
	}
	select {
	case <-done:
	case <-timeout:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mutex.Lock()
	response, scanned := (&SummaryResponse{Shards: c.summaries}).CloneVT(), c.scannedSnapshot
	c.mutex.Unlock()
	current := c.config.View.Snapshot()
	isScanCurrent := scanned != nil && isEquivalentForScans(scanned.Map, current.Map)
	for _, summary := range response.Shards {
		if isScanCurrent {
			summary.MapVersion = current.Version
		}
		summary.BytesPerSecond = c.progress.getRate() / float64(len(response.Shards))
	}
	return response, nil
}
