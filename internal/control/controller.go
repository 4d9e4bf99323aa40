package control

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	heartbeatInterval = 400 * time.Millisecond
	heartbeatTimeout  = 2 * time.Second
	// downThreshold is the silence after which a node is reported down.
	downThreshold = 2500 * time.Millisecond
	// stableThreshold is how long a node must be up before balancing gives it work.
	stableThreshold = 5 * time.Second
	// settleTime lets the heartbeats reflect an action or a new controller before anything relies on them.
	settleTime    = 3 * heartbeatInterval
	roundInterval = 100 * time.Millisecond
	// epochAgeResolution is how many times in an epoch a controller that has just started stores the epoch's age.
	epochAgeResolution = 10

	// DefaultVoterGracePeriod is the default of Config.VoterGracePeriod.
	DefaultVoterGracePeriod = time.Minute
	// DefaultEpochInterval is the default of Config.EpochInterval.
	DefaultEpochInterval = 10 * time.Minute
)

// Config is shared by a node's Controller and Agent.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	KeyLease  *KeyLease
	Metadata  *metadataclient.Client
	Clock     clock.Clock
	Logger    *slog.Logger
	// CappedClock receives the time of the majority from each heartbeat.
	CappedClock *CappedClock
	// GetStore returns the node's journal store, or nil while it has none.
	GetStore func() *journal.Store
	// VoterGracePeriod is how long a node may be down before its voters move to other nodes of its zone.
	VoterGracePeriod time.Duration
	// EpochInterval is how often the extent allocation epoch advances.
	EpochInterval time.Duration
	// MasterKeys may be nil.
	MasterKeys *encryption.Keyring
	// ListUsedMasterKeys returns the sorted IDs of the keys that records are known to need. It makes no call.
	ListUsedMasterKeys func() []uint64
	// SplitLoad is ResizeConfig.SplitLoad.
	SplitLoad float64
}

// Controller does nothing unless the local replica leads the root shard. It changes the map only by
// compare-and-set in the journal, so a deposed controller that is still running does no harm.
type Controller struct {
	config Config
	// writeSlot admits one change of the map at a time, since concurrent ones would only conflict.
	writeSlot chan struct{}

	mutex sync.Mutex
	// observations is nil unless this node is the controller.
	observations *observations
}

// NewController registers the controller's handlers. Run must be called for them to serve.
func NewController(config Config) *Controller {
	controller, start := &Controller{config: config, writeSlot: make(chan struct{}, 1)}, config.Clock.Now()
	heartbeatMethod.Handle(config.Transport, func(ctx context.Context, _ rpc.Peer, request *HeartbeatRequest) (*HeartbeatResponse, error) {
		response := &HeartbeatResponse{IsMapUnconfirmed: !config.hasCurrentMap(), UptimeNanoseconds: int64(config.Clock.Now().Sub(start))}
		response.Outcome = buildOutcome(controller.handleHeartbeat(ctx, request, response))
		response.Map, response.MapOffer = offerMap(config.Transport, config.View, response.Map)
		return response, nil
	})
	changeMethod.Handle(config.Transport, func(ctx context.Context, _ rpc.Peer, request *ChangeRequest) (*ChangeResponse, error) {
		return &ChangeResponse{Outcome: buildOutcome(controller.handleChange(ctx, request))}, nil
	})
	reportsMethod.Handle(config.Transport, func(ctx context.Context, _ rpc.Peer, request *ReportsRequest) (*ReportsResponse, error) {
		response := &ReportsResponse{}
		response.Outcome = buildOutcome(controller.handleReports(ctx, request, response))
		response.Map, response.MapOffer = offerMap(config.Transport, config.View, response.Map)
		return response, nil
	})
	resizeMethod.Handle(config.Transport, controller.handleResize)
	return controller
}

