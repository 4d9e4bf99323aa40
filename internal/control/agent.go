package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	transferTimeout = 3 * time.Second
	// redirectPeriod is how long a stopping node stays after a handover, to learn of the successor and redirect the gateways to it.
	redirectPeriod = 100 * time.Millisecond
	// replacementTimeout covers a snapshot of a large shard. An interrupted replacement is resumed.
	replacementTimeout = 30 * time.Minute
)

// Agent is a node's link to the controller. It sends heartbeats, installs the maps that come back,
// and executes the controller's actions on the shards that the node leads.
type Agent struct {
	config Config
	client *Client
	// describeNode returns a heartbeat with the fields that other packages know.
	describeNode func() *HeartbeatRequest

	isStopping atomic.Bool
	// heartbeatCount counts the heartbeats that the controller has accepted.
	heartbeatCount atomic.Uint64
	// clusterLoad is the last HeartbeatResponse.ClusterLoad.
	clusterLoad atomic.Uint64

	// nextMergeRequest is the earliest time at which the resizer asks for a merge after a refusal.
	nextMergeRequest time.Time

	mutex      sync.Mutex
	busyShards map[topology.ShardID]bool
	// shardLoads has ShardReport.Load of the shards that the node leads.
	shardLoads map[topology.ShardID]uint32
	// unreachableNodes is HeartbeatRequest.UnreachableNodes.
	unreachableNodes map[topology.NodeID]bool
	actions          sync.WaitGroup
	// leaderlessCount is HeartbeatResponse.LeaderlessShardCount, as of leaderlessCountTime.
	leaderlessCount     uint32
	leaderlessCountTime clock.Instant
}

// NewAgent returns an agent that does nothing until Run is called.
func NewAgent(config Config, client *Client, describeNode func() *HeartbeatRequest) *Agent {
	return &Agent{
		config: config, client: client, describeNode: describeNode, busyShards: map[topology.ShardID]bool{},
		unreachableNodes: map[topology.NodeID]bool{}, leaderlessCountTime: config.Clock.Now(),
	}
}

// GetHeartbeatCount returns the number of heartbeats that the controller has accepted.
func (a *Agent) GetHeartbeatCount() uint64 { return a.heartbeatCount.Load() }

// Run sends heartbeats until ctx ends or the controller refuses the node, which it returns.
func (a *Agent) Run(ctx context.Context) error {
	defer a.actions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var liveness *topology.Liveness
	var livenessVersion uint64
	var acknowledgedReports shardReports
	var revocations revocationReporter
	var backoff leaderBackoff
	// lastContact is when the node sent its last accepted heartbeat, or 0.
	var lastContact clock.Instant
	isInContact, timeouts := true, heldTimeouts{}
	for previousMap := a.config.View.Snapshot().Map; ; {
		request := a.describeNode()
		baseMap := a.config.View.Snapshot().Map
		if isRootRebuiltSince(previousMap, baseMap.Shards[0]) || !baseMap.IncludesVersion(previousMap.Version, previousMap.GetNonce()) {
			// No shard refuses a bucket whose creation a rebuild has lost or superseded.
			a.config.Metadata.ForgetBuckets()
		}
		previousMap = baseMap
		request.MapVersion, request.MapNonce, request.LivenessVersion = baseMap.Version, baseMap.GetNonce(), livenessVersion
		request.Registration.NodeId = a.config.View.SelfID()
		request.Shards, request.IsStopping = a.ReportShards(), a.isStopping.Load()
		sentReports := acknowledgedReports.encodeDelta(request)
		revocations.report(request, a.config.View, a.heartbeatCount.Load())
		request.UnreachableNodes = a.listUnreachableNodes()
		if store := a.config.GetStore(); store != nil {
			request.DivergedShards = append(request.DivergedShards, store.ListDivergedShards()...)
			request.BlockedShards = store.ListBlockedShards(baseMap.Shards)
			request.TimedOutStores = timeouts.listUnheldStores(store.GetTimedOutStores(), baseMap)
			backoff.recordHandover(store.GetLastHandoverTime())
		}
		backoff.describeTo(request, a.config.Clock.Now())
		request.WallUnixMilliseconds = a.config.Clock.Wall().UnixMilli()
		requested := a.config.Clock.Now()
		response, err := a.client.sendHeartbeat(ctx, request)
		if _, isRefusal := errors.AsType[*RefusalError](err); isRefusal {
			return err
		}
		if err == nil && response.NeedsAllReports {
			acknowledgedReports = shardReports{}
			continue
		}
		if isInContact != (err == nil) && ctx.Err() == nil {
			isInContact = err == nil
			a.config.Logger.Info("contact with the controller changed", "in_contact", isInContact, "error", err)
		}
		interval := heartbeatInterval
		if err == nil {
			if uptime := time.Duration(response.UptimeNanoseconds); lastContact != 0 && uptime != 0 &&
				uptime < clock.AddDriftMargin(a.config.Clock.Now().Sub(lastContact)) {
				// The controller has started since, possibly on restored disks that never had a cached bucket or term.
				a.config.Metadata.ForgetBuckets()
				a.config.Metadata.ForgetRoutes()
			}
			lastContact = requested
			a.config.CappedClock.recordMajorityTime(response.MajorityUnixMilliseconds, response.ConfirmedUnixMilliseconds, requested)
			// A new map is acknowledged early, since an operator's command may be waiting for that.
			newMap := response.Map
			if response.MapDelta != nil {
				newMap = topology.ApplyDelta(baseMap, response.MapDelta)
			}
			if a.config.View.Update(newMap) {
				interval /= 8
			}
			if !response.IsMapUnconfirmed && !a.config.CappedClock.needsMajorityTime() {
				a.config.KeyLease.Renew(requested)
			}
			if response.Liveness != nil {
				liveness = applyLiveness(liveness, response)
				a.config.View.SetLiveness(liveness)
			}
			if livenessVersion, acknowledgedReports = response.LivenessVersion, sentReports; response.ReportsId != sentReports.id {
				acknowledgedReports = shardReports{}
			}
			a.clusterLoad.Store(response.ClusterLoad)
			a.recordLeaderlessCount(response.LeaderlessShardCount)
			a.heartbeatCount.Add(1)
			for _, action := range response.Actions {
				a.startAction(ctx, action)
			}
		} else {
			interval /= 4
		}
		if !clock.Sleep(ctx, interval) {
			return nil
		}
	}
}

