package control

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// seedCheckTimeout is how long an unreachable seed delays a join.
const seedCheckTimeout = time.Second

// checkSeeds returns, for each seed, nil or the reason why the node must not announce itself there. A node
// of another cluster may have taken a seed's address. So if the seeds name different clusters, the node joins
// only the cluster of their majority.
func (j *Joiner) checkSeeds(ctx context.Context) []error {
	ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
	defer cancel()
	clusterIDs, errs := make([]string, len(j.seeds)), make([]error, len(j.seeds))
	var calls sync.WaitGroup
	for index, seed := range j.seeds {
		calls.Go(func() { clusterIDs[index], errs[index] = j.transport.GetClusterID(ctx, seed) })
	}
	calls.Wait()
	seedCounts := map[string]int{}
	for _, clusterID := range clusterIDs {
		seedCounts[clusterID]++
	}
	if delete(seedCounts, ""); len(seedCounts) <= 1 || failpoint.IsEnabled("join-through-any-seed") {
		return errs
	}
	for index, clusterID := range clusterIDs {
		if errs[index] == nil && seedCounts[clusterID] <= len(j.seeds)/2 {
			errs[index] = fmt.Errorf("the seeds %q belong to different clusters: %q", j.seeds, clusterIDs)
		}
	}
	return errs
}
