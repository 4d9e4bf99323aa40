package journal_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeededFaults")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of TestSeededFaults")
)

const (
	faultCount  = 40
	clientCount = 4
	keyCount    = 12
)

// request is a read if value is empty, and otherwise a write whose response is the previous value.
type request struct{ key, value string }

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		isLegal := output == nil || output == state
		if value := input.(request).value; value != "" {
			return isLegal, value
		}
		return isLegal, state
	},
}

// faultRun drives clients and faults against one cluster.
type faultRun struct {
	*testCluster
	random *rand.Rand
	// stores lets the clients reach each node's latest store, also a deposed or closed one.
	stores      [12]atomic.Pointer[journal.Store]
	operators   sync.WaitGroup
	lastShardID topology.ShardID
	// copies holds an earlier copy of some nodes' disks.
	copies map[*node]*disk.Disk

	followerReadCount atomic.Int64

	sequence  atomic.Int64
	mutex     sync.Mutex
	histories map[string][]porcupine.Operation
}

func TestSeededFaults(t *testing.T) { runSeeds(t, (*faultRun).injectFault) }

// Before each rollback, the zone takes part in writes, splits, merges and replacements while another zone is down.
func TestSeededFaultsWithZoneRollbacks(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(r *faultRun) {
		if r.random.IntN(8) == 0 {
			r.rollBackZone()
		} else {
			r.injectFault()
		}
	})
}

func runSeeds(t *testing.T, injectFault func(*faultRun)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := &faultRun{
				random: rand.New(rand.NewPCG(seed, 0)), lastShardID: 2,
				copies: make(map[*node]*disk.Disk), histories: make(map[string][]porcupine.Operation),
			}
			config := shortLog
			config.SplitKeys, config.SpareNodeCount = [][]byte{[]byte(makeKey(keyCount / 2))}, 3
			config.OnOpen = func(node *node) { run.stores[node.ID-1].Store(node.Store) }
			config.Configure = func(node *node, config *journal.Config) {
				shortLog.Configure(node, config)
				config.RosterReadRate, config.MaxActiveReplicas = 200, -1
				config.IsLeaseless = seed%4 == 0 && node.ID%2 == 0
			}
			runFaults(t, run, config, seed, injectFault)
		})
	}
}

func runFaults(t *testing.T, run *faultRun, config journaltest.Config, seed uint64, injectFault func(*faultRun)) {
	runCluster(t, config, func(t *testing.T, c *testCluster) {
		run.testCluster = c
		c.Network.SetSeed(seed)
		ctx, stopClients := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer func() { stopClients(); clients.Wait(); run.operators.Wait() }()
		for client := range uint64(clientCount) {
			clients.Go(func() { run.runClient(ctx, rand.New(rand.NewPCG(seed, client+1))) })
		}
		for range faultCount {
			injectFault(run)
			time.Sleep(time.Duration(run.random.IntN(1200)) * time.Millisecond)
		}
		run.heal()
		stopClients()
		clients.Wait()
		run.operators.Wait()
		shards := run.listShards()
		for index := range keyCount {
			c.WaitUntil("the key is readable", func() bool { return run.perform(run.random, request{key: makeKey(index)}) })
		}
		for _, shard := range shards {
			c.requireConvergence(shard)
		}
		for key, history := range run.histories {
			require.True(t, porcupine.CheckOperations(registerModel, dropUnobservedWrites(history)), "key %s is not linearizable", key)
		}
	})
}

func makeKey(index int) string { return fmt.Sprintf("key%02d", index) }

// dropUnobservedWrites removes the writes of unknown outcome whose value nobody saw, which the checker
// would try at every position. One that did take effect is still noticed, by its successor's response.
func dropUnobservedWrites(history []porcupine.Operation) []porcupine.Operation {
	observed := make(map[any]bool)
	for _, operation := range history {
		observed[operation.Output] = true
	}
	return slices.DeleteFunc(history, func(operation porcupine.Operation) bool {
		return operation.Output == nil && !observed[operation.Input.(request).value]
	})
}

