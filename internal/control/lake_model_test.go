package control

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	lakeNodeCount, lakeClientCount, lakeTableCount = 120, 30, 16
	// lakeTick is the model's resolution, and the duration of a leader move. A voter move takes two ticks.
	lakeTick = time.Second / checksPerInterval
	// accessesPerRequest follows from GET:PUT:LIST = 80:8:1 and scanLoad.
	accessesPerRequest = 1.25
)

// keyLoad is the share of the cluster's accesses that goes to one directory.
type keyLoad struct {
	key   []byte
	share float64
}

type lakeShard struct {
	history shardHistory
	// accessCount is that of the current interval. backlog has arrived while the leader stalled.
	accessCount, backlog float64
	stalledTicks         int
	steps                []*ShardAction
	stepTicks            int
}

// lakeHost steals CPU as the hosts of 120 machines did: a tenth of them over half at any time, in bursts of about 20 s.
type lakeHost struct {
	// The logit of stolenShare is meanLogit plus smoothedNoise.
	meanLogit, noise, smoothedNoise float64
	stolenShare, reportedShare      float64
}

func (h *lakeHost) advanceTick(random *rand.Rand) {
	h.noise = 0.98*h.noise + 0.27*random.NormFloat64()
	h.smoothedNoise += (h.noise - h.smoothedNoise) / 16
	h.stolenShare = 1 / (1 + math.Exp(-h.meanLogit-h.smoothedNoise))
	h.reportedShare += (h.stolenShare*(1+0.3*random.NormFloat64()) - h.reportedShare) / 12
}

type lakeCounts struct {
	splits, leaderMoves, voterMoves int
	// hotLeaderMoves and hotVoterMoves are those of the moves whose shard had a hot load.
	hotLeaderMoves, hotVoterMoves int
}

func (c lakeCounts) countMoves() int { return c.leaderMoves + c.voterMoves }

// lakeModel runs the resizer of each leader and the controller against the keys of the workload mixed, on 120
// machines. Loads, stalls and stolen shares are noisy.
type lakeModel struct {
	*plannedCluster
	observed *observations
	now      clock.Instant
	random   *rand.Rand
	shards   map[topology.ShardID]*lakeShard
	counts   lakeCounts
	// hosts has the order of the nodes.
	hosts []lakeHost

	requestRate float64
	// keyLoads is sorted, and shareSums[index] is the sum of the shares before index.
	keyLoads  []keyLoad
	shareSums []float64
}

func newLakeModel(t *testing.T, seed uint64) *lakeModel {
	m := &lakeModel{
		plannedCluster: newPlannedClusterWithKeys(t, lakeNodeCount/topology.ZoneCount, keys.GetInitialSplits()),
		now:            clock.Instant(time.Hour), random: rand.New(rand.NewPCG(seed, 1)), shards: map[topology.ShardID]*lakeShard{},
	}
	for range lakeNodeCount {
		m.hosts = append(m.hosts, lakeHost{meanLogit: -1.9 + 0.8*m.random.NormFloat64()})
	}
	for _, shard := range m.clusterMap.Shards {
		m.shards[shard.Id] = &lakeShard{history: shardHistory{intervalStart: m.getTime()}}
	}
	m.observed = newObservations(1, topology.NewView(1, m.clusterMap), m.now)
	m.setPartition(0)
	m.runFor(2 * stableThreshold)
	return m
}

func (m *lakeModel) getTime() time.Time { return time.Unix(0, int64(m.now)) }

// setPartition gives half of the load to a partition. Partition 0 stands for the even writes into a new bucket.
func (m *lakeModel) setPartition(partition int) {
	const directoryCount = 64
	m.keyLoads = nil
	addKey := func(share float64, format string, arguments ...any) {
		m.keyLoads = append(m.keyLoads, keyLoad{keys.EncodeObject(1, fmt.Sprintf(format, arguments...)), share})
	}
	for client := range lakeClientCount {
		for directory := range directoryCount {
			table := (7*client + 5*directory) % lakeTableCount
			if partition == 0 {
				addKey(1, "%x/data-%d-%02d", table, client, directory)
				continue
			}
			popularity := 1 / (float64(directory) + 1)
			addKey(0.6*popularity+0.03, "%x/data-%d-%02d", table, client, directory)
			addKey(0.8*popularity+0.02, "%x/partition-%03d/data-%d-%02d", (table+3*partition)%lakeTableCount, partition, client, directory)
		}
		for manifest := range 4 * min(1, partition) {
			addKey(0.25, "0/manifest-%d-%d", client, manifest)
		}
	}
	slices.SortFunc(m.keyLoads, func(left, right keyLoad) int { return bytes.Compare(left.key, right.key) })
	m.shareSums = make([]float64, len(m.keyLoads)+1)
	for index, load := range m.keyLoads {
		m.shareSums[index+1] = m.shareSums[index] + load.share
	}
}

