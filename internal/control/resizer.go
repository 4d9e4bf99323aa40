package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// DefaultSplitBytes holds several million objects, and is sent as a snapshot in about ten seconds.
	DefaultSplitBytes = 512 << 20
	// DefaultMergeDelay is the default of ResizeConfig.MergeDelay.
	DefaultMergeDelay = 10 * time.Minute

	// By default a shard splits above splitLoadFactor times the cluster's load per node, so that the number of
	// leaders with load follows the number of nodes. See journal/decisions/load-levelling.md.
	splitLoadFactor = 2
	minSplitLoad    = 6000
	// Nodes of one machine use sharedSplitLoadFactor, because a busy leader there can use the cores of the others.
	sharedSplitLoadFactor = 4
	// The minimum is higher on few nodes: sharedSplitLoad divided by their number, up to maxMinSplitLoad. Their gateways
	// batch well while a shard has that load, and each further shard adds its own rounds and Raft messages. See
	// journal/decisions/read-rounds.md.
	sharedSplitLoad, maxMinSplitLoad = 720_000, 30_000
	// On separate machines, separateSplitLoad replaces sharedSplitLoad, because the busiest machine sets the latency there.
	// See journal/decisions/new-bucket.md.
	separateSplitLoad = 216_000
	// Above that minimum, the default is at most smallClusterSplitLoad on nine nodes, and that limit falls with their number to
	// largeClusterSplitLoad. More gateways send the same accesses in more messages, which are what a leader pays for.
	smallClusterSplitLoad, largeClusterSplitLoad = 60_000, 10_000
	// From manyMachineCount separate machines, a leader pays more for its gateways than for its accesses. The default is then
	// manyMachineSplitLoadFactor times the load per node, from minSplitLoadPerMachine times their number, up to
	// manyMachineMinSplitLoad, to manyMachineMaxSplitLoad. So an overload of all shards splits none. Up to twice that load, a split
	// needs manyMachineHotIntervalCount intervals in a row, in which the leader learns the cluster's new load.
	// See journal/decisions/moving-load.md.
	manyMachineCount, manyMachineSplitLoadFactor, minSplitLoadPerMachine = 60, 4, 125
	manyMachineMinSplitLoad, manyMachineMaxSplitLoad                     = 15_000, 40_000
	manyMachineHotIntervalCount                                          = 4
	// One decision divides a shard into at most maxPartCount parts, each with about partLoadShare of the split load
	// and at least minPartSampleCount sampled keys.
	maxPartCount       = 8
	partLoadShare      = 0.75
	minPartSampleCount = 12
	// Up to twice the split load, the mean of about meanLoadIntervalCount intervals must exceed it too. The backlog
	// after a stall of the leader would otherwise split the shard.
	meanLoadIntervalCount = 4
	// scanLoad is the load of one listing, in accesses of single keys.
	scanLoad = 15
	// A load below minHotLoad is reported in multiples of coldLoadResolution, with idleLoad in place of 0.
	coldLoadResolution, idleLoad = 100, 1
	// minSplitKeyCount is the number of key accesses in an interval that a split needs if listings make the shard
	// exceed the split load. A listing may scan both halves, so the splits would otherwise not end.
	minSplitKeyCount = 64
	// A shard may merge below the highest split load divided by coldLoadDivisor.
	coldLoadDivisor = 100
	// Each part of a split must get at least minPartShare of an equal share of the load.
	minPartShare = 0.4
	// nodesPerExtentShard spreads repair and compaction, which the leaders of the extent shards run.
	nodesPerExtentShard = 8
	// The resizer looks at the loads checksPerInterval times in an interval, so that a sudden one ends it early.
	checksPerInterval = 4
	resizeTimeout     = time.Minute
	// Shard IDs are random, so that a split needs no controller. They stay exact as JSON numbers.
	minRandomShardID, maxRandomShardID = 1 << 20, 1 << 53
)

// ResizeConfig sets when a leader splits or merges its shard. Zero values select defaults.
type ResizeConfig struct {
	Interval time.Duration
	// SplitBytes is the size of the tables above which a shard splits.
	SplitBytes uint64
	// SplitLoad is the number of key accesses a second above which a shard splits. Its default
	// depends on the number of nodes and on their load.
	SplitLoad float64
	// A shard merges when it has been cold for MergeDelay and holds at most MergeBytes.
	MergeDelay time.Duration
	MergeBytes int
}

