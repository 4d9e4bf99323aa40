package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
)

// mapChanges are the updates of the map that follow from heartbeats. They are written in one batch.
type mapChanges struct {
	registrations []*Registration
	shards        []*topology.Shard
	// diskSpace holds the disks whose sizes in the map have become inaccurate.
	diskSpace map[topology.DiskID]*DiskReport
	// epoch and oldestActiveEpoch are 0 if they do not change.
	epoch             uint32
	oldestActiveEpoch uint32
	// fenceWatermark is 0, or the highest that a node has reported above the epoch of the view.
	fenceWatermark uint32
	// epochAge is 0, or the age to store for agedEpoch.
	epochAge  time.Duration
	agedEpoch uint32
	// foreignHeartbeat is nil unless a node has reported a map that may be of a lost history.
	foreignHeartbeat *HeartbeatRequest
	// supersededVersions has the LastVersion of each earlier membership that can no longer renew a KeyLease.
	supersededVersions []uint64
	hold               holdChanges
	revocations        revocationChanges
}

func (c mapChanges) isEmpty() bool {
	return len(c.registrations) == 0 && len(c.shards) == 0 && len(c.diskSpace) == 0 && c.epoch == 0 && c.oldestActiveEpoch == 0 &&
		c.fenceWatermark == 0 && c.epochAge == 0 && c.foreignHeartbeat == nil && len(c.supersededVersions) == 0 && c.hold.isEmpty() && c.revocations.isEmpty()
}

func (c mapChanges) apply(clusterMap *topology.Map) error {
	// clusterMap was read after the heartbeat, so it includes every map that the root shard has not lost.
	if hasForeignMap(c.foreignHeartbeat, clusterMap) {
		supersedeLostMaps(clusterMap, c.foreignHeartbeat.MapVersion, c.foreignHeartbeat.OldestEpoch)
	}
	// Only a lost map can have raised a watermark above the stored epoch, and that shard refuses every new extent.
	if c.fenceWatermark > clusterMap.Epoch {
		skipEpochs(clusterMap, c.fenceWatermark)
	}
	clusterMap.EarlierMemberships = slices.DeleteFunc(clusterMap.EarlierMemberships, func(membership *topology.Membership) bool {
		return slices.Contains(c.supersededVersions, membership.LastVersion)
	})
	c.hold.apply(clusterMap)
	c.revocations.apply(clusterMap)
	for _, registration := range c.registrations {
		// The node may have been removed since its heartbeat was checked.
		if checkRegistration(clusterMap, registration) == nil {
			applyRegistration(clusterMap, registration)
		}
	}
	for _, shard := range c.shards {
		updateDirectory(clusterMap, shard)
	}
	for _, node := range clusterMap.Nodes {
		for _, disk := range node.Disks {
			disk.TotalBytes = cmp.Or(c.diskSpace[disk.Id].GetTotalBytes(), disk.TotalBytes)
			disk.AvailableBytes = cmp.Or(c.diskSpace[disk.Id].getMappedAvailableBytes(), disk.AvailableBytes)
		}
	}
	if c.epoch > clusterMap.Epoch {
		clusterMap.Epoch, clusterMap.EpochAgeNanoseconds = c.epoch, 0
	} else if c.agedEpoch == clusterMap.Epoch {
		clusterMap.EpochAgeNanoseconds = max(clusterMap.EpochAgeNanoseconds, int64(c.epochAge))
	}
	clusterMap.OldestActiveEpoch = max(clusterMap.OldestActiveEpoch, c.oldestActiveEpoch)
	return nil
}

// isCountOutdated reports whether another change has followed the sender's read of expectedCount, which may be nil.
func isCountOutdated(expectedCount *uint64, count uint64) bool {
	return expectedCount != nil && *expectedCount != count
}

// getNextChangeCount returns the value that count has after one more change.
func getNextChangeCount(clusterMap *topology.Map, count uint64) uint64 {
	if !clusterMap.Supports(topology.FeatureChangeCounts) {
		return count
	}
	return count + 1
}

// applyChange makes an operator's change. A request arrives again after a timeout or a failover, even after a later request.
func applyChange(clusterMap *topology.Map, request *ChangeRequest, keyring *encryption.Keyring) error {
	switch change := request.Change.(type) {
	case *ChangeRequest_AddAccessKey:
		return addWrappedAccessKey(clusterMap, change.AddAccessKey, keyring)
	case *ChangeRequest_SetGrants:
		return setGrants(clusterMap, change.SetGrants, request.ExpectedChangeCount)
	case *ChangeRequest_RevokeAccessKey:
		if !revokeAccessKeys(clusterMap, change.RevokeAccessKey) {
			return newRefusal("access key %q does not exist", change.RevokeAccessKey)
		}
	case *ChangeRequest_DrainNode:
		return setDraining(clusterMap, change.DrainNode, true, request.ExpectedChangeCount)
	case *ChangeRequest_UndrainNode:
		return setDraining(clusterMap, change.UndrainNode, false, request.ExpectedChangeCount)
	case *ChangeRequest_RemoveNode:
		return removeNode(clusterMap, change.RemoveNode, request.ExpectedChangeCount)
	case *ChangeRequest_AnnounceDefaultEncryption:
		clusterMap.DefaultEncryptionCount++
	case *ChangeRequest_ReleaseDeletionHold:
		return releaseDeletionHold(clusterMap, change.ReleaseDeletionHold)
	default:
		return newRefusal("unknown change %T", change)
	}
	return nil
}
