package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// minSplitKeyCount is the number of key accesses that counts as recent load.
const minSplitKeyCount = 32

// resizeShards splits or merges one of each set of leaders, whatever faults are active. It splits only
// shards that have recent load, at a key of that load.
func (s *simulation) resizeShards(ctx context.Context, random *rand.Rand, replicas <-chan []*journal.Replica) {
	for leaders := range replicas {
		operationContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		isMerge := random.IntN(2) == 0
		for _, replica := range shuffle(random, leaders) {
			var err error
			if load := replica.TakeLoad(); isMerge {
				err = replica.Merge(operationContext, journal.MaxMergeBytes)
			} else if load.KeyCount >= minSplitKeyCount && len(load.Keys) > 0 {
				err = replica.Split(operationContext, pick(random, load.Keys...), 100+random.Uint64N(1<<40))
			} else {
				continue
			}
			s.cluster.logger.Warn("FAULT resize", "shard", replica.ShardID(), "is_merge", isMerge, "error", err)
			if err == nil {
				break
			}
		}
		cancel()
	}
}

// scheduleResizing offers the current leaders to resizeShards throughout the fault phase, and returns
// the function that ends it.
func (s *simulation) scheduleResizing(ctx context.Context, seed uint64) (stop func()) {
	replicas, done := make(chan []*journal.Replica), make(chan struct{})
	go func() {
		defer close(done)
		s.resizeShards(ctx, rand.New(rand.NewPCG(seed, 1)), replicas)
	}()
	for start := 1500 * time.Millisecond; start < faultPhaseDuration; start += 700 * time.Millisecond {
		s.schedule(start, func() {
			var leaders []*journal.Replica
			s.cluster.visitReplicas(func(_ *machine, replica *journal.Replica) {
				if replica.LeaderTerm() != 0 && replica.ShardID() != topology.RootShardID {
					leaders = append(leaders, replica)
				}
			})
			select {
			case replicas <- leaders:
			default:
			}
		})
	}
	return func() {
		close(replicas)
		<-done
	}
}
