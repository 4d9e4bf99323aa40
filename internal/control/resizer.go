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
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// DefaultSplitBytes holds several million objects, and is sent as a snapshot in about ten seconds.
	DefaultSplitBytes = 512 << 20
	// DefaultMergeDelay is the default of ResizeConfig.MergeDelay.
	DefaultMergeDelay = 10 * time.Minute

	// The default split load is maxSplitLoad on nine nodes, and falls with their number to minSplitLoad.
	// More gateways send the same accesses in more messages, and messages are what a leader pays for.
	// Reads at followers do not count. See journal/measurements/scale-out.md and journal/decisions/read-designs.md.
	maxSplitLoad, minSplitLoad = 60_000, 10_000
	// A shard is hot above SplitLoad divided by hotLoadDivisor.
	hotLoadDivisor = 8
	// scanLoad is the load of one listing, in accesses of single keys.
	scanLoad = 15
	// minSplitKeyCount is the number of key accesses in an interval that a split needs if listings make the shard
	// exceed the split load. A listing may scan both halves, so the splits would otherwise not end.
	minSplitKeyCount = 64
	// A shard is cold below SplitLoad divided by coldLoadDivisor.
	coldLoadDivisor = 100
	// minSplitShare is the part of the load that a split must take from the larger half.
	minSplitShare = 0.2
	// nodesPerExtentShard spreads repair and compaction, which the leaders of the extent shards run.
	nodesPerExtentShard = 8
	resizeTimeout       = time.Minute
	// Shard IDs are random, so that a split needs no controller. They stay exact as JSON numbers.
	minRandomShardID, maxRandomShardID = 1 << 20, 1 << 53
)

// ResizeConfig sets when a leader splits or merges its shard. Zero values select defaults.
type ResizeConfig struct {
	Interval time.Duration
	// SplitBytes is the size of the tables above which a shard splits.
	SplitBytes uint64
	// SplitLoad is the number of key accesses a second above which a shard splits. Its default
	// depends on the number of nodes.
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

func (c *ResizeConfig) getSplitLoad(nodeCount int) float64 {
	const minNodeCount = topology.ZoneCount * topology.VotersPerZone
	return cmp.Or(c.SplitLoad, float64(max(minSplitLoad, maxSplitLoad*minNodeCount/max(minNodeCount, nodeCount))))
}

// shardHistory is what a leader remembers of one range between intervals. It does no I/O.
type shardHistory struct {
	// candidateKey is the median key of the previous interval if that was hot, and otherwise nil.
	candidateKey []byte
	coldFor      time.Duration
	isHot        bool
}

// resize is at most one decision.
type resize struct {
	splitKey       []byte
	isSplitBySize  bool
	isMergeAttempt bool
}

func (h *shardHistory) planResize(config ResizeConfig, snapshot *topology.Snapshot, status journal.Status, load journal.Load) resize {
	rate := float64(load.KeyCount+scanLoad*load.ScanCount) / config.Interval.Seconds()
	shard, nodeCount := status.Shard, countStoreNodes(snapshot)
	candidate, splitLoad := h.candidateKey, config.getSplitLoad(nodeCount)
	hasKeyLoad := float64(load.KeyCount) >= min(minSplitKeyCount, splitLoad*config.Interval.Seconds())
	if h.candidateKey = nil; rate > splitLoad && hasKeyLoad && len(load.Keys) > 0 {
		h.candidateKey = load.Keys[len(load.Keys)/2]
	}
	if h.coldFor += config.Interval; rate*coldLoadDivisor > splitLoad {
		h.coldFor = 0
	}
	h.isHot = rate*hotLoadDivisor > splitLoad
	isExtentShard := keys.GetExtentSpan().Contains(shard.StartKey)
	switch {
	case shard.Id == topology.RootShardID:
	case status.SizeBytes > config.SplitBytes:
		return resize{isSplitBySize: true}
	case h.candidateKey != nil && !isExtentShard && dividesLoad(candidate, load.Keys):
		// An overloaded leader always has a follower that lags. The journal requires enough that do not.
		return resize{splitKey: candidate}
	case len(listCaughtUpVoters(status))+1 < topology.ZoneCount*topology.VotersPerZone:
		// The other changes can wait for a healthy shard.
	case isExtentShard:
		return resize{splitKey: findExtentSplitKey(shard, nodeCount/nodesPerExtentShard)}
	case h.coldFor >= config.MergeDelay:
		h.coldFor = 0
		return resize{isMergeAttempt: true}
	}
	return resize{}
}

func countStoreNodes(snapshot *topology.Snapshot) (count int) {
	for _, node := range snapshot.Nodes {
		if node.StoreId != 0 {
			count++
		}
	}
	return count
}

// dividesLoad tests the previous interval's median on new keys. It fails for time-ordered keys and
// for a single hot key, which no split helps.
func dividesLoad(splitKey []byte, sample [][]byte) bool {
	leftCount, _ := slices.BinarySearchFunc(sample, splitKey, bytes.Compare)
	return float64(min(leftCount, len(sample)-leftCount)) >= minSplitShare*float64(len(sample))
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
	for lastRound := time.Now(); clock.Sleep(ctx, config.Interval); {
		// A resize lengthens the period that the next loads cover.
		measured := config
		measured.Interval, lastRound = time.Since(lastRound), time.Now()
		previous := histories
		histories = map[*journal.Replica]*shardHistory{}
		hotShards := map[topology.ShardID]bool{}
		for _, replica := range a.listReplicas() {
			load := replica.TakeLoad()
			if replica.LeaderTerm() == 0 {
				continue
			}
			if histories[replica] = previous[replica]; histories[replica] == nil {
				histories[replica] = &shardHistory{}
				continue // The load covers only a part of the interval.
			}
			decision := histories[replica].planResize(measured, a.config.View.Snapshot(), replica.Status(), load)
			hotShards[replica.ShardID()] = histories[replica].isHot
			if (decision.splitKey != nil || decision.isSplitBySize || decision.isMergeAttempt) && a.reserveShard(replica.ShardID()) {
				a.executeResize(ctx, replica, decision, config)
				a.releaseShard(replica.ShardID())
			}
		}
		a.mutex.Lock()
		a.hotShards = hotShards
		a.mutex.Unlock()
	}
}

func (a *Agent) executeResize(ctx context.Context, replica *journal.Replica, decision resize, config ResizeConfig) {
	ctx, cancel := context.WithTimeout(ctx, resizeTimeout)
	defer cancel()
	var err error
	if decision.isSplitBySize {
		decision.splitKey, err = replica.FindMedianKey(ctx)
	}
	if decision.splitKey != nil {
		err = replica.Split(ctx, decision.splitKey, minRandomShardID+rand.Uint64N(maxRandomShardID-minRandomShardID))
	} else if decision.isMergeAttempt {
		err = replica.Merge(ctx, config.MergeBytes)
	}
	if !errors.Is(err, journal.ErrNotMergeable) {
		a.config.Logger.Info("shard resize ended", "shard", replica.ShardID(),
			"is_merge", decision.isMergeAttempt, "is_by_size", decision.isSplitBySize, "error", err)
	}
}
