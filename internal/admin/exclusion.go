package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	surveyInterval    = time.Second
	minSurveyDuration = 3 * time.Second
	maxSurveyDuration = 15 * time.Second
)

var errDiscardWithoutLoss = errors.New("nothing was changed: --discard-lost-ranges requires --accept-data-loss")

// Exclusion describes a forced recovery: the nodes that continue, and those that it excludes. The lists are sorted.
type Exclusion struct {
	// Incarnation is the ID of the new cluster incarnation, or "" if the recovery has not run.
	Incarnation   string   `json:"incarnation,omitempty"`
	MemberNodes   []string `json:"member_nodes"`
	ExcludedNodes []string `json:"excluded_nodes"`
	// OutdatedNodes are the excluded nodes that last ran a build without incarnations, which never stops by itself.
	OutdatedNodes []string `json:"outdated_nodes,omitempty"`
	// StopsExcludedNodes is true if the excluded nodes cannot renew their access key leases without the members.
	StopsExcludedNodes bool `json:"stops_excluded_nodes"`
	// IsSuperseded is true if another forced recovery has excluded the node that answers.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// Refusal is the reason why the recovery would change nothing, or "".
	Refusal string `json:"refusal,omitempty"`

	next *topology.ClusterIncarnation
}

// waitForStablePlan repeats planRecovery for minSurveyDuration if it excludes a node, because one late answer must not
// exclude a store for good. The exclusion is refused if a node that has answered is still missing after maxSurveyDuration.
func (r Recoverer) waitForStablePlan(ctx context.Context, discardsLostRanges bool) (*journal.RecoveryPlan, *Exclusion) {
	hasAnswered := make(map[string]bool)
	for start := time.Now(); ; {
		plan, exclusion := r.planRecovery(ctx, discardsLostRanges)
		if exclusion == nil || len(exclusion.ExcludedNodes) == 0 {
			return plan, exclusion
		}
		for _, name := range exclusion.MemberNodes {
			hasAnswered[name] = true
		}
		index, elapsed := slices.IndexFunc(exclusion.ExcludedNodes, func(name string) bool { return hasAnswered[name] }), time.Since(start)
		if index >= 0 {
			exclusion.Refusal = fmt.Sprintf("node %s has stopped answering: run the command again", exclusion.ExcludedNodes[index])
		}
		if index < 0 && elapsed >= minSurveyDuration || elapsed >= maxSurveyDuration || !clock.Sleep(ctx, surveyInterval) {
			return plan, exclusion
		}
	}
}

// planExclusion returns nil unless a shard needs a forced recovery or the local node is superseded.
func (r Recoverer) planExclusion(plan *journal.RecoveryPlan, responses []incarnation.Response, discardsLostRanges bool) *Exclusion {
	isSuperseded := slices.ContainsFunc(responses, func(response incarnation.Response) bool {
		return response.Node.Id == r.View.SelfID() && response.GetState().GetSupersededBy() != nil
	})
	if !isSuperseded && !plan.NeedsExclusion() {
		return nil
	}
	next := incarnation.NewChild(r.View, responses, plan.ListStores(), r.Clock.Wall())
	exclusion := describeExclusion(r.View.Snapshot(), plan.ListRootVoters(), next)
	exclusion.IsSuperseded = isSuperseded
	if err := checkForcedRecovery(plan, responses, discardsLostRanges); err != nil {
		exclusion.Refusal = err.Error()
	}
	return exclusion
}

func describeExclusion(snapshot *topology.Snapshot, rootVoters []topology.StoreID, next *topology.ClusterIncarnation) *Exclusion {
	exclusion := &Exclusion{next: next}
	storageNodeCount, storageMemberCount := 0, 0
	for _, node := range snapshot.Nodes {
		isMember := slices.ContainsFunc(next.MemberStores, func(store topology.StoreID) bool { return topology.GetStoreNode(store) == node.Id })
		if isMember {
			exclusion.MemberNodes = append(exclusion.MemberNodes, node.Name)
		} else if exclusion.ExcludedNodes = append(exclusion.ExcludedNodes, node.Name); node.ProtocolVersion < topology.FeatureClusterIncarnations.GetVersion() {
			exclusion.OutdatedNodes = append(exclusion.OutdatedNodes, node.Name)
		}
		if len(node.Disks) > 0 {
			if storageNodeCount++; isMember {
				storageMemberCount++
			}
		}
	}
	for _, names := range [][]string{exclusion.MemberNodes, exclusion.ExcludedNodes, exclusion.OutdatedNodes} {
		slices.Sort(names)
	}
	excludedVoters := slices.DeleteFunc(slices.Clone(rootVoters), next.HasMember)
	exclusion.StopsExcludedNodes = 2*storageMemberCount > storageNodeCount && 2*len(excludedVoters) < len(rootVoters)
	return exclusion
}

func checkForcedRecovery(plan *journal.RecoveryPlan, responses []incarnation.Response, discardsLostRanges bool) error {
	var outdated []string
	for _, response := range responses {
		if response.Report == nil {
			outdated = append(outdated, response.Node.Name)
		}
	}
	if len(outdated) > 0 {
		return fmt.Errorf("these nodes run an older release, which cannot take part: %s: upgrade or stop them", strings.Join(outdated, ", "))
	}
	return explainRefusal(plan.CheckForcedRecovery(discardsLostRanges))
}

func explainRefusal(err error) error {
	if errors.Is(err, journal.ErrRangeWithoutReplica) {
		return fmt.Errorf("%w: start one of their voters, or add --discard-lost-ranges", err)
	}
	return err
}

// forceRecovery moves the members of exclusion into its incarnation, and then rebuilds every lost shard.
func (r Recoverer) forceRecovery(ctx context.Context, exclusion *Exclusion, discardsLostRanges bool) ([]journal.LostShard, error) {
	if exclusion.Refusal != "" {
		return nil, fmt.Errorf("nothing was changed: %s", exclusion.Refusal)
	}
	if err := r.CheckDivergedStores(ctx); err != nil {
		return nil, err
	}
	if err := incarnation.Adopt(ctx, r.Transport, r.View, exclusion.next); err != nil {
		return nil, err
	}
	exclusion.Incarnation = exclusion.next.Id.Format()
	forced := &journal.ForcedRecovery{Incarnation: exclusion.next, DiscardsLostRanges: discardsLostRanges}
	outcomes, err := journal.RebuildAfterExclusion(ctx, r.Transport, r.View, forced)
	if err != nil {
		return nil, fmt.Errorf("cluster incarnation %s has excluded the nodes %v, but no shard was rebuilt: %w; then run the command again",
			exclusion.Incarnation, exclusion.ExcludedNodes, explainRefusal(err))
	}
	return outcomes, nil
}
