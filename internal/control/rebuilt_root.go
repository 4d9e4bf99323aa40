package control

import (
	"bytes"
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
		queryMembers(ctx, c.config, members, false)
	}
}

// recordRootRebuild changes clusterMap so that it supersedes every lost map and reuses nothing of them.
func recordRootRebuild(clusterMap *topology.Map, root *topology.Shard) {
	supersedeLostMaps(clusterMap, clusterMap.Version, clusterMap.Epoch)
	updateDirectory(clusterMap, root)
}

// supersedeLostMaps changes clusterMap so that it replaces the maps of a history that the root shard has lost, of
// which one has lostVersion and at least lostEpoch, and reuses none of their IDs and epochs.
func supersedeLostMaps(clusterMap *topology.Map, lostVersion uint64, lostEpoch uint32) {
	clusterMap.Version = max(clusterMap.Version, lostVersion) + rebuildVersionStep
	clusterMap.LastNodeId += rebuildNodeIDStep
	clusterMap.LastDiskId += rebuildDiskIDStep
	skipEpochs(clusterMap, lostEpoch)
}

// skipEpochs advances clusterMap far past both its own epoch and lostEpoch.
func skipEpochs(clusterMap *topology.Map, lostEpoch uint32) {
	clusterMap.Epoch, clusterMap.EpochAgeNanoseconds = max(clusterMap.Epoch, lostEpoch)+rebuildEpochStep, 0
}

// keepLostRanges copies the splits and merges of lost to restored, if lost is too many versions ahead for its nonces to
// show whether it descends from restored. As with a known descendant, 'tyto recover' then finds those that no replica has.
func keepLostRanges(restored, lost *topology.Map) {
	if lost.Version < restored.Version+uint64(len(lost.VersionNonces)) {
		return
	}
	restored.LastShardId = max(restored.LastShardId, lost.LastShardId)
	for _, shard := range lost.Shards {
		start, end := findOverlap(restored.Shards, shard)
		if start == end || restored.Shards[start].Id != shard.Id || !bytes.Equal(restored.Shards[start].EndKey, shard.EndKey) {
			updateDirectory(restored, shard)
		}
	}
}

// hasForeignMap reports whether the sender of heartbeat, which may be nil, has a map that clusterMap neither includes
// nor can replace.
func hasForeignMap(heartbeat *HeartbeatRequest, clusterMap *topology.Map) bool {
	return heartbeat.GetMapVersion() >= clusterMap.Version && !clusterMap.IncludesVersion(heartbeat.GetMapVersion(), heartbeat.GetMapNonce())
}
