package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// recoverHint follows the list of the shards without a leader.
const recoverHint = "if this persists and the missing voters will not return, run 'tyto recover'"

// Recoverer reaches the journal stores without the controller, whose shard may be lost too.
type Recoverer struct {
	Transport *rpc.Transport
	View      *topology.View
	Clock     clock.Clock
	// CheckDivergedStores returns an error if a rebuild with AcceptDataLoss could miss a diverged journal store.
	CheckDivergedStores func(context.Context) error
}

// RecoverOptions is the request of the recover route.
type RecoverOptions struct {
	// Without Confirm, the call changes nothing.
	Confirm bool `json:"confirm"`
	// AssumeIntactDisks also rebuilds the shards that lose a write only if a survivor's disk was rolled back or damaged.
	AssumeIntactDisks bool `json:"assume_intact_disks,omitempty"`
	// AcceptDataLoss also rebuilds the shards that may lose acknowledged writes. If one needs an exclusion, it first
	// excludes every node that does not answer.
	AcceptDataLoss bool `json:"accept_data_loss"`
	// DiscardLostRanges replaces each range without a replica with an empty shard. It requires AcceptDataLoss.
	// It is omitted when false, because a node of release 0.3 refuses unknown fields.
	DiscardLostRanges bool `json:"discard_lost_ranges,omitempty"`
}

// Recovery is the response of the recover route with the query reportQuery. Without it, the response is Shards.
type Recovery struct {
	Shards []LostShard `json:"shards"`
	// Exclusion is nil unless a forced recovery is needed, or has run.
	Exclusion *Exclusion `json:"exclusion,omitempty"`
}

const reportQuery = "report"

// LostShard describes a shard with too few reachable voters, or too few restored ones, to elect a leader.
type LostShard struct {
	// ID is 0 for a range without survivors at which no shard of the cluster map starts.
	ID       topology.ShardID `json:"id"`
	StartKey []byte           `json:"start_key"`
	// EndKey is empty for the last shard.
	EndKey     []byte `json:"end_key"`
	VoterCount int    `json:"voter_count"`
	// Survivors are node names, the one with the most current log first.
	Survivors []string `json:"survivors"`
	NewVoters []string `json:"new_voters"`
	// AbsentVoters are the nodes for which the shard waits.
	AbsentVoters []string `json:"absent_voters"`
	// NeedsExclusion is true if only AcceptDataLoss rebuilds the shard.
	NeedsExclusion bool `json:"needs_exclusion"`
	// If HasMajority is true, a rebuild loses a write only if the disk of one of UnrestoredSurvivors has lost it.
	HasMajority         bool     `json:"has_majority"`
	UnrestoredSurvivors []string `json:"unrestored_survivors"`
	// RolledBackSurvivors are known to have lost something, and do not count towards HasMajority.
	RolledBackSurvivors []string `json:"rolled_back_survivors"`
	// If MayLoseWrites is true, the writes after log entry LastIndex may be missing. A survivor last heard
	// from a leader, or restarted, LeaderlessSeconds ago.
	MayLoseWrites     bool    `json:"may_lose_writes"`
	LastIndex         uint64  `json:"last_index"`
	LeaderlessSeconds float64 `json:"leaderless_seconds"`
	// IsRangeRolledBack is true if the shard has lost a split or a merge that the cluster map lists, and the writes since.
	IsRangeRolledBack bool `json:"is_range_rolled_back"`
	// IsSuperseded is true if another rebuild, by a release up to 0.3, has stopped a survivor.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// IsInterrupted is true if an earlier rebuild has fenced some voters and has not finished.
	IsInterrupted bool   `json:"is_interrupted"`
	IsRebuilt     bool   `json:"is_rebuilt"`
	Error         string `json:"error,omitempty"`
}

func (s *server) recoverShards(request *http.Request, options RecoverOptions) (any, error) {
	recoverer, err := s.Backend.GetRecoverer()
	if err != nil {
		return nil, err
	}
	recovery, err := recoverer.Recover(request.Context(), options)
	if request.URL.Query().Has(reportQuery) {
		return recovery, err
	}
	return recovery.Shards, err
}

