package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Every disk holds a copy of the cluster map, because a restarted node needs its peers' addresses
// before any shard can have a leader. The copy is a base map and the delta from it to the latest map.
const (
	mapFileName        = "cluster-map"
	mapDeltaFileName   = "cluster-map.delta"
	minMapSaveInterval = 250 * time.Millisecond
)

// getSavedFormatVersion replaces topology.MapFormatVersion in a saved base. It is the oldest protocol version that may
// open the disk, whose journal commands an older build would misread.
func getSavedFormatVersion(clusterMap *topology.Map) uint32 {
	// An upgrade that skips the previous release has no downgrade once a controller of this build has registered a node.
	isPreviousSkipped := slices.ContainsFunc(clusterMap.Nodes, isUnsupportedVersion) &&
		slices.ContainsFunc(clusterMap.Nodes, func(node *topology.Node) bool { return node.ProtocolVersion == topology.ProtocolVersion })
	if isPreviousSkipped || clusterMap.HasBuildVersion(topology.ProtocolVersion) {
		return topology.ProtocolVersion
	}
	return topology.MinProtocolVersion
}

// loadMap returns the newest map on any disk, or nil.
func (n *Node) loadMap() (*topology.Map, error) {
	var newest *topology.Map
	for _, source := range n.listWorkingDisks() {
		stored := &topology.Map{}
		switch err := readMessageFile(source, mapFileName, stored); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			n.logger.Warn("ignoring a damaged copy of the cluster map", "disk", source.Path(), "error", err)
		case stored.FormatVersion < topology.MapFormatVersion || stored.FormatVersion > topology.ProtocolVersion:
			return nil, fmt.Errorf("the cluster map on disk %s has format version %d: this build supports versions %d to %d",
				source.Path(), stored.FormatVersion, topology.MapFormatVersion, topology.ProtocolVersion)
		default:
			n.recordSavedFormat(stored)
			stored.FormatVersion = topology.MapFormatVersion
			if stored = applySavedDelta(source, stored); stored.IsNewerThan(newest) {
				newest = stored
			}
		}
	}
	return newest, nil
}

// applySavedDelta returns base if the delta is absent, damaged, or left from an earlier base.
func applySavedDelta(source *nodeDisk, base *topology.Map) *topology.Map {
	delta := &topology.MapDelta{}
	if readMessageFile(source, mapDeltaFileName, delta) != nil {
		return base
	}
	// The delta of a superseded incarnation can name the version of base by chance.
	if next := topology.ApplyDelta(base, delta); next.IsNewerThan(base) {
		return next
	}
	return base
}

type fileMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(content []byte) error
}

func readMessageFile(source *nodeDisk, name string, message fileMessage) error {
	content, err := source.ReadChecksummedFile(source.Join(name))
	if err != nil {
		return err
	}
	return message.UnmarshalVT(content)
}

func writeMessageFile(target *nodeDisk, name string, message fileMessage) error {
	content, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return target.WriteChecksummedFile(target.Join(name), content)
}

func (n *Node) saveMapFile(target *nodeDisk, name string, message fileMessage) (isSaved bool) {
	err := writeMessageFile(target, name, message)
	if err != nil {
		n.logger.Warn("cannot save the cluster map", "disk", target.Path(), "error", err)
	}
	return err == nil
}

func (n *Node) saveMap(target *nodeDisk, clusterMap *topology.Map) (isSaved bool) {
	if !failpoint.IsEnabled("keep-map-format-after-upgrade") {
		clusterMap = clusterMap.CloneSharingShards()
		clusterMap.FormatVersion = getSavedFormatVersion(clusterMap)
	}
	if isSaved = n.saveMapFile(target, mapFileName, clusterMap); isSaved {
		n.recordSavedFormat(clusterMap)
	}
	return isSaved
}

// recordSavedFormat takes a base that is on a disk. An older build stops at the first one that it cannot read.
func (n *Node) recordSavedFormat(base *topology.Map) {
	if base.FormatVersion == topology.ProtocolVersion {
		n.hasCurrentFormat.Store(true)
	}
}

// mapCopy is the state of one disk's copy.
type mapCopy struct {
	// base is nil if the content of its file is unknown.
	base *topology.Map
	// deltaBytes counts the bytes of all deltas written since base.
	deltaBytes int
}

// hasRewrappedSecrets reports whether base has secrets in clear text, or under a master key, of which next has none.
func hasRewrappedSecrets(base, next *topology.Map) bool {
	nextCounts := next.CountAccessKeys()
	return slices.ContainsFunc(base.AccessKeys, func(key *topology.AccessKey) bool { return nextCounts[key.MasterKeyId] == 0 })
}

// updateMapCopy writes a new base once the deltas have cost as much as one. A map that completes an upgrade is a base too,
// and so is one that wraps the secrets anew.
func (n *Node) updateMapCopy(target *nodeDisk, saved mapCopy, next *topology.Map) mapCopy {
	if saved.base != nil && getSavedFormatVersion(saved.base) == getSavedFormatVersion(next) && !hasRewrappedSecrets(saved.base, next) {
		delta := topology.ComputeDelta(saved.base, next)
		if saved.deltaBytes += max(delta.SizeVT(), disk.Alignment); saved.deltaBytes < next.SizeVT() {
			n.saveMapFile(target, mapDeltaFileName, delta)
			return saved
		}
	}
	if !n.saveMap(target, next) {
		return mapCopy{}
	}
	return mapCopy{base: next}
}

// keepMapSaved writes each new map to target. Every disk has its own goroutine, so a stalled one
// delays no other.
func (n *Node) keepMapSaved(ctx context.Context, view *topology.View, target *nodeDisk) {
	var saved mapCopy
	for {
		snapshot := view.Snapshot()
		saved = n.updateMapCopy(target, saved, snapshot.Map)
		clock.Sleep(ctx, minMapSaveInterval)
		select {
		case <-snapshot.Replaced():
		case <-target.Failed():
			return
		case <-ctx.Done():
			return
		}
	}
}