// Run does the controller's periodic work until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	// checkedVersion is that of the view when this controller last compared it with the stored map, or 0.
	var checkedVersion uint64
	var checkedMasterKeys []uint64
	// Followers time the epoch too, or a change of the controller would start its interval again.
	var epoch uint32
	var epochStart clock.Instant
	for start := c.config.Clock.Now(); clock.Sleep(ctx, roundInterval); {
		term := c.config.getRootStatus().Term
		snapshot, now := c.config.View.Snapshot(), c.config.Clock.Now()
		if snapshot.Epoch != epoch {
			epoch, epochStart = snapshot.Epoch, now
		}
		storedAge := time.Duration(snapshot.EpochAgeNanoseconds)
		epochStart = min(epochStart, now.Add(-storedAge))
		var changes mapChanges
		c.mutex.Lock()
		if term == 0 {
			c.observations = nil
			c.config.KeyLease.loadedTerm.Store(0)
		} else {
			if c.observations == nil || c.observations.term != term {
				c.observations, checkedVersion = newObservations(term, c.config.View, now), 0
			}
			c.observations.recentMaps.add(snapshot.Map)
			c.observations.refreshLiveness(snapshot, now)
			c.observations.majorityTime = c.observations.computeMajorityTime(snapshot, now)
			c.observations.planActions(snapshot, now, &c.config)
			changes = c.observations.collectChanges(snapshot, now, now.Sub(epochStart), c.config.EpochInterval)
			// Processes that each run for less than an epoch add up their times in the map.
			if age, interval := now.Sub(epochStart), c.config.EpochInterval; now.Sub(start) < interval && age-storedAge > interval/epochAgeResolution {
				changes.agedEpoch, changes.epochAge = epoch, age
			}
		}
		c.mutex.Unlock()
		if usedIDs := c.config.ListUsedMasterKeys(); !slices.Equal(usedIDs, checkedMasterKeys) {
			checkedVersion, checkedMasterKeys = 0, usedIDs
		}
		hasNewIncarnation := c.config.View.GetIncarnation().Compare(snapshot.ClusterIncarnation) > 0
		if term != 0 && (checkedVersion != snapshot.Version || !changes.isEmpty() || hasNewIncarnation) {
			checkedVersion = snapshot.Version
			if err := c.updateMap(ctx, changes.apply); err != nil && ctx.Err() == nil {
				checkedVersion = 0
				c.config.Logger.Warn("cannot update the cluster map", "error", err)
			}
		}
	}
}

// getRootStatus returns the status of the local replica if it serves the root shard, or the zero value.
func (c *Config) getRootStatus() journal.Status {
	if store := c.GetStore(); store != nil {
		if replica := store.Replica(topology.RootShardID); replica != nil {
			if status := replica.Status(); status.IsServing {
				return status
			}
		}
	}
	return journal.Status{}
}

// updateMap applies change to the stored map, and installs the result in the view.
func (c *Controller) updateMap(ctx context.Context, change func(*topology.Map) error) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	select {
	case c.writeSlot <- struct{}{}:
		defer func() { <-c.writeSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := c.tryUpdateMap(ctx, change); !errors.Is(err, metadata.ErrConflict) {
			return err
		}
	}
}