// Recover lists the lost shards, and rebuilds those that options allows.
func (r Recoverer) Recover(ctx context.Context, options RecoverOptions) (Recovery, error) {
	if options.DiscardLostRanges && !options.AcceptDataLoss {
		return Recovery{}, errDiscardWithoutLoss
	}
	mayForce := options.Confirm && options.AcceptDataLoss
	planRecovery := r.planRecovery
	if mayForce {
		planRecovery = r.waitForStablePlan
	}
	plan, exclusion := planRecovery(ctx, options.DiscardLostRanges)
	var outcomes []journal.LostShard
	if exclusion == nil || !mayForce {
		outcomes = plan.Execute(ctx, func(lost journal.LostShard) bool {
			return options.Confirm && !lost.NeedsExclusion() && (options.AcceptDataLoss || options.AssumeIntactDisks || !lost.MayLoseWrites)
		})
		// A rebuild changes the plan: it applies the splits in a log, and gives their shards to the survivors.
		if slices.ContainsFunc(outcomes, isRebuilt) {
			_, exclusion = planRecovery(ctx, options.DiscardLostRanges)
		}
	}
	if exclusion != nil && mayForce {
		forced, err := r.forceRecovery(ctx, exclusion, options.DiscardLostRanges)
		if err != nil {
			return Recovery{}, err
		}
		outcomes = append(slices.DeleteFunc(outcomes, func(lost journal.LostShard) bool { return !lost.IsRebuilt }), forced...)
	}
	return Recovery{r.describeShards(outcomes), exclusion}, nil
}

func isRebuilt(lost journal.LostShard) bool { return lost.IsRebuilt }

func (r Recoverer) planRecovery(ctx context.Context, discardsLostRanges bool) (*journal.RecoveryPlan, *Exclusion) {
	var responses []incarnation.Response
	var survey sync.WaitGroup
	survey.Go(func() { responses = incarnation.Survey(ctx, r.Transport, r.View) })
	plan := journal.PlanRecovery(ctx, r.Transport, r.View, nil)
	survey.Wait()
	return plan, r.planExclusion(plan, responses, discardsLostRanges)
}

func (r Recoverer) describeShards(outcomes []journal.LostShard) []LostShard {
	listNames := func(stores []topology.StoreID) []string { return listNodeNames(r.View.Snapshot(), stores) }
	shards := []LostShard{}
	for _, lost := range outcomes {
		shard := LostShard{
			ID: lost.Shard.Id, StartKey: lost.Shard.StartKey, EndKey: lost.Shard.EndKey, VoterCount: len(lost.Shard.Voters),
			Survivors: listNames(lost.Survivors), NewVoters: listNames(lost.NewVoters), AbsentVoters: listNames(lost.AbsentVoters),
			MayLoseWrites: lost.MayLoseWrites, LastIndex: lost.LastIndex, LeaderlessSeconds: lost.LeaderlessFor.Seconds(),
			IsInterrupted: lost.IsInterrupted, IsRebuilt: lost.IsRebuilt, NeedsExclusion: lost.NeedsExclusion(),
			HasMajority: lost.HasMajority, UnrestoredSurvivors: listNames(lost.UnrestoredSurvivors),
			RolledBackSurvivors: listNames(lost.RolledBackSurvivors), IsRangeRolledBack: lost.IsRangeRolledBack, IsSuperseded: lost.IsSuperseded,
		}
		if lost.Err != nil {
			shard.Error = lost.Err.Error()
		}
		shards = append(shards, shard)
	}
	return shards
}

func listNodeNames(snapshot *topology.Snapshot, stores []topology.StoreID) (names []string) {
	for _, store := range stores {
		names = append(names, snapshot.FindNode(topology.GetStoreNode(store)).GetName())
	}
	return names
}