// findShareSums returns the values of shareSums at both ends of shard.
func (m *lakeModel) findShareSums(shard *topology.Shard) (start, end float64) {
	findSum := func(key []byte) float64 {
		index, _ := slices.BinarySearchFunc(m.keyLoads, key, func(load keyLoad, key []byte) int { return bytes.Compare(load.key, key) })
		return m.shareSums[index]
	}
	if len(shard.EndKey) == 0 {
		return findSum(shard.StartKey), m.shareSums[len(m.keyLoads)]
	}
	return findSum(shard.StartKey), findSum(shard.EndKey)
}

func (m *lakeModel) getLoad(shard *topology.Shard) float64 {
	start, end := m.findShareSums(shard)
	return accessesPerRequest * m.requestRate * (end - start) / m.shareSums[len(m.keyLoads)]
}

func (m *lakeModel) sampleKeys(shard *topology.Shard) (sample [][]byte) {
	start, end := m.findShareSums(shard)
	for range 128 {
		sample = append(sample, m.keyLoads[sort.SearchFloat64s(m.shareSums[1:], start+(end-start)*(1-m.random.Float64()))].key)
	}
	slices.SortFunc(sample, bytes.Compare)
	return sample
}

// runFor returns the changes during duration.
func (m *lakeModel) runFor(duration time.Duration) lakeCounts {
	m.counts = lakeCounts{}
	for range duration / lakeTick {
		m.now = m.now.Add(lakeTick)
		for index := range m.hosts {
			m.hosts[index].advanceTick(m.random)
		}
		snapshot := topology.NewSnapshot(m.clusterMap)
		for _, shard := range slices.Clone(m.clusterMap.Shards) {
			m.serveRequests(shard)
			m.executeSteps(shard)
			m.resizeShard(snapshot, shard)
		}
		if m.now.Sub(m.observed.lastPlan) >= settleTime {
			m.runPlan()
		}
	}
	return m.counts
}

// serveRequests stalls a leader for up to 1.5 s once a minute.
func (m *lakeModel) serveRequests(shard *topology.Shard) {
	state, expected := m.shards[shard.Id], m.getLoad(shard)*lakeTick.Seconds()
	state.backlog += max(0, expected*(1+0.1*m.random.NormFloat64())+math.Sqrt(4*expected)*m.random.NormFloat64())
	if m.random.IntN(int(time.Minute/lakeTick)) == 0 {
		state.stalledTicks = 1 + m.random.IntN(6)
	}
	if state.stalledTicks > 0 {
		state.stalledTicks--
		return
	}
	served := min(state.backlog, max(1.7*expected, 100))
	state.accessCount, state.backlog = state.accessCount+served, min(state.backlog-served, 6*expected)
}

func (m *lakeModel) executeSteps(shard *topology.Shard) {
	state := m.shards[shard.Id]
	if len(state.steps) == 0 {
		return
	}
	step := state.steps[0]
	if state.stepTicks++; step.ReplacedStore != 0 && state.stepTicks < 2 {
		return
	}
	m.executeStep(shard, step)
	state.steps, state.stepTicks = state.steps[1:], 0
	hotCount := int(min(1, m.getLoad(shard)/maxHotLoad))
	if step.ReplacedStore != 0 {
		m.counts.voterMoves++
		m.counts.hotVoterMoves += hotCount
	} else {
		m.counts.leaderMoves++
		m.counts.hotLeaderMoves += hotCount
		m.restartLeadership(shard)
	}
}

func (m *lakeModel) restartLeadership(shard *topology.Shard) {
	m.shards[shard.Id] = &lakeShard{history: shardHistory{intervalStart: m.getTime().Add(lakeTick)}, stalledTicks: 1}
}