func (r *faultRun) runClient(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		next := request{key: makeKey(random.IntN(keyCount))}
		if random.IntN(2) == 0 {
			next.value = fmt.Sprint(r.sequence.Add(1))
		}
		r.perform(random, next)
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
	}
}

// pickLeader returns any replica that claims to lead key, or nil.
func (r *faultRun) pickLeader(random *rand.Rand, key string) *journal.Replica {
	for _, index := range random.Perm(len(r.stores)) {
		for _, replica := range r.stores[index].Load().Replicas() {
			if replica.LeaderTerm() != 0 && replica.Shard().Contains([]byte(key)) {
				return replica
			}
		}
	}
	return nil
}

func (r *faultRun) perform(random *rand.Rand, input request) (isSuccess bool) {
	replica := r.pickLeader(random, input.key)
	if replica == nil {
		return false
	}
	operation := porcupine.Operation{Input: input, Call: r.sequence.Add(1)}
	var err error
	if input.value == "" {
		operation.Output, err = read(replica, journal.ReadMode(random.IntN(2)), input.key)
	} else {
		operation.Output, err = propose(replica, input.key+"="+input.value)
	}
	operation.Return = r.sequence.Add(1)
	if errors.Is(err, journal.ErrOutcomeUnknown) {
		operation.Output, operation.Return = nil, math.MaxInt64
	} else if err != nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histories[input.key] = append(r.histories[input.key], operation)
	return err == nil
}

func (r *faultRun) listShards() []topology.ShardID {
	shards := make(map[topology.ShardID]bool)
	for index := range keyCount {
		r.WaitUntil("the key has a leader", func() bool {
			r.publishDirectory()
			replica := r.pickLeader(r.random, makeKey(index))
			if replica != nil && replica.Status().IsServing {
				shards[replica.ShardID()] = true
				return true
			}
			return false
		})
	}
	return slices.Sorted(maps.Keys(shards))
}

// heal ends all faults. No store may have failed by itself.
func (r *faultRun) heal() {
	r.Network.Heal()
	for _, node := range r.Nodes {
		if node.Disk.ClearFaults(); node.Store == nil {
			r.Restart(node)
		}
		require.NoError(r.test, node.Store.Err(), "store of %s", node.Name)
	}
}

func (r *faultRun) startOperation(operate func(context.Context) error) {
	r.operators.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		r.test.Log("operation ended:", operate(ctx))
	})
}

func (r *faultRun) injectFault() { r.injectFaultFrom(0) }

// firstOperationChoice is the first choice of injectFaultFrom that is an operation of a leader.
const firstOperationChoice = 13

