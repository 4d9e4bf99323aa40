package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// recoverHint follows each report of a shard without a leader.
const recoverHint = "if this persists and the missing voters will not return, run 'tyto recover'"

// Recoverer reaches the journal stores without the controller, whose shard may be lost too.
type Recoverer struct {
	Transport *rpc.Transport
	View      *topology.View
	// CheckDivergedStores returns an error if a rebuild with AcceptDataLoss could miss a diverged journal store.
	CheckDivergedStores func(context.Context) error
}

// RecoverOptions is the request of the recover route.
type RecoverOptions struct {
	// Without Confirm, the call changes nothing.
	Confirm bool `json:"confirm"`
	// AssumeIntactDisks also rebuilds the shards that lose a write only if a survivor's disk was rolled back or damaged.
	// It is omitted when false, because a node of protocol version 2 refuses unknown fields.
	AssumeIntactDisks bool `json:"assume_intact_disks,omitempty"`
	// AcceptDataLoss also rebuilds the shards that may lose acknowledged writes.
	AcceptDataLoss bool `json:"accept_data_loss"`
}

// LostShard describes a shard with too few reachable voters, or too few restored ones, to elect a leader.
type LostShard struct {
	ID         topology.ShardID `json:"id"`
	VoterCount int              `json:"voter_count"`
	// Survivors are node names, the one with the most current log first.
	Survivors []string `json:"survivors"`
	NewVoters []string `json:"new_voters"`
	// AbsentVoters are the nodes for which the shard waits.
	AbsentVoters []string `json:"absent_voters"`
	// SupersededNodes hold another history of the shard's keys, and do not serve it while a survivor runs.
	SupersededNodes []string `json:"superseded_nodes,omitempty"`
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
	// OverlappingShard was rebuilt after this shard had absorbed it, and owns those keys. It implies IsRangeRolledBack.
	OverlappingShard topology.ShardID `json:"overlapping_shard,omitempty"`
	// IsInterrupted is true if an earlier rebuild has fenced some voters and has not finished.
	IsInterrupted bool   `json:"is_interrupted"`
	IsRebuilt     bool   `json:"is_rebuilt"`
	Error         string `json:"error,omitempty"`
}

func (s *server) recoverShards(request *http.Request, options RecoverOptions) ([]LostShard, error) {
	recoverer, err := s.Backend.GetRecoverer()
	if err != nil {
		return nil, err
	}
	ctx, snapshot := request.Context(), recoverer.View.Snapshot()
	if options.Confirm && options.AcceptDataLoss {
		if err := recoverer.CheckDivergedStores(ctx); err != nil {
			return nil, err
		}
		if hasRebuiltShard(snapshot.Map) {
			journal.ReactivateSupersededReplicas(ctx, recoverer.Transport, recoverer.View)
		}
	}
	listNames := func(stores []topology.StoreID) []string { return listNodeNames(snapshot, stores) }
	shards := []LostShard{}
	mayRebuild := func(lost journal.LostShard) bool {
		return options.Confirm && (options.AcceptDataLoss || options.AssumeIntactDisks && lost.HasMajority && !lost.IsRangeRolledBack || !lost.MayLoseWrites)
	}
	for _, lost := range journal.RebuildLostShards(ctx, recoverer.Transport, recoverer.View, mayRebuild) {
		shard := LostShard{
			ID: lost.Shard.Id, VoterCount: len(lost.Shard.Voters), Survivors: listNames(lost.Survivors), NewVoters: listNames(lost.NewVoters),
			MayLoseWrites: lost.MayLoseWrites, LastIndex: lost.LastIndex, LeaderlessSeconds: lost.LeaderlessFor.Seconds(),
			IsInterrupted: lost.IsInterrupted, IsRebuilt: lost.IsRebuilt, SupersededNodes: listNames(lost.SupersededStores),
			AbsentVoters: listNames(lost.AbsentVoters), HasMajority: lost.HasMajority, UnrestoredSurvivors: listNames(lost.UnrestoredSurvivors),
			RolledBackSurvivors: listNames(lost.RolledBackSurvivors), IsRangeRolledBack: lost.IsRangeRolledBack, OverlappingShard: lost.OverlappingShard,
		}
		if lost.Err != nil {
			shard.Error = lost.Err.Error()
		}
		shards = append(shards, shard)
	}
	return shards, nil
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
	var voters, superseding, superseded, stopped []topology.StoreID
	var descriptions []string
	var survey sync.WaitGroup
	if hasRebuiltShard(recoverer.View.Snapshot().Map) {
		survey.Go(func() { stopped = journal.ListStoresAwaitingReactivation(ctx, recoverer.Transport, recoverer.View) })
	}
	for _, lost := range journal.FindLostShards(ctx, recoverer.Transport, recoverer.View) {
		if lost.IsRangeRolledBack && lost.OverlappingShard == 0 {
			descriptions = append(descriptions, fmt.Sprintf("shard %d was rolled back to before a split or a merge: "+
				"bring back the newer journal disks, or run 'tyto recover'", lost.Shard.Id))
		} else if len(lost.AbsentVoters) > 0 {
			shards, voters = append(shards, lost.Shard.Id), append(voters, lost.AbsentVoters...)
		}
		if len(lost.SupersededStores) > 0 {
			superseding, superseded = append(superseding, lost.Survivors...), append(superseded, lost.SupersededStores...)
		}
	}
	listNames := func(stores []topology.StoreID) []string {
		return slices.Compact(slices.Sorted(slices.Values(listNodeNames(recoverer.View.Snapshot(), stores))))
	}
	if len(shards) > 0 {
		descriptions = append(descriptions,
			fmt.Sprintf("shards %v wait for their voters on %s, which may hold acknowledged writes", shards, strings.Join(listNames(voters), ", ")))
	}
	if len(superseding) > 0 {
		descriptions = append(descriptions, DescribeSupersededNodes(listNames(superseding), listNames(superseded)))
	}
	if survey.Wait(); len(stopped) > 0 {
		descriptions = append(descriptions, fmt.Sprintf("a rebuild on unreachable nodes has superseded the replicas on %s: start those nodes, "+
			"or give up their writes with 'tyto recover --confirm --accept-data-loss' (see \"Two rebuilds\" in docs/operations.md)",
			strings.Join(listNames(stopped), ", ")))
	}
	return strings.Join(descriptions, "; ")
}