func (c *ResizeConfig) applyDefaults() {
	c.Interval = cmp.Or(c.Interval, time.Second)
	c.SplitBytes = cmp.Or(c.SplitBytes, DefaultSplitBytes)
	c.MergeDelay = cmp.Or(c.MergeDelay, DefaultMergeDelay)
	c.MergeBytes = cmp.Or(c.MergeBytes, int(min(journal.MaxMergeBytes/2, c.SplitBytes/8)))
}

type clusterSize struct {
	// nodeCount counts the nodes with a store.
	nodeCount int
	// isOneMachine is true if the addresses of all nodes have the same host, so that they share its cores.
	isOneMachine bool
}

func measureCluster(snapshot *topology.Snapshot) clusterSize {
	getHost := func(node *topology.Node) string {
		return node.Address[:max(0, strings.LastIndexByte(node.Address, ':'))]
	}
	hasOtherHost := slices.ContainsFunc(snapshot.Nodes, func(node *topology.Node) bool { return getHost(node) != getHost(snapshot.Nodes[0]) })
	return clusterSize{nodeCount: countStoreNodes(snapshot), isOneMachine: !hasOtherHost}
}

func (s clusterSize) hasManyMachines() bool {
	return !s.isOneMachine && s.nodeCount >= manyMachineCount
}

func (c *ResizeConfig) getSplitLoad(size clusterSize, clusterLoad float64) float64 {
	if size.hasManyMachines() {
		minimum := float64(min(minSplitLoadPerMachine*size.nodeCount, manyMachineMinSplitLoad))
		return cmp.Or(c.SplitLoad, max(minimum, min(manyMachineMaxSplitLoad, manyMachineSplitLoadFactor*clusterLoad/float64(size.nodeCount))))
	}
	const minNodeCount = topology.ZoneCount * topology.VotersPerZone
	nodeCount, dividend, factor := max(minNodeCount, size.nodeCount), separateSplitLoad, float64(splitLoadFactor)
	if size.isOneMachine {
		dividend, factor = sharedSplitLoad, sharedSplitLoadFactor
	}
	limit := float64(max(largeClusterSplitLoad, smallClusterSplitLoad*minNodeCount/nodeCount))
	minimum := float64(min(max(minSplitLoad, dividend/nodeCount), maxMinSplitLoad))
	return cmp.Or(c.SplitLoad, max(minimum, min(limit, factor*clusterLoad/float64(nodeCount))))
}

// shardHistory is what a leader remembers of one range between intervals. It does no I/O.
type shardHistory struct {
	// hotKeys is the sample of the previous interval if that exceeded the split load, and otherwise nil.
	hotKeys [][]byte
	// hotIntervalCount counts such intervals in a row.
	hotIntervalCount int
	coldFor          time.Duration
	// load is that of the previous interval, in key accesses a second, if isMeasured.
	load       float64
	isMeasured bool
	// meanLoad is the moving average of load.
	meanLoad float64
	// intervalStart is when the replica's load was last taken.
	intervalStart time.Time
}

// hasIntervalEnded is true after half of the usual interval for a shard with twice splitLoad, and for the first
// measurement of a hot one. Shorter samples would split keys that are ordered by the second.
func (h *shardHistory) hasIntervalEnded(interval time.Duration, splitLoad float64, accessCount uint64, now time.Time) bool {
	elapsed, minLoad := now.Sub(h.intervalStart), 2*splitLoad
	if !h.isMeasured {
		minLoad = min(minLoad, minHotLoad)
	}
	return elapsed >= interval || elapsed >= interval/2 && float64(accessCount) >= minLoad*elapsed.Seconds()
}

// resize is at most one decision.
type resize struct {
	// splitKeys are in ascending order.
	splitKeys      [][]byte
	isSplitBySize  bool
	isMergeAttempt bool
}

