package journal_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

// The tests assume the default Timing.
const (
	leaseDuration = 800 * time.Millisecond
	recoveryWait  = 2 * time.Second
)

var (
	errOutsideShard = errors.New("key is outside the shard")
	countKey        = []byte("count")
)

// keyValueMachine applies "key=value", whose result is the previous value. It counts the applied
// commands in its shard-local state.
type keyValueMachine struct {
	application *keyValueApplication
	replica     *journal.Replica
	count       uint64
}

type keyValueApplication struct {
	// isBlind makes a write read nothing and have no result, like a plain PUT.
	isBlind bool
	// revokeLeases, if set, implements RevokeLeases.
	revokeLeases atomic.Pointer[func(context.Context) error]
	// beforeApply, if set, runs before each command.
	beforeApply atomic.Pointer[func(*journal.Replica)]
}

func (a *keyValueApplication) OpenShard(replica *journal.Replica, reader journal.Reader) (journal.StateMachine, error) {
	count, err := readCount(reader)
	return &keyValueMachine{application: a, replica: replica, count: count}, err
}

func readCount(reader journal.Reader) (uint64, error) {
	value, _, err := reader.GetLocal(countKey)
	count, _ := binary.Uvarint(value)
	return count, err
}

func (m *keyValueMachine) Apply(batch journal.Batch, command []byte) (any, error) {
	if hook := m.application.beforeApply.Load(); hook != nil {
		(*hook)(m.replica)
	}
	key, value, _ := bytes.Cut(command, []byte("="))
	if !batch.Shard().Contains(key) {
		return errOutsideShard, nil
	}
	if m.count++; m.application.isBlind {
		return nil, batch.Set(0, key, value)
	}
	previous, _, err := batch.Get(0, key)
	return string(previous), errors.Join(err, batch.Set(0, key, value))
}

func (m *keyValueMachine) VisitWrittenKeys(command []byte, visit func(uint64)) error {
	key, _, _ := bytes.Cut(command, []byte("="))
	visit(xxhash.Sum64(key))
	return nil
}

func (m *keyValueMachine) Flush(batch journal.Batch) error {
	return batch.SetLocal(countKey, binary.AppendUvarint(nil, m.count))
}

func (m *keyValueMachine) MergeLocal(batch journal.Batch, right journal.Reader) error {
	count, err := readCount(right)
	m.count += count
	return errors.Join(err, m.Flush(batch))
}

func (m *keyValueMachine) RevokeLeases(ctx context.Context) error {
	if revoke := m.application.revokeLeases.Load(); revoke != nil {
		return (*revoke)(ctx)
	}
	return nil
}

func (m *keyValueMachine) Committed() {}

func (m *keyValueMachine) Close() {}

type node = journaltest.Node

type testCluster struct {
	*journaltest.Cluster
	test        *testing.T
	application *keyValueApplication
	// outwaitsZone makes the stores that start from now on outwait three silent voters, as protocol version 2 does.
	outwaitsZone bool
}

func startCluster(t *testing.T, config journaltest.Config) *testCluster {
	c := &testCluster{test: t, application: &keyValueApplication{}}
	configure := config.Configure
	config.NewApplication = func(*node) journal.Application { return c.application }
	config.Configure = func(node *node, config *journal.Config) {
		config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", node.Name)
		if c.outwaitsZone {
			config.MaxUnresponsiveVoters = topology.VotersPerZone
		}
		if configure != nil {
			configure(node, config)
		}
	}
	c.Cluster = journaltest.Start(t, config)
	return c
}

// runCluster runs body in virtual time, on a cluster whose shards all have leaders.
func runCluster(t *testing.T, config journaltest.Config, body func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, config)
		for _, shard := range c.Map.Shards {
			c.WaitForLeader(shard.Id)
		}
		body(t, c)
	})
}

func propose(replica *journal.Replica, command string) (string, error) {
	type outcome struct {
		result any
		err    error
	}
	outcomes := make(chan outcome, 1)
	replica.Propose(0, []byte(command), func(result any, err error) { outcomes <- outcome{result, err} })
	actual := <-outcomes
	if err, isError := actual.result.(error); isError {
		return "", err
	}
	previous, _ := actual.result.(string)
	return previous, actual.err
}

func read(replica *journal.Replica, mode journal.ReadMode, key string) (value string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	err = replica.Read(ctx, mode, func(view journal.ReadView) error {
		stored, _, err := view.Get(0, []byte(key))
		value = string(stored)
		return err
	})
	return value, err
}

func (c *testCluster) getLeaderReplica(shard topology.ShardID) *journal.Replica {
	c.test.Helper()
	return c.WaitForLeader(shard).Store.Replica(shard)
}

func (c *testCluster) put(shard topology.ShardID, key, value string) {
	c.test.Helper()
	_, err := propose(c.getLeaderReplica(shard), key+"="+value)
	require.NoError(c.test, err)
}

// putMany writes count keys with values of valueBytes bytes that do not compress, in groups.
func (c *testCluster) putMany(shard topology.ShardID, prefix string, count, valueBytes int) {
	c.test.Helper()
	const groupSize = 100
	replica := c.getLeaderReplica(shard)
	for start := 0; start < count; start += groupSize {
		end := min(count, start+groupSize)
		outcomes := make(chan error, groupSize)
		for index := start; index < end; index++ {
			command := append(fmt.Appendf(nil, "%s%06d=", prefix, index), makeRandomBytes(valueBytes)...)
			replica.Propose(0, command, func(_ any, err error) { outcomes <- err })
		}
		for range end - start {
			require.NoError(c.test, <-outcomes)
		}
	}
}