func (r *faultRun) injectFaultFrom(firstChoice int) {
	random := r.random
	key := makeKey(random.IntN(keyCount))
	leader := r.pickLeader(random, key)
	target, other := r.Nodes[random.IntN(len(r.Nodes))], r.Nodes[random.IntN(len(r.Nodes))]
	if random.IntN(2) == 0 && leader != nil {
		target = cmp.Or(r.FindLeader(leader.ShardID()), target)
	}
	if random.IntN(2) == 0 {
		r.publishDirectory()
	}
	choice := firstChoice + random.IntN(24-firstChoice)
	r.test.Logf("%s: fault %d on %s", time.Now().Format("04:05.000"), choice, target.Name)
	switch {
	case choice < 3:
		r.heal()
	case choice < 5:
		if target.Store != nil {
			require.NoError(r.test, target.Store.Err())
		}
		r.CrashWithTornWrites(target, random)
		if choice == 4 {
			r.Restart(target)
		}
	case choice == 5:
		r.isolate(target, other, r.Nodes[random.IntN(len(r.Nodes))])
	case choice == 6:
		for _, peer := range r.listOthers(target) {
			r.Network.SetBlocked(peer.Name, target.Name, random.IntN(3) > 0)
			r.Network.SetBlocked(target.Name, peer.Name, random.IntN(4) == 0)
		}
	case choice == 7:
		r.Network.SetDefaultConditions(rpc.Conditions{
			Delay: time.Millisecond, Jitter: time.Duration(random.IntN(40)) * time.Millisecond,
			Loss: random.Float64() / 10, Duplication: random.Float64() / 10,
		})
	case choice == 8:
		target.Disk.SetDelay(time.Duration(random.IntN(50)) * time.Millisecond)
	case choice == 9:
		target.Clock.SetDrift((2*random.Float64() - 1) * clock.MaxDrift)
	case choice == 10:
		r.copies[target] = target.Disk.Clone()
	case choice == 11:
		r.rollBack()
	case choice == 12:
		r.restartAll()
	case leader == nil:
	case choice < 15:
		r.startOperation(func(ctx context.Context) error { return leader.TransferLeadership(ctx, 0) })
	case choice < 18:
		voters := leader.Shard().Voters
		for _, spare := range random.Perm(len(r.Nodes)) {
			old := voters[random.IntN(len(voters))]
			if node := r.Nodes[spare]; !slices.Contains(voters, node.StoreID) && node.Name[0] == r.Nodes[topology.GetStoreNode(old)-1].Name[0] {
				r.startOperation(func(ctx context.Context) error { return leader.ReplaceVoter(ctx, old, node.StoreID) })
				break
			}
		}
	case choice < 21:
		r.startOperation(func(ctx context.Context) error { return leader.Merge(ctx, journal.MaxMergeBytes) })
	default:
		r.lastShardID++
		shard := r.lastShardID
		r.startOperation(func(ctx context.Context) error { return leader.Split(ctx, []byte(key), shard) })
	}
}

func (r *faultRun) restartAll() {
	for _, node := range r.Nodes {
		r.CrashWithTornWrites(node, r.random)
	}
	r.heal()
}

// rollBack returns one node to an earlier disk. It first waits until every node holds all its replicas
// again, so that some voter has each committed entry.
func (r *faultRun) rollBack() {
	index := slices.IndexFunc(r.Nodes, func(node *node) bool { return r.copies[node] != nil })
	if index < 0 {
		return
	}
	r.waitUntilCaughtUp()
	target := r.Nodes[index]
	r.test.Log("rolling back", target.Name)
	r.Crash(target)
	target.Disk = r.copies[target]
	delete(r.copies, target)
	r.Restart(target)
}

func (r *faultRun) waitUntilCaughtUp() {
	r.heal()
	for _, shard := range r.listShards() {
		r.WaitUntil(fmt.Sprintf("the voters of shard %d are caught up", shard), func() bool {
			followers := r.getLeaderReplica(shard).Status().Followers
			return len(followers) > 0 && !slices.ContainsFunc(followers, func(f journal.FollowerStatus) bool { return !f.IsCaughtUp })
		})
	}
}

func (r *faultRun) rollBackZone() {
	r.waitUntilCaughtUp()
	zones := r.random.Perm(topology.ZoneCount)
	rolledBackZone, laggingZone := byte('a'+zones[0]), byte('a'+zones[1])
	snapshots := r.cloneZoneDisks(rolledBackZone)
	r.crashZones(string(laggingZone))
	for range 1 + r.random.IntN(5) {
		time.Sleep(time.Duration(r.random.IntN(2000)) * time.Millisecond)
		r.injectFaultFrom(firstOperationChoice)
	}
	time.Sleep(time.Duration(r.random.IntN(500)) * time.Millisecond)
	r.test.Logf("%s: rolling back zone %c while zone %c lags", time.Now().Format("04:05.000"), rolledBackZone, laggingZone)
	r.restoreDisks(snapshots)
	if r.random.IntN(2) == 0 {
		r.restartAll()
	}
	r.waitUntilCaughtUp()
}