func (h *shardHistory) planResize(config ResizeConfig, snapshot *topology.Snapshot, clusterLoad float64, status journal.Status, load journal.Load) resize {
	h.load = float64(load.KeyCount+scanLoad*load.ScanCount) / config.Interval.Seconds()
	if !h.isMeasured {
		h.meanLoad, h.isMeasured = h.load, true
	}
	h.meanLoad += (h.load - h.meanLoad) / meanLoadIntervalCount
	shard, size := status.Shard, measureCluster(snapshot)
	previousKeys, splitLoad := h.hotKeys, config.getSplitLoad(size, max(clusterLoad, h.load))
	hasKeyLoad := float64(load.KeyCount) >= min(minSplitKeyCount, splitLoad*config.Interval.Seconds())
	if h.hotKeys = nil; h.load > splitLoad && hasKeyLoad {
		h.hotKeys = load.Keys
		h.hotIntervalCount++
	} else {
		h.hotIntervalCount = 0
	}
	if h.coldFor += config.Interval; h.load*coldLoadDivisor > config.getSplitLoad(size, math.Inf(1)) {
		h.coldFor = 0
	}
	isExtentShard := keys.GetExtentSpan().Contains(shard.StartKey)
	isPremature := size.hasManyMachines() && h.hotIntervalCount < manyMachineHotIntervalCount
	isSustained := h.meanLoad > splitLoad && !isPremature || h.load > 2*splitLoad
	splitKeys := findSplitKeys(previousKeys, h.hotKeys, h.load/splitLoad)
	switch {
	case shard.Id == topology.RootShardID:
	case status.SizeBytes > config.SplitBytes:
		return resize{isSplitBySize: true}
	case len(splitKeys) > 0 && !isExtentShard && isSustained:
		// An overloaded leader always has a follower that lags. The journal requires enough that do not.
		return resize{splitKeys: splitKeys}
	case len(listCaughtUpVoters(status))+1 < topology.ZoneCount*topology.VotersPerZone:
		// The other changes can wait for a healthy shard.
	case isExtentShard:
		if key := findExtentSplitKey(shard, size.nodeCount/nodesPerExtentShard); key != nil {
			return resize{splitKeys: [][]byte{key}}
		}
	case h.coldFor >= config.MergeDelay:
		return resize{isMergeAttempt: true}
	}
	return resize{}
}

// getReportedLoad returns ShardReport.Load. It is coarse for a cold shard, whose report therefore seldom changes.
func (h *shardHistory) getReportedLoad() uint32 {
	if h.load < minHotLoad {
		return max(idleLoad, uint32(h.load)/coldLoadResolution*coldLoadResolution)
	}
	return uint32(h.load)
}

func countStoreNodes(snapshot *topology.Snapshot) (count int) {
	for _, node := range snapshot.Nodes {
		if node.StoreId != 0 {
			count++
		}
	}
	return count
}

// findSplitKeys divides a shard that has overload times the split load. It returns those quantiles of previousSample
// that also divide sample. There are none for time-ordered keys or for a single hot key, which no split helps.
func findSplitKeys(previousSample, sample [][]byte, overload float64) (splitKeys [][]byte) {
	if len(previousSample) == 0 || len(sample) == 0 {
		return nil
	}
	partCount := max(2, min(int(math.Ceil(min(overload/partLoadShare, maxPartCount))), len(sample)/minPartSampleCount))
	minKeyCount, partStart := minPartShare*float64(len(sample))/float64(partCount), 0
	for part := 1; part < partCount; part++ {
		key := previousSample[part*len(previousSample)/partCount]
		if partEnd, _ := slices.BinarySearchFunc(sample, key, bytes.Compare); float64(min(partEnd-partStart, len(sample)-partEnd)) >= minKeyCount {
			splitKeys, partStart = append(splitKeys, key), partEnd
		}
	}
	return splitKeys
}

// findExtentSplitKey returns the middle of a shard of the extent table if each half would have at
// least the range of one of shardCount equal shards, and otherwise nil. The keys are a prefix and a hash.
func findExtentSplitKey(shard *topology.Shard, shardCount int) []byte {
	prefix := keys.GetExtentSpan().Start
	getHash := func(key []byte) uint64 {
		if !bytes.HasPrefix(key, prefix) {
			return math.MaxUint64
		}
		return binary.BigEndian.Uint64(slices.Concat(key[len(prefix):], make([]byte, 8)))
	}
	start, end := getHash(shard.StartKey), getHash(shard.EndKey)
	halfWidth := (end-start)/2 + (end-start)%2
	if halfWidth < math.MaxUint64/uint64(max(1, shardCount)) {
		return nil
	}
	return binary.BigEndian.AppendUint64(prefix, start+halfWidth)
}