func (m *lakeModel) resizeShard(snapshot *topology.Snapshot, shard *topology.Shard) {
	state, config, clusterLoad := m.shards[shard.Id], ResizeConfig{}, m.observed.loads.clusterLoad
	config.applyDefaults()
	splitLoad := config.getSplitLoad(clusterSize{nodeCount: lakeNodeCount}, clusterLoad)
	if !state.history.hasIntervalEnded(config.Interval, splitLoad, uint64(state.accessCount), m.getTime()) {
		return
	}
	config.Interval, state.history.intervalStart = m.getTime().Sub(state.history.intervalStart), m.getTime()
	load := journal.Load{KeyCount: uint64(state.accessCount)}
	if state.accessCount = 0; m.getLoad(shard) > minSplitLoad/2 {
		load.Keys = m.sampleKeys(shard)
	}
	status := journal.Status{Shard: shard, Followers: slices.Repeat([]journal.FollowerStatus{{IsCaughtUp: true}}, 8)}
	splitKeys := state.history.planResize(config, snapshot, clusterLoad, status, load).splitKeys
	if len(splitKeys) == 0 || len(state.steps) > 0 || !m.observed.budget.admitResize(&ResizeRequest{PartCount: uint32(len(splitKeys) + 1)}) {
		return
	}
	for _, key := range slices.Backward(splitKeys) {
		shard.Generation++
		part := shard.CloneVT()
		part.Id, part.StartKey, shard.EndKey = topology.ShardID(len(m.shards)+1), key, key
		m.clusterMap.Shards = slices.Insert(m.clusterMap.Shards, slices.Index(m.clusterMap.Shards, shard)+1, part)
		m.leaders[part.Id] = topology.GetStoreNode(part.Voters[m.random.IntN(len(part.Voters))])
		m.restartLeadership(part)
		m.counts.splits++
	}
	m.restartLeadership(shard)
}

func (m *lakeModel) runPlan() {
	reports := map[topology.NodeID][]*ShardReport{}
	for _, shard := range m.clusterMap.Shards {
		state, leader := m.shards[shard.Id], m.leaders[shard.Id]
		report := &ShardReport{Shard: shard, Term: 1, IsBusy: len(state.steps) > 0}
		if state.history.isMeasured {
			report.Load = state.history.getReportedLoad()
		}
		// Followers with deferred appends often lag.
		report.LiveVoters = slices.DeleteFunc(slices.Clone(shard.Voters), func(voter topology.StoreID) bool {
			return report.Load > minHotLoad && topology.GetStoreNode(voter) != leader && m.random.IntN(8) == 0
		})
		reports[leader] = append(reports[leader], report)
	}
	for index, node := range m.clusterMap.Nodes {
		share := float32(m.hosts[index].reportedShare)
		heartbeat := &HeartbeatRequest{Registration: &Registration{Incarnation: 1}, Shards: reports[node.Id], StolenCpuShare: share}
		m.observed.recordHeartbeat(node.Id, heartbeat, m.now)
	}
	snapshot := topology.NewSnapshot(m.clusterMap)
	m.observed.refreshLiveness(snapshot, m.now)
	m.observed.planActions(snapshot, m.now, &Config{VoterGracePeriod: time.Minute})
	for _, actions := range m.observed.actions {
		for _, action := range actions {
			m.shards[action.ShardId].steps = action.listSteps()
		}
	}
}

func (m *lakeModel) sumLoads() (leaderLoads, voterLoads map[topology.NodeID]float64) {
	leaderLoads, voterLoads = map[topology.NodeID]float64{}, map[topology.NodeID]float64{}
	for _, shard := range m.clusterMap.Shards {
		load := m.getLoad(shard)
		leaderLoads[m.leaders[shard.Id]] += load
		for _, voter := range shard.Voters {
			voterLoads[topology.GetStoreNode(voter)] += load
		}
	}
	return leaderLoads, voterLoads
}

type lakeBalance struct {
	// maxLeaderLoad and maxVoterLoad are multiples of the mean node's.
	maxLeaderLoad, maxVoterLoad float64
	// slowLeaderShare is the share of the load that machines with half of their CPU stolen lead.
	slowLeaderShare float64
}

func (m *lakeModel) measureBalance() (balance lakeBalance) {
	leaderLoads, voterLoads := m.sumLoads()
	totalLoad := accessesPerRequest * m.requestRate
	balance.maxLeaderLoad = slices.Max(slices.Collect(maps.Values(leaderLoads))) * lakeNodeCount / totalLoad
	balance.maxVoterLoad = slices.Max(slices.Collect(maps.Values(voterLoads))) * lakeNodeCount / (9 * totalLoad)
	for index, node := range m.clusterMap.Nodes {
		if m.hosts[index].stolenShare >= 0.5 {
			balance.slowLeaderShare += leaderLoads[node.Id] / totalLoad
		}
	}
	return balance
}