func (c *testCluster) requireValue(shard topology.ShardID, key, expected string) {
	c.test.Helper()
	actual, err := read(c.getLeaderReplica(shard), journal.ReadLease, key)
	require.NoError(c.test, err)
	require.Equal(c.test, expected, actual)
}

// listOthers returns the nodes except the given ones.
func (c *testCluster) listOthers(excluded ...*node) (others []*node) {
	for _, candidate := range c.Nodes {
		if !slices.Contains(excluded, candidate) {
			others = append(others, candidate)
		}
	}
	return others
}

func listNames(nodes []*node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// isolate cuts nodes off from all others.
func (c *testCluster) isolate(nodes ...*node) {
	c.Network.Partition(listNames(nodes), listNames(c.listOthers(nodes...)))
}

// requireConvergence waits until every voter of shard has the leader's contents.
func (c *testCluster) requireConvergence(shard topology.ShardID) {
	c.test.Helper()
	var replicas []*journal.Replica
	c.WaitUntil(fmt.Sprintf("every voter of shard %d has applied the log", shard), func() bool {
		status := c.getLeaderReplica(shard).Status()
		replicas = nil
		for _, voter := range status.Shard.Voters {
			store := c.Nodes[topology.GetStoreNode(voter)-1].Store
			if store == nil || store.Replica(shard) == nil || store.Replica(shard).Status().AppliedIndex != status.LastIndex {
				return false
			}
			replicas = append(replicas, store.Replica(shard))
		}
		return true
	})
	expected := c.dump(replicas[0])
	for index, replica := range replicas {
		require.True(c.test, maps.Equal(expected, c.dump(replica)), "voter %d of shard %d differs from voter 0", index, shard)
	}
}

// dump returns a replica's keys and its count, without any proof.
func (c *testCluster) dump(replica *journal.Replica) map[string]string {
	reader := replica.NewUnprovenReader()
	count, err := readCount(reader)
	require.NoError(c.test, err)
	contents := map[string]string{"": fmt.Sprint(count)}
	iterator, err := reader.NewIterator(0, nil, nil)
	require.NoError(c.test, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		require.NoError(c.test, err)
		contents[string(iterator.Key())] = string(value)
	}
	require.NoError(c.test, iterator.Close())
	return contents
}

func makeRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.Read(data) // It never fails.
	return data
}

// listFiles returns the sorted paths of the files with suffix in a subdirectory of a node's store.
func (c *testCluster) listFiles(node *node, directory, suffix string) (paths []string) {
	names, err := node.Disk.FS().List(node.Disk.Join("journal", directory))
	require.NoError(c.test, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, node.Disk.Join("journal", directory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// replaceVoter retries until newStore has replaced oldStore.
func (c *testCluster) replaceVoter(shard topology.ShardID, oldStore, newStore topology.StoreID) {
	c.test.Helper()
	c.WaitUntil("the voter is replaced", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		return c.getLeaderReplica(shard).ReplaceVoter(ctx, oldStore, newStore) == nil
	})
}

// publishDirectory gives every node the descriptors of the current leaders, as the controller does.
func (c *testCluster) publishDirectory() {
	clusterMap := c.Nodes[0].View.Snapshot().CloneVT()
	clusterMap.Version++
	for _, node := range c.Nodes {
		if node.Store == nil {
			continue
		}
		for _, replica := range node.Store.Replicas() {
			shard := replica.Shard()
			overlaps := func(listed *topology.Shard) bool {
				return listed.Contains(shard.StartKey) || shard.Contains(listed.StartKey)
			}
			isNewer := func(listed *topology.Shard) bool { return overlaps(listed) && listed.Generation >= shard.Generation }
			if replica.LeaderTerm() != 0 && !slices.ContainsFunc(clusterMap.Shards, isNewer) {
				clusterMap.Shards = append(slices.DeleteFunc(clusterMap.Shards, overlaps), shard)
			}
		}
	}
	slices.SortFunc(clusterMap.Shards, func(first, second *topology.Shard) int { return bytes.Compare(first.StartKey, second.StartKey) })
	for _, node := range c.Nodes {
		node.View.Update(clusterMap)
	}
}

// sumCounters returns the sum of each counter over its labels, and for each label value as NAME_VALUE_total.
func sumCounters(test testing.TB, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(test, err)
	counters := make(map[string]float64)
	for _, family := range families {
		for _, metric := range family.Metric {
			counters[family.GetName()] += metric.GetCounter().GetValue()
			for _, label := range metric.Label {
				counters[strings.TrimSuffix(family.GetName(), "total")+label.GetValue()+"_total"] += metric.GetCounter().GetValue()
			}
		}
	}
	return counters
}

func (c *testCluster) listZoneNodes(zone byte) (nodes []*node) {
	for _, candidate := range c.Nodes {
		if candidate.Name[0] == zone {
			nodes = append(nodes, candidate)
		}
	}
	return nodes
}
