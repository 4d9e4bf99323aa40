package compaction

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// requestCapacity is the weight that the requests of a requestLimiter share. It is far above the square of any limit.
const requestCapacity = 1 << 40

// requestLimiter bounds concurrent requests by a limit that follows the size of the cluster.
type requestLimiter struct {
	minLimit int
	weights  *semaphore.Weighted
}

func newRequestLimiter(minLimit int) *requestLimiter {
	return &requestLimiter{minLimit: minLimit, weights: semaphore.NewWeighted(requestCapacity)}
}

// acquireSlot takes one of max(limit, minLimit) equal parts of the capacity.
func (l *requestLimiter) acquireSlot(ctx context.Context, limit int) (release func(), err error) {
	weight := requestCapacity / int64(max(limit, l.minLimit))
	if err := l.weights.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { l.weights.Release(weight) }, nil
}

func countExtentShards(snapshot *topology.Snapshot) (shardCount int) {
	for _, shard := range snapshot.Shards {
		if !keys.GetExtentSpan().Intersect(routing.GetSpan(shard)).IsEmpty() {
			shardCount++
		}
	}
	return shardCount
}

// countWorkersPerShard returns the requests with which the leaders of the extent table together occupy every node with disks.
func (s *Service) countWorkersPerShard() int {
	snapshot, workerCount := s.config.View.Snapshot(), 0
	for _, node := range snapshot.Nodes {
		if len(node.Disks) > 0 {
			workerCount++
		}
	}
	return workerCount / max(countExtentShards(snapshot), 1)
}

// workerLoads counts the unfinished requests of this node by the address of their worker.
type workerLoads struct {
	mutex         sync.Mutex
	requestCounts map[string]int
}

// beginRequest returns a random one of the addresses with the fewest requests. endRequest must follow.
func (w *workerLoads) beginRequest(addresses []string) string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	address := slices.MinFunc(addresses, func(left, right string) int { return w.requestCounts[left] - w.requestCounts[right] })
	w.requestCounts[address]++
	return address
}

func (w *workerLoads) endRequest(address string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requestCounts[address]--
	if w.requestCounts[address] == 0 {
		delete(w.requestCounts, address)
	}
}

// beginRequest returns the address of the worker for row, for which the caller calls workerLoads.endRequest. It prefers a node
// with a replica, which then reads the extent without the network.
func (s *Service) beginRequest(row *extent.Row) string {
	var addresses []string
	disks := s.listIntactDisks(row)
	if preferred := slices.DeleteFunc(slices.Clone(disks), s.extents.LacksCPU); len(preferred) > 0 {
		disks = preferred
	}
	for _, disk := range disks {
		addresses = append(addresses, s.extents.FindAddress(disk))
	}
	if len(addresses) == 0 {
		addresses = append(addresses, s.config.Transport.Address())
	}
	return s.workerLoads.beginRequest(addresses)
}
