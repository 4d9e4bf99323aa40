package control

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// A rebuild of the root shard can lose maps that only unreachable nodes still have. The first map after
// it skips far more versions, IDs and epochs than such a node can be ahead of all the reachable ones.
const (
	rebuildVersionStep = 1 << 32
	rebuildNodeIDStep  = 1 << 10
	rebuildDiskIDStep  = 1 << 14
	rebuildEpochStep   = 64
)

// isRootRebuiltSince reports whether root, which may be nil, results from a rebuild that clusterMap predates.
func isRootRebuiltSince(clusterMap *topology.Map, root *topology.Shard) bool {
	return journal.IsRebuiltSince(clusterMap.Shards[0], root)
}

// fetchNewestMap installs the newest map of any reachable node in the view.
func (c *Controller) fetchNewestMap(ctx context.Context) {
	// A newer map can list further nodes.
	for previous := (*topology.Snapshot)(nil); previous != c.config.View.Snapshot(); {
		previous = c.config.View.Snapshot()
		var members []string
		for _, node := range previous.Nodes {
			members = append(members, c.config.View.GetAddress(node.Id))
		}
		queryMembers(ctx, c.config, members)
	}
}

// recordRootRebuild changes clusterMap so that it supersedes every lost map and reuses nothing of them.
func recordRootRebuild(clusterMap *topology.Map, root *topology.Shard) {
	clusterMap.Version += rebuildVersionStep
	clusterMap.LastNodeId += rebuildNodeIDStep
	clusterMap.LastDiskId += rebuildDiskIDStep
	clusterMap.Epoch += rebuildEpochStep
	updateDirectory(clusterMap, root)
}
