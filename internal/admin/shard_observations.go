package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// The heartbeats are of different moments, so a handover, a split, a merge or the move of a voter looks like a fault
// for up to a second. A status therefore reports such a state only if it lasts for transitionTimeout.
const (
	transitionTimeout      = 3 * time.Second
	transitionPollInterval = 200 * time.Millisecond
)

// shardObservation is what one ReportsResponse shows of a range of keys.
type shardObservation struct {
	snapshot *topology.Snapshot
	listed   *topology.Shard
	// led is the zero value if the shard has no leader.
	led control.LedShard
	// activeVoterCount counts the voters that could be live: their stores are registered, up, and not known to be inactive.
	activeVoterCount, liveVoterCount int
}

// mayBeInTransition is false if the nodes that are down or inactive explain all that the shard lacks.
func (o shardObservation) mayBeInTransition() bool {
	return o.liveVoterCount < o.activeVoterCount && o.activeVoterCount > len(o.listed.Voters)/2
}

// directoryObservation describes the shards that directory lists.
type directoryObservation struct {
	directory []*topology.Shard
	// shards has an entry for the start key of each shard of directory. That may be of a later map.
	shards []shardObservation
	// gaps are the ranges of new shards, which are listed only once they have a leader.
	gaps []keys.Span
}

func observeDirectory(reports *control.ReportsResponse, inactiveNodes map[topology.NodeID]bool) *directoryObservation {
	snapshot, ledShards := topology.NewSnapshot(reports.Map), control.FindLedShards(reports.Heartbeats)
	observed := &directoryObservation{directory: snapshot.Shards, gaps: control.ListDirectoryGaps(snapshot.Shards)}
	for _, listed := range snapshot.Shards {
		shard := shardObservation{snapshot: snapshot, listed: listed, led: ledShards[listed.Id]}
		// A leader that a rollback has left with an earlier range does not serve the listed one.
		reported := shard.led.Report.GetShard()
		if reported.GetGeneration() <= listed.Generation && !bytes.Equal(reported.GetEndKey(), listed.EndKey) {
			shard.led = control.LedShard{}
		}
		for _, voter := range listed.Voters {
			node := snapshot.FindNode(topology.GetStoreNode(voter))
			if node.GetStoreId() != voter || reports.Heartbeats[node.Id] == nil {
				continue
			}
			if !inactiveNodes[node.Id] {
				shard.activeVoterCount++
			}
			if slices.Contains(shard.led.Report.GetLiveVoters(), voter) {
				shard.liveVoterCount++
			}
		}
		observed.shards = append(observed.shards, shard)
	}
	return observed
}

func (d *directoryObservation) mayBeInTransition() bool {
	return len(d.gaps) > 0 || slices.ContainsFunc(d.shards, shardObservation.mayBeInTransition)
}

// resolveTransitions takes from later the ranges whose transitions have ended. It ignores those that have begun since,
// because some shard of a large cluster may always be in one.
func (d *directoryObservation) resolveTransitions(later *directoryObservation) {
	d.gaps = slices.DeleteFunc(d.gaps, func(gap keys.Span) bool {
		return !slices.ContainsFunc(later.gaps, func(other keys.Span) bool { return !gap.Intersect(other).IsEmpty() })
	})
	for index, shard := range d.shards {
		if !shard.mayBeInTransition() {
			continue
		}
		start := d.directory[index].StartKey
		laterIndex := slices.IndexFunc(later.directory, func(other *topology.Shard) bool { return other.Contains(start) })
		if laterIndex >= 0 && later.shards[laterIndex].liveVoterCount > shard.liveVoterCount {
			d.shards[index] = later.shards[laterIndex]
		}
	}
}

// findInactiveNodes returns the nodes that reports show as up, but whose stores do not answer or have just started.
func findInactiveNodes(ctx context.Context, recoverer Recoverer, reports *control.ReportsResponse) map[topology.NodeID]bool {
	nodes := slices.DeleteFunc(slices.Clone(reports.Map.Nodes), func(node *topology.Node) bool {
		return node.StoreId == 0 || reports.Heartbeats[node.Id] == nil
	})
	inactiveNodes := map[topology.NodeID]bool{}
	for index, response := range journal.SurveyNodes(ctx, recoverer.Transport, recoverer.View, nodes) {
		inactiveNodes[nodes[index].Id] = !isActiveStore(nodes[index], response)
	}
	return inactiveNodes
}

// isActiveStore reports whether response, which may be nil, is from the listed store of node, and that takes part in its shards.
func isActiveStore(node *topology.Node, response *journal.SurveyResponse) bool {
	return response.GetStore() == node.StoreId && !response.IsPassive
}

// waitForTransitions returns reports and their shards, once the transitions in them have ended or timed out.
// It returns later reports instead if those have none.
func waitForTransitions(
	ctx context.Context, reports *control.ReportsResponse,
	fetchReports func() (*control.ReportsResponse, error), findInactiveNodes func() map[topology.NodeID]bool,
) (*control.ReportsResponse, *directoryObservation) {
	observed, deadline := observeDirectory(reports, nil), time.Now().Add(transitionTimeout)
	if !observed.mayBeInTransition() {
		return reports, observed
	}
	inactiveNodes := findInactiveNodes()
	observed = observeDirectory(reports, inactiveNodes)
	for observed.mayBeInTransition() && time.Now().Before(deadline) && clock.Sleep(ctx, transitionPollInterval) {
		laterReports, err := fetchReports()
		if err != nil {
			break
		}
		later := observeDirectory(laterReports, inactiveNodes)
		if !later.mayBeInTransition() {
			return laterReports, later
		}
		observed.resolveTransitions(later)
	}
	return reports, observed
}