// describeAbsentVoters names the nodes or disks for which the lost shards wait, or returns "" if there are none.
func describeAbsentVoters(ctx context.Context, recoverer Recoverer) string {
	var shards []topology.ShardID
	var voters []topology.StoreID
	var descriptions []string
	for _, lost := range journal.FindLostShards(ctx, recoverer.Transport, recoverer.View) {
		if lost.IsRangeRolledBack {
			descriptions = append(descriptions, fmt.Sprintf("shard %d was rolled back to before a split or a merge: "+
				"bring back the newer journal disks, or run 'tyto recover'", lost.Shard.Id))
		} else if lost.IsSuperseded {
			descriptions = append(descriptions, fmt.Sprintf("another rebuild has superseded shard %d: "+
				"run 'tyto recover' with only the nodes of the history to keep", lost.Shard.Id))
		} else if len(lost.AbsentVoters) > 0 {
			shards, voters = append(shards, lost.Shard.Id), append(voters, lost.AbsentVoters...)
		}
	}
	listNames := func(stores []topology.StoreID) []string {
		return slices.Compact(slices.Sorted(slices.Values(listNodeNames(recoverer.View.Snapshot(), stores))))
	}
	if len(shards) > 0 {
		descriptions = append(descriptions,
			fmt.Sprintf("shards %v wait for their voters on %s, which may hold acknowledged writes", shards, strings.Join(listNames(voters), ", ")))
	}
	return strings.Join(descriptions, "; ")
}

// addAbsentVoters extends the error of a call to the controller, whose own shard may be lost. This node cannot
// tell that from being on the minority side of a partition, where a rebuild would fork the shards.
func addAbsentVoters(ctx context.Context, backend Backend, cause error) error {
	cause = fmt.Errorf("this node cannot reach the controller, and may be cut off from a working cluster: run 'tyto status' on the "+
		"other nodes, and if it works there, repair the network. Only if it fails there too, and the missing voters will not return, "+
		"run 'tyto recover'. As seen from this node, %w", cause)
	if recoverer, err := backend.GetRecoverer(); err == nil && ctx.Err() == nil {
		if description := describeAbsentVoters(ctx, recoverer); description != "" {
			return fmt.Errorf("%w; %s", cause, description)
		}
	}
	return cause
}

func (s *Status) reportAbsentVoters(ctx context.Context, recoverer Recoverer) {
	if !s.hasLeaderlessShard() {
		return
	}
	if description := describeAbsentVoters(ctx, recoverer); description != "" {
		s.addProblem(causeNoLeader, "%s", description)
	}
}

func hasRebuiltShard(clusterMap *topology.Map) bool {
	return slices.ContainsFunc(clusterMap.Shards, func(shard *topology.Shard) bool { return shard.Generation > journal.RebuildGenerationStep })
}

// reportForkedShards asks all stores, because the other group of a forked shard may have its own controller.
func (s *Status) reportForkedShards(ctx context.Context, recoverer Recoverer, clusterMap *topology.Map) {
	if !hasRebuiltShard(clusterMap) {
		return
	}
	survey := journal.SurveyCluster(ctx, recoverer.Transport, recoverer.View)
	if forked := survey.ListForkedShards(); len(forked) > 0 {
		s.addProblem(causeDivergence, "shards that two groups serve since 'tyto recover --accept-data-loss': %v (stop the nodes of one group)", forked)
	}
}

// Recover lists the lost shards, and rebuilds those that options allows.
func (c Client) Recover(ctx context.Context, options RecoverOptions) (recovery Recovery, err error) {
	// A node of release 0.3 ignores reportQuery, and would rebuild from a minority without an exclusion.
	call := func(options RecoverOptions) (response json.RawMessage, isOlderBuild bool, err error) {
		response, err = callJSON[json.RawMessage](ctx, c, http.MethodPost, "/v1/recover?"+reportQuery, options)
		return response, bytes.HasPrefix(response, []byte("[")), err
	}
	if options.Confirm && options.AcceptDataLoss {
		if _, isOlderBuild, err := call(RecoverOptions{}); err != nil || isOlderBuild {
			return recovery, cmp.Or(err, fmt.Errorf("nothing was changed, because the node at %s runs an older release: upgrade it", c.Endpoint))
		}
	}
	response, isOlderBuild, err := call(options)
	if err != nil {
		return recovery, err
	}
	if isOlderBuild {
		err = json.Unmarshal(response, &recovery.Shards)
	} else {
		err = json.Unmarshal(response, &recovery)
	}
	return recovery, err
}