// RunResizer splits and merges the shards that the node leads, until ctx ends. The controller learns
// the new ranges from the heartbeats.
func (a *Agent) RunResizer(ctx context.Context, config ResizeConfig) {
	config.applyDefaults()
	// A change of the range gives the shard a new handle, and so an empty history.
	histories := map[*journal.Replica]*shardHistory{}
	for clock.Sleep(ctx, config.Interval/checksPerInterval) {
		previous, shardLoads := histories, map[topology.ShardID]uint32{}
		histories = map[*journal.Replica]*shardHistory{}
		splitLoad := config.getSplitLoad(measureCluster(a.config.View.Snapshot()), float64(a.clusterLoad.Load()))
		for _, replica := range a.listLedReplicas() {
			history := previous[replica]
			if history == nil {
				replica.TakeLoad() // Its period is unknown.
				history = &shardHistory{intervalStart: time.Now()}
			} else if history.hasIntervalEnded(config.Interval, splitLoad, replica.CountAccesses(), time.Now()) && a.tryResize(ctx, replica, history, config) {
				histories[replica] = history
				continue
			}
			if histories[replica] = history; history.isMeasured {
				shardLoads[replica.ShardID()] = history.getReportedLoad()
			}
		}
		a.mutex.Lock()
		a.shardLoads = shardLoads
		a.mutex.Unlock()
	}
}

// tryResize ends the interval of history, and reports whether it has attempted a split or a merge.
func (a *Agent) tryResize(ctx context.Context, replica *journal.Replica, history *shardHistory, config ResizeConfig) bool {
	measured := config
	measured.Interval, history.intervalStart = time.Since(history.intervalStart), time.Now()
	decision := history.planResize(measured, a.config.View.Snapshot(), float64(a.clusterLoad.Load()), replica.Status(), replica.TakeLoad())
	if decision.splitKeys == nil && !decision.isSplitBySize && !decision.isMergeAttempt || !a.reserveShard(replica.ShardID()) {
		return false
	}
	defer a.releaseShard(replica.ShardID())
	if !a.admitResize(ctx, replica, history, decision, config) {
		return false
	}
	history.coldFor = 0
	a.executeResize(ctx, replica, decision, config)
	return true
}

// admitResize asks the controller's budget. A refused decision is made again after the next interval.
func (a *Agent) admitResize(ctx context.Context, replica *journal.Replica, history *shardHistory, decision resize, config ResizeConfig) bool {
	if !decision.isMergeAttempt {
		return a.client.requestResize(ctx, max(1, len(decision.splitKeys))+1)
	}
	if time.Now().Before(a.nextMergeRequest) || !hasLedLeftNeighbor(a.config.View, replica.Shard()) {
		return false
	}
	if replica.CheckMerge(config.MergeBytes) != nil {
		history.coldFor = 0
		return false
	}
	isAdmitted := a.client.requestResize(ctx, 0)
	if !isAdmitted {
		a.nextMergeRequest = time.Now().Add(config.Interval / 2)
	}
	return isAdmitted
}

// hasLedLeftNeighbor reports whether the shard that would absorb shard has a leader. A merge cannot be aborted, and its keys
// are unavailable until then.
func hasLedLeftNeighbor(view *topology.View, shard *topology.Shard) bool {
	directory := view.Snapshot().Shards
	index, _ := findOverlap(directory, shard)
	return index > 0 && bytes.Equal(directory[index-1].EndKey, shard.StartKey) && view.GetLeaderHint(directory[index-1].Id) != 0
}

func (a *Agent) executeResize(ctx context.Context, replica *journal.Replica, decision resize, config ResizeConfig) {
	ctx, cancel := context.WithTimeout(ctx, resizeTimeout)
	defer cancel()
	var err error
	if decision.isSplitBySize {
		var median []byte
		if median, err = replica.FindMedianKey(ctx, metadata.VersionOwners); median != nil {
			decision.splitKeys = [][]byte{median}
		}
	}
	if decision.splitKeys != nil {
		err = splitShard(ctx, replica, decision.splitKeys)
	} else if decision.isMergeAttempt {
		err = replica.Merge(ctx, config.MergeBytes)
	}
	if !errors.Is(err, journal.ErrNotMergeable) {
		a.config.Logger.Info("shard resize ended", "shard", replica.ShardID(),
			"is_merge", decision.isMergeAttempt, "is_by_size", decision.isSplitBySize, "split_key_count", len(decision.splitKeys), "error", err)
	}
}

// splitShard starts with the highest key, because the lower part keeps the shard's ID and its leader.
func splitShard(ctx context.Context, replica *journal.Replica, splitKeys [][]byte) error {
	var splits []*journal.SplitCommand
	for _, key := range slices.Backward(splitKeys) {
		splits = append(splits, &journal.SplitCommand{Key: key, ShardId: minRandomShardID + rand.Uint64N(maxRandomShardID-minRandomShardID)})
	}
	return replica.SplitAtKeys(ctx, splits)
}
