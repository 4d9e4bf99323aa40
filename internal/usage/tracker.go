package usage

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/writelog"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	stepInterval = 250 * time.Millisecond
	// rowsPerStep limits the scans of all new leaders on a node to 200,000 rows a second.
	rowsPerStep = 50_000
	// stepsPerPublication keeps the copying of counts off most steps.
	stepsPerPublication = 2
)

// ShardSource is implemented by the metadata server.
type ShardSource interface {
	VisitLedShards(store *journal.Store, visit func(replica *journal.Replica, span keys.Span, log *writelog.Log))
}

// trackedShard is a shard in one term of leadership.
type trackedShard struct {
	*shardCounter
	replica    *journal.Replica
	descriptor *topology.Shard
	term       uint64
	log        *writelog.Log
	mark       writelog.Mark
}

// publication is the complete counts of one step. It is immutable.
type publication struct {
	shards []*ShardReport
	time   time.Time
}

// tracker counts the shards that one store leads.
type tracker struct {
	store     *journal.Store
	source    ShardSource
	shards    []*trackedShard
	pinned    *journal.PinnedState
	published atomic.Pointer[publication]
}

func (t *tracker) run(ctx context.Context) {
	defer func() {
		t.pinned.Close()
		for _, shard := range t.shards {
			shard.log.Stop()
		}
	}()
	for step := 1; clock.Sleep(ctx, stepInterval); step++ {
		start := time.Now()
		if t.countShards() != nil {
			return // The store is closing.
		}
		if step%stepsPerPublication == 0 {
			t.publishCounts(start)
		}
	}
}

// refreshShards keeps the counters of the shards that have the same log and term.
func (t *tracker) refreshShards() {
	previous := make(map[*writelog.Log]*trackedShard, len(t.shards))
	for _, shard := range t.shards {
		previous[shard.log] = shard
	}
	t.shards = nil
	t.source.VisitLedShards(t.store, func(replica *journal.Replica, span keys.Span, log *writelog.Log) {
		shard, term := previous[log], replica.LeaderTerm()
		if shard == nil || shard.term != term {
			log.Stop()
			shard = &trackedShard{shardCounter: newShardCounter(span), replica: replica, term: term, log: log}
			shard.descriptor = &topology.Shard{Id: replica.ShardID(), StartKey: span.Start, EndKey: span.End}
		}
		delete(previous, log)
		t.shards = append(t.shards, shard)
	})
	for log := range maps.Keys(previous) {
		log.Stop()
	}
}

func (t *tracker) countShards() (err error) {
	t.refreshShards()
	previous := t.pinned
	defer previous.Close()
	if t.pinned = nil; len(t.shards) == 0 {
		return nil
	}
	for _, shard := range t.shards {
		shard.mark = shard.log.Mark()
	}
	if t.pinned, err = t.store.PinState(); err != nil {
		return err
	}
	rowBudget := rowsPerStep
	for _, shard := range t.shards {
		// An unreadable file fails the store.
		if t.countShard(shard, previous, &rowBudget) != nil {
			shard.shardCounter = newShardCounter(shard.span)
			shard.log.Stop()
		}
	}
	return nil
}

func (t *tracker) countShard(shard *trackedShard, previous *journal.PinnedState, rowBudget *int) error {
	writes, isComplete := shard.log.Take(shard.mark)
	if !isComplete {
		shard.shardCounter, writes = newShardCounter(shard.span), nil
	}
	if len(writes) == 0 && shard.isComplete() {
		return nil
	}
	return t.pinned.Read(shard.descriptor, func(current journal.Reader) error {
		if len(writes) > 0 {
			err := previous.Read(shard.descriptor, func(previous journal.Reader) error { return shard.applyWrites(previous, current, writes) })
			if err != nil {
				return err
			}
		}
		if *rowBudget == 0 {
			return nil
		}
		rowCount, err := shard.advanceScan(current, *rowBudget)
		*rowBudget -= rowCount
		return err
	})
}

// publishCounts omits a shard that was split, merged or deposed during the step, because its log may lack writes.
func (t *tracker) publishCounts(pinTime time.Time) {
	next := &publication{time: pinTime}
	t.refreshShards()
	for _, shard := range t.shards {
		if !shard.isComplete() {
			continue
		}
		report := &ShardReport{StartKey: shard.span.Start, EndKey: shard.span.End, Generation: shard.replica.Shard().Generation, Term: shard.term, Buckets: shard.buckets}
		next.shards = append(next.shards, report.CloneVT())
	}
	t.published.Store(next)
}

// listReports returns the last publication. t may be nil.
func (t *tracker) listReports() (reports []*ShardReport) {
	if t == nil {
		return nil
	}
	if last := t.published.Load(); last != nil {
		for _, shard := range last.shards {
			reports = append(reports, &ShardReport{
				StartKey: shard.StartKey, EndKey: shard.EndKey, Generation: shard.Generation, Term: shard.Term, Buckets: shard.Buckets,
				AgeMilliseconds: time.Since(last.time).Milliseconds(), HasMasterKeyCounts: true,
			})
		}
	}
	return reports
}
