package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// A revocation raises Map.RevocationVersion, and then the revocation floor of every shard. See
// journal/decisions/revocation-floor.md.

const (
	floorRaiseTimeout  = 4 * time.Second
	floorCheckInterval = time.Second
	// floorReportDelay is how many heartbeats a node sends before it reports a floor above its map's version. Meanwhile the
	// replicas that have the floor report its keys, so that the version does not pass the floor before they are removed.
	floorReportDelay = 3
)

var errFloorUnconfirmed = errors.New("the revocation is stored, and the nodes that are up refuse the key, but not every shard has confirmed it: " +
	"a node that is cut off and whose clock is stopped may still use the key on those shards; check 'tyto status', and repeat the command")

// revokeAccessKeys returns false if clusterMap has none of ids.
func revokeAccessKeys(clusterMap *topology.Map, ids ...string) (isRevoked bool) {
	var revoked []string
	clusterMap.AccessKeys = slices.DeleteFunc(clusterMap.AccessKeys, func(key *topology.AccessKey) bool {
		isListed := slices.Contains(ids, key.Id)
		if isListed {
			revoked = append(revoked, key.Id)
		}
		return isListed
	})
	if len(revoked) > 0 {
		clusterMap.RevokedAccessKeys = topology.MergeRevokedKeys(clusterMap.RevokedAccessKeys, revoked)
	}
	return len(revoked) > 0
}

// advanceRevocationVersion follows the removal of a key, or a change of its grants. Only the increase matters for safety. The wall time keeps the
// versions after a restore above those of the lost history, which a gateway that is cut off may still have.
func advanceRevocationVersion(clusterMap *topology.Map, now time.Time) {
	clusterMap.RevocationVersion = max(clusterMap.RevocationVersion, topology.InitialRevocationVersion, uint64(max(0, now.UnixMilli()))) + 1
}

// revocationChanges are what the nodes know and the map lacks, after a restore or a forced recovery.
type revocationChanges struct {
	accessKeys []string
	// floor is 0 unless it exceeds Map.RevocationVersion.
	floor uint64
}

func collectRevocationChanges(snapshot *topology.Snapshot, heartbeats map[topology.NodeID]*HeartbeatRequest) (changes revocationChanges) {
	for _, heartbeat := range heartbeats {
		for _, id := range heartbeat.RevivedAccessKeys {
			if _, isFound := snapshot.FindAccessKey(id); isFound {
				changes.accessKeys = append(changes.accessKeys, id)
			}
		}
		if heartbeat.RevocationFloor > snapshot.RevocationVersion && !failpoint.IsEnabled("keep-revocation-version-below-floor") {
			changes.floor = max(changes.floor, heartbeat.RevocationFloor)
		}
	}
	changes.accessKeys = slices.Compact(slices.Sorted(slices.Values(append(changes.accessKeys, snapshot.RevivedAccessKeys...))))
	return changes
}

func (c revocationChanges) isEmpty() bool { return len(c.accessKeys) == 0 && c.floor == 0 }

func (c revocationChanges) apply(clusterMap *topology.Map) {
	revokeAccessKeys(clusterMap, c.accessKeys...)
	clusterMap.RevocationVersion = max(clusterMap.RevocationVersion, c.floor)
}

// revocationReporter fills in the revocations of one node's heartbeats.
type revocationReporter struct {
	// floor is above the map's version, and has been so for heartbeatCount accepted heartbeats.
	floor          uint64
	heartbeatCount uint64
}

func (r *revocationReporter) report(request *HeartbeatRequest, view *topology.View, acceptedCount uint64) {
	floor, snapshot := view.GetRevocationFloor(), view.Snapshot()
	request.RevivedAccessKeys = snapshot.RevivedAccessKeys
	if floor != r.floor || floor <= snapshot.RevocationVersion {
		r.floor, r.heartbeatCount = floor, acceptedCount
	} else if acceptedCount-r.heartbeatCount >= floorReportDelay {
		request.RevocationFloor = floor
	}
}

// mayHaveOtherShards reports whether nodes outside clusterMap may read and write without meeting its revocation floors:
// during an upgrade, or on the shards that a forced recovery has replaced.
func mayHaveOtherShards(clusterMap *topology.Map) bool {
	return !clusterMap.Supports(topology.FeatureRevocationFloor) || clusterMap.ClusterIncarnation != nil || len(clusterMap.RootRebuildIds) > 0
}

// confirmRevocations returns nil once every shard has the revocations that were committed before the call.
func (c *Client) confirmRevocations(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, floorRaiseTimeout)
	defer cancel()
	committed, err := ReadCommittedMap(ctx, c.metadata, c.view)
	if err == nil && committed.Supports(topology.FeatureRevocationFloor) && !failpoint.IsEnabled("revoke-without-floors") {
		err = c.metadata.RaiseRevocationFloors(ctx, committed)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errFloorUnconfirmed, err)
	}
	return nil
}

// KeepFloorsRaised completes the revocations that a shard has missed or lost, until ctx ends. listShardsBelow returns
// the start keys of the shards that the node leads and whose floor is below a version.
func (a *Agent) KeepFloorsRaised(ctx context.Context, listShardsBelow func(version uint64) [][]byte) {
	for previousVersion := uint64(0); clock.Sleep(ctx, floorCheckInterval); {
		snapshot := a.config.View.Snapshot()
		// The other nodes get an interval to receive the map, so that their requests need not wait for it.
		if snapshot.RevocationVersion == previousVersion && snapshot.Supports(topology.FeatureRevocationFloor) {
			commitContext, cancel := context.WithTimeout(ctx, floorRaiseTimeout)
			var commits sync.WaitGroup
			for _, key := range listShardsBelow(snapshot.RevocationVersion) {
				// The next round repeats a commit that fails.
				commits.Go(func() { _ = a.config.Metadata.RaiseRevocationFloor(commitContext, snapshot.Map, key) })
			}
			commits.Wait()
			cancel()
		}
		previousVersion = snapshot.RevocationVersion
	}
}