func (c *Controller) tryUpdateMap(ctx context.Context, change func(*topology.Map) error) error {
	view, term := c.config.View, c.config.getRootStatus().Term
	stored, err := readStoredMap(ctx, c.config.Metadata)
	if err != nil {
		return err
	}
	// The view is ahead of the row before that is first written, and after the root shard has lost writes.
	// If it is ahead for another reason, the swap fails.
	loaded := view.Snapshot().Map
	isViewOutdated := !stored.isIncludedIn(loaded)
	if isViewOutdated {
		if loaded, err = stored.loadMap(ctx, view.Paginate(loaded).Pages); err != nil {
			// A deletion that was delayed across a rebuild can remove a page. The next change restores it.
			c.fetchNewestMap(ctx)
			return err
		}
		view.Update(loaded)
	}
	root := c.config.getRootStatus().Shard
	if root == nil {
		return errNotController
	}
	if isRootRebuiltSince(view.Snapshot().Map, root) {
		c.fetchNewestMap(ctx)
	}
	base := view.Snapshot().Map
	changed := base.CloneSharingShards()
	isLostHistory := isViewOutdated && !stored.isIncludedIn(base) && !isRootRebuiltSince(loaded, root)
	if isLostHistory {
		// The view is of a history that a rollback has lost, and lacks changes that the row has.
		changed = loaded.CloneSharingShards()
		keepLostRanges(changed, base)
		supersedeLostMaps(changed, base.Version, base.Epoch)
	}
	if isRootRebuiltSince(changed, root) {
		recordRootRebuild(changed, root)
	} else if !isLostHistory {
		c.config.KeyLease.recordLoad(term)
	}
	if adopted := view.GetIncarnation(); adopted.Compare(changed.ClusterIncarnation) > 0 {
		publishIncarnation(changed, adopted)
	}
	earlierKeys := slices.Clone(changed.AccessKeys)
	if err := applyAndRecordMembership(changed, change); err != nil {
		return err
	}
	if hasRemovedOrChangedKey(earlierKeys, changed.AccessKeys) {
		advanceRevocationVersion(changed, c.config.CappedClock.Wall())
	}
	updateMasterKeys(changed, c.config.MasterKeys, c.config.ListUsedMasterKeys())
	if base.Version == stored.getMapVersion() && changed.EqualVT(base) {
		return nil
	}
	changed.AdvanceVersion()
	if err := stored.replaceMap(ctx, changed, view.Paginate(base)); err != nil {
		return err
	}
	view.Update(changed)
	c.config.KeyLease.recordLoad(term)
	return nil
}

// waitUntil polls isDone, under the mutex, for as long as this node is the controller.
func (c *Controller) waitUntil(ctx context.Context, isDone func(*observations) (bool, error)) error {
	for {
		done, err := false, errNotController
		c.mutex.Lock()
		if c.observations != nil {
			done, err = isDone(c.observations)
		}
		c.mutex.Unlock()
		if done || err != nil {
			return err
		}
		if !clock.Sleep(ctx, roundInterval/4) {
			return ctx.Err()
		}
	}
}

