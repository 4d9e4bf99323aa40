package topology

import (
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
)

const (
	// MaxRevokedAccessKeys bounds each list of revoked IDs. That of a Map is part of every delta.
	MaxRevokedAccessKeys = 1000
	// InitialRevocationVersion stands for a Map.RevocationVersion of 0 in a command, where 0 means unchecked.
	// Every revocation has a higher one.
	InitialRevocationVersion = 1
)

// MergeRevokedKeys returns ids followed by those of added that it lacks, without the oldest ones beyond
// MaxRevokedAccessKeys. It modifies neither argument.
func MergeRevokedKeys(ids, added []string) []string {
	merged, isListed := slices.Clone(ids), make(map[string]bool, len(ids))
	for _, id := range ids {
		isListed[id] = true
	}
	for _, id := range added {
		if !isListed[id] {
			merged, isListed[id] = append(merged, id), true
		}
	}
	return merged[max(0, len(merged)-MaxRevokedAccessKeys):]
}

// addRevokedKeys returns s, or a copy with the same version that refuses those of ids that s accepts.
func (s *Snapshot) addRevokedKeys(ids []string) *Snapshot {
	var accepted []string
	for _, id := range ids {
		if s.accessKeys[id] != nil {
			accepted = append(accepted, id)
		}
	}
	if len(accepted) == 0 || failpoint.IsEnabled("replace-revoked-keys") {
		return s
	}
	clusterMap := s.CloneSharingShards()
	clusterMap.RevokedAccessKeys = MergeRevokedKeys(s.RevokedAccessKeys, accepted)
	return NewSnapshot(clusterMap)
}

// AddRevokedKeys makes the node refuse the access keys with ids, whatever map it receives later.
func (v *View) AddRevokedKeys(ids []string) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	previous := v.Snapshot()
	if next := previous.addRevokedKeys(ids); next != previous {
		v.snapshot.Store(next)
		close(previous.replaced)
	}
}

// ObserveRevocationFloor takes the floor of a shard, before any result of that shard is used.
func (v *View) ObserveRevocationFloor(floor uint64) {
	for highest := v.revocationFloor.Load(); highest < floor; highest = v.revocationFloor.Load() {
		v.revocationFloor.CompareAndSwap(highest, floor)
	}
}

// GetRevocationFloor returns the highest argument of ObserveRevocationFloor, or 0.
func (v *View) GetRevocationFloor() uint64 { return v.revocationFloor.Load() }

// LacksRevocations reports whether the node has seen a revocation floor above the version in its map.
func (v *View) LacksRevocations() bool {
	return v.GetRevocationFloor() > v.Snapshot().RevocationVersion
}