func (a *Agent) listLedReplicas() []*journal.Replica {
	if store := a.config.GetStore(); store != nil {
		return store.ListLedReplicas()
	}
	return nil
}

func (a *Agent) findReplica(shard topology.ShardID) *journal.Replica {
	if store := a.config.GetStore(); store != nil {
		return store.Replica(shard)
	}
	return nil
}

func listCaughtUpVoters(status journal.Status) []topology.StoreID {
	var voters []topology.StoreID
	for _, follower := range status.Followers {
		if follower.IsCaughtUp && !follower.IsLearner {
			voters = append(voters, follower.Store)
		}
	}
	return voters
}

func listSlowVoters(status journal.Status) []topology.StoreID {
	var voters []topology.StoreID
	for _, follower := range status.Followers {
		if follower.IsSlow {
			voters = append(voters, follower.Store)
		}
	}
	return voters
}

// ReportShards describes the shards that the node leads.
func (a *Agent) ReportShards() []*ShardReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var reports []*ShardReport
	for _, replica := range a.listLedReplicas() {
		if status := replica.Status(); status.IsServing {
			reports = append(reports, &ShardReport{
				Shard: status.Shard, Term: status.Term, SizeBytes: status.SizeBytes,
				LiveVoters: append(listCaughtUpVoters(status), status.Leader),
				SlowVoters: listSlowVoters(status),
				IsBusy:     a.busyShards[status.Shard.Id] || status.IsChangingVoters,
				Load:       a.shardLoads[status.Shard.Id],
			})
		}
	}
	return reports
}

// startAction ignores an action that is outdated or whose shard is busy. The controller repeats
// whatever is still needed.
func (a *Agent) startAction(ctx context.Context, action *ShardAction) {
	replica := a.findReplica(action.ShardId)
	if replica == nil || replica.Shard().GetGeneration() != action.Generation || !a.reserveShard(action.ShardId) {
		return
	}
	a.actions.Go(func() {
		defer a.releaseShard(action.ShardId)
		for _, step := range action.listSteps() {
			err := a.executeAction(ctx, replica, step)
			a.config.Logger.Info("shard action ended", "shard", action.ShardId,
				"replaced_store", step.ReplacedStore, "target_store", step.TargetStore, "error", err)
			if err != nil || a.isStopping.Load() {
				return
			}
		}
	})
}

// reserveShard marks shard busy, and returns false if it already is.
func (a *Agent) reserveShard(shard topology.ShardID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isFree := !a.busyShards[shard]
	a.busyShards[shard] = true
	return isFree
}

func (a *Agent) releaseShard(shard topology.ShardID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.busyShards, shard)
}

func (a *Agent) executeAction(ctx context.Context, replica *journal.Replica, action *ShardAction) error {
	if action.ReplacedStore == 0 && !action.IsAddition {
		ctx, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		return replica.TransferLeadership(ctx, action.TargetStore)
	}
	replacementContext, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	// A target that fails while it catches up would otherwise block the shard's next replacement.
	a.actions.Go(func() {
		if isUnreachable := a.watchTarget(replacementContext, action.TargetStore); isUnreachable {
			a.reportUnreachable(ctx, topology.GetStoreNode(action.TargetStore))
		}
		cancel()
	})
	return replica.ReplaceVoter(replacementContext, action.ReplacedStore, action.TargetStore)
}

// HandOverLeadership moves every shard that the node leads to another voter, before a planned stop.
func (a *Agent) HandOverLeadership(ctx context.Context) {
	a.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var transfers sync.WaitGroup
	if store := a.config.GetStore(); store != nil {
		transfers.Go(func() { store.DeclineReadLeases(ctx) })
	}
	for _, replica := range a.listLedReplicas() {
		status := replica.Status()
		if voters := listCaughtUpVoters(status); status.IsLeader && len(voters) > 0 {
			transfers.Go(func() {
				if err := replica.TransferLeadership(ctx, voters[rand.IntN(len(voters))]); err != nil {
					a.config.Logger.Warn("cannot hand over leadership", "shard", replica.ShardID(), "error", err)
				} else {
					clock.Sleep(ctx, redirectPeriod)
				}
			})
		}
	}
	transfers.Wait()
}