// handleHeartbeat answers once the map reflects the sender's registration.
func (c *Controller) handleHeartbeat(ctx context.Context, request *HeartbeatRequest, response *HeartbeatResponse) error {
	registration := request.GetRegistration()
	if registration.GetName() == "" {
		return newRefusal("the heartbeat has no node name")
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	if err := c.waitUntil(ctx, func(*observations) (bool, error) { return true, nil }); err != nil {
		return err
	}
	probed := c.config.View.Snapshot().FindNodeByName(registration.Name)
	isSoleProcess, err := c.probeRegistered(ctx, probed, registration)
	if err != nil {
		return err
	}
	isQueued := false
	return c.waitUntil(ctx, func(observed *observations) (bool, error) {
		snapshot, now := c.config.View.Snapshot(), c.config.Clock.Now()
		if hasForeignMap(request, snapshot.Map) {
			observed.foreignHeartbeat = request
			return false, nil
		}
		node := snapshot.FindNodeByName(registration.Name)
		if !isRegistered(node, registration) || node.IsUpgradePending != isUpgradePending(snapshot.Map, registration) {
			if isQueued {
				return false, nil
			}
			if err := checkRegistration(snapshot.Map, registration); err != nil {
				return false, err
			}
			if node != nil && node.Incarnation != registration.Incarnation {
				if node.Incarnation != probed.GetIncarnation() {
					return false, errNotController // The sender's retry probes the process that has registered meanwhile.
				}
				if !isSoleProcess && observed.getDowntime(node.Id, now) == 0 {
					return false, nil // The registered process may be running, although it did not answer.
				}
			}
			observed.registrations[registration.Name], isQueued = registration, true
			return false, nil
		}
		if response.NeedsAllReports = !decodeDelta(request, observed.nodes[node.Id].heartbeat); response.NeedsAllReports {
			return true, nil
		}
		observed.recordHeartbeat(node.Id, request, now)
		response.ReportsId = request.ReportsId
		if snapshot.Version > request.MapVersion {
			if response.MapDelta = observed.recentMaps.getDelta(request.MapVersion, request.MapNonce, snapshot.Map); response.MapDelta == nil {
				response.Map = snapshot.Map
			}
		}
		observed.liveness.describeTo(request, response)
		if wall, isKnown := observed.majorityTime.extrapolateTo(now); isKnown {
			response.MajorityUnixMilliseconds, response.ConfirmedUnixMilliseconds = wall.UnixMilli(), observed.majorityTime.confirmed
		}
		response.Actions, response.ClusterLoad = observed.actions[node.Id], uint64(observed.loads.clusterLoad)
		response.LeaderlessShardCount = observed.leaderless.count
		delete(observed.actions, node.Id)
		return true, nil
	})
}

func (c *Controller) handleReports(ctx context.Context, request *ReportsRequest, response *ReportsResponse) error {
	return c.waitUntil(ctx, func(observed *observations) (bool, error) {
		snapshot, now := c.config.View.Snapshot(), c.config.Clock.Now()
		response.Map, response.ControllerNode = snapshot.Map, c.config.View.SelfID()
		response.Heartbeats = observed.getHeartbeats(now)
		limitReports(response, request.FirstNode)
		return observed.isComplete(snapshot, now), nil
	})
}

// limitReports reduces response to about maxInlineBytes of heartbeats, starting at firstNode.
func limitReports(response *ReportsResponse, firstNode topology.NodeID) {
	heartbeats, totalBytes := response.Heartbeats, 0
	response.Heartbeats, response.NextNode = map[topology.NodeID]*HeartbeatRequest{}, 0
	for _, node := range slices.Sorted(maps.Keys(heartbeats)) {
		if totalBytes >= maxInlineBytes {
			response.Map, response.NextNode = nil, node
			return
		}
		if node >= firstNode {
			response.Heartbeats[node] = heartbeats[node]
			totalBytes += heartbeats[node].SizeVT()
		}
	}
}

func (c *Controller) handleChange(ctx context.Context, request *ChangeRequest) error {
	term := c.config.getRootStatus().Term
	if term == 0 {
		return errNotController
	}
	// This is a change of its own, because the revocation that it accompanies may be a repeated one, which is refused.
	if request.AssumesRemovedNodesStopped {
		if err := c.updateMap(ctx, markRemovedNodesStopped); err != nil {
			return err
		}
	}
	err := c.updateMap(ctx, func(clusterMap *topology.Map) error {
		if node := request.GetRemoveNode(); node != 0 {
			if err := c.checkRemoval(clusterMap, node); err != nil {
				return err
			}
		}
		if request.GetAddAccessKey() != nil {
			purgeExpiredKeys(clusterMap, c.config.CappedClock.Wall())
		}
		return applyChange(clusterMap, request, c.config.MasterKeys)
	})
	version := c.config.View.Snapshot().Version
	ctx, cancel := context.WithTimeout(ctx, downThreshold)
	defer cancel()
	// A repeated revocation is refused, and waits too, because the first attempt may have ended before its wait.
	_, isRefusal := errors.AsType[*RefusalError](err)
	if (request.GetAddAccessKey() != nil || request.GetSetGrants() != nil || request.GetAnnounceDefaultEncryption()) && err == nil ||
		request.GetRevokeAccessKey() != "" && (err == nil || isRefusal) {
		// A later controller may have read the map before the change. The client's retry makes it read again.
		if c.config.getRootStatus().Term != term {
			return errNotController
		}
		if err := c.waitForKeyLeases(ctx, version, request.restrictsKeys()); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	// The change is committed, so neither a slow node nor a lost leadership is a failure.
	_ = c.waitUntil(ctx, func(observed *observations) (bool, error) {
		now := c.config.Clock.Now()
		heartbeats := slices.Collect(maps.Values(observed.getHeartbeats(now)))
		isComplete := observed.isComplete(c.config.View.Snapshot(), now)
		return isComplete && !slices.ContainsFunc(heartbeats, func(heartbeat *HeartbeatRequest) bool { return heartbeat.MapVersion < version }), nil
	})
	return nil
}
