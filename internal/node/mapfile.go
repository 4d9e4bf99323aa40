package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// Every disk holds a copy of the cluster map, because a restarted node needs its peers' addresses
// before any shard can have a leader.
const (
	mapFileName        = "cluster-map"
	minMapSaveInterval = 250 * time.Millisecond
)

// loadMap returns the newest map on any disk, or nil.
func (n *Node) loadMap() (*topology.Map, error) {
	var newest *topology.Map
	for _, source := range n.listWorkingDisks() {
		stored := &topology.Map{}
		content, err := source.ReadChecksummedFile(source.Join(mapFileName))
		if err == nil {
			err = stored.UnmarshalVT(content)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			n.logger.Warn("ignoring a damaged copy of the cluster map", "disk", source.Path(), "error", err)
		case stored.FormatVersion != topology.MapFormatVersion:
			return nil, fmt.Errorf("the cluster map on disk %s has format version %d: this build supports version %d",
				source.Path(), stored.FormatVersion, topology.MapFormatVersion)
		case stored.Version > newest.GetVersion():
			newest = stored
		}
	}
	return newest, nil
}

func (n *Node) saveMap(target *nodeDisk, clusterMap *topology.Map) {
	content, err := clusterMap.MarshalVT()
	if err == nil {
		err = target.WriteChecksummedFile(target.Join(mapFileName), content)
	}
	if err != nil {
		n.logger.Warn("cannot save the cluster map", "disk", target.Path(), "error", err)
	}
}

// keepMapSaved writes each new map to target. Every disk has its own goroutine, so a stalled one
// delays no other.
func (n *Node) keepMapSaved(ctx context.Context, view *topology.View, target *nodeDisk) {
	for {
		snapshot := view.Snapshot()
		n.saveMap(target, snapshot.Map)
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