// DescribeSupersededNodes gives the operator's choices when survivors, which have no majority, stop the replicas on superseded.
func DescribeSupersededNodes(survivors, superseded []string) string {
	return fmt.Sprintf("a rebuild on %[1]s has superseded the replicas on %[2]s: to keep the writes of %[1]s, start the absent voters "+
		"or run 'tyto recover --confirm --accept-data-loss'; to keep those of %[2]s, stop %[1]s (see \"Two rebuilds\" in docs/operations.md)",
		strings.Join(survivors, ", "), strings.Join(superseded, ", "))
}

// addAbsentVoters extends the error of a call to the controller, whose own shard may be lost. This node cannot
// tell that from being on the minority side of a partition, where a rebuild would fork the shards.
func addAbsentVoters(ctx context.Context, backend Backend, cause error) error {
	cause = fmt.Errorf("this node cannot reach the controller, and may be cut off from a working cluster: run 'tyto status' on the "+
		"other nodes, and if it works there, repair the network and do not run 'tyto recover' here. As seen from this node, %w", cause)
	if recoverer, err := backend.GetRecoverer(); err == nil && ctx.Err() == nil {
		if description := describeAbsentVoters(ctx, recoverer); description != "" {
			return fmt.Errorf("%w; %s", cause, description)
		}
	}
	return cause
}

func (s *Status) reportAbsentVoters(ctx context.Context, recoverer Recoverer) {
	if !slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool { return shard.Leader == "" }) {
		return
	}
	if description := describeAbsentVoters(ctx, recoverer); description != "" {
		s.addProblem("%s", description)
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
	if overlapped := survey.ListOverlappedShards(topology.NewSnapshot(clusterMap)); len(overlapped) > 0 {
		s.addProblem("shards %v overlap a shard that was rebuilt after they had absorbed it (see \"A partial rebuild\" in docs/operations.md)", overlapped)
	}
	if forked := survey.ListForkedShards(); len(forked) > 0 {
		s.addProblem("shards that two groups serve since 'tyto recover --accept-data-loss': %v (stop the nodes of one group)", forked)
	}
}

// Recover lists the lost shards, and rebuilds those that options allows.
func (c Client) Recover(ctx context.Context, options RecoverOptions) ([]LostShard, error) {
	return callJSON[[]LostShard](ctx, c, http.MethodPost, "/v1/recover", options)
}
