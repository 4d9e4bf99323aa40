package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// readerWitnesses is the group of every gateway of runWithViews.
var readerWitnesses = []string{"a1", "b2", "c3"}

// runWithViews runs test on twelve nodes, once the reader holds a key lease of b1, which is not its witness. The clocks
// of both are stopped.
func runWithViews(t *testing.T, test func(f *lookupFixture)) {
	runWithSpareNodes(t, coherence.ModeViews, topology.ZoneCount, func(f *lookupFixture) {
		leader := f.moveLeader("b1")
		f.acquireLease(f.reader)
		leader.Clock.SetStopped(true)
		f.reader.Clock.SetStopped(true)
		defer leader.Clock.SetStopped(false)
		defer f.reader.Clock.SetStopped(false)
		test(f)
	})
}

// listHostsExcept returns the nodes and the writer, without names.
func (f *lookupFixture) listHostsExcept(names ...string) []string {
	hosts := []string{f.writer.Name}
	for _, node := range f.Nodes {
		hosts = append(hosts, node.Name)
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(names, host) })
}

// isolateLeader leaves b1 only its connection to the reader, which also reaches its witnesses.
func (f *lookupFixture) isolateLeader() {
	f.Network.Partition([]string{"b1"}, f.listHostsExcept("b1"))
	f.Network.Partition([]string{f.reader.Name}, f.listHostsExcept(append(readerWitnesses, "b1")...))
}

// requireNoStaleAnswer overlaps lookups and listings, so that the later ones run in a new view.
func (f *lookupFixture) requireNoStaleAnswer() {
	ctx, cancel := context.WithTimeout(f.t.Context(), requestTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for range 3 {
		requests.Go(func() { _ = f.read(f.reader) })
		requests.Go(func() {
			if page, err := f.reader.ListObjects(ctx, bucketName, metadata.ListQuery{Limit: 1}); err == nil {
				assert.Equal(f.t, f.visibleVersion.Load(), page.Entries[0].ModifiedTime, "stale listing")
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	requests.Wait()
}

func (f *lookupFixture) measureRead() time.Duration {
	start := time.Now()
	require.NoError(f.t, f.read(f.reader))
	return time.Since(start)
}

func TestViewReadsTakeOneRoundTrip(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		requestCount := f.getCount("requests")
		require.Equal(f.t, 2*oneWayDelay, f.measureRead())
		require.Equal(f.t, requestCount, f.getCount("requests"), "a hit calls no leader")

		f.overwrite()
		require.Equal(f.t, 2*oneWayDelay, f.measureRead())
		start := time.Now()
		_, err := f.reader.ListObjects(f.t.Context(), bucketName, metadata.ListQuery{Limit: 1})
		require.NoError(f.t, err)
		require.Equal(f.t, 2*oneWayDelay, time.Since(start))
	})
}

func TestViewReadsFallBackToAQuorumWithoutAWitness(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		f.Network.Partition([]string{f.reader.Name}, []string{"c3"})
		require.Less(f.t, f.measureRead(), 10*time.Millisecond)
		f.overwrite()
		require.Less(f.t, f.measureRead(), 3*time.Millisecond)
	})
}

func TestV1DeposedLeaderGivesNoStaleAnswer(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		f.isolateLeader()
		f.overwrite()
		f.requireNoStaleAnswer()
	})
}

// requireNoLeaseAfterRemoval dissolves the reader's group, and deposes b1 after readRepeatedly.
func (f *lookupFixture) requireNoLeaseAfterRemoval(readRepeatedly func()) {
	// The reader does not learn of the change.
	for _, node := range f.Nodes {
		node.View.SetLiveness(&topology.Liveness{DownMilliseconds: map[uint32]int64{9: 1000}})
	}
	leader, _ := f.findLeader()
	leader.Clock.SetStopped(false)
	readRepeatedly()
	leader.Clock.SetStopped(true)
	f.isolateLeader()
	f.overwrite()
	f.requireNoStaleAnswer()
}

func TestV3RemovedGroupGetsNoLease(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) { f.requireNoLeaseAfterRemoval(f.readRepeatedly) })
}

// Listings open no session, whose own closure would also end the view.
func TestV3RemovedGroupWithoutASessionLosesItsLease(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		listRepeatedly := func() {
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				_, err := f.reader.ListObjects(f.t.Context(), bucketName, metadata.ListQuery{Limit: 1})
				require.NoError(f.t, err)
			}
		}
		leader, _ := f.findLeader()
		leader.Clock.SetStopped(false)
		f.moveLeader("b3")
		f.moveLeader("b1")
		listRepeatedly()
		f.requireNoLeaseAfterRemoval(listRepeatedly)
	})
}

func TestV4NewLeaderWaitsForAWitnessOfEachGroup(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		side := append([]string{"b1", f.reader.Name}, readerWitnesses...)
		f.Network.Partition(side, f.listHostsExcept(side...))
		written := make(chan time.Duration)
		go func() { written <- f.overwrite() }()
		stop := f.runLoops(100*time.Millisecond, func() { _ = f.read(f.reader) })
		time.Sleep(3 * time.Second)
		f.Network.Heal()
		require.Greater(f.t, <-written, 3*time.Second)
		stop()
	})
}

func TestV4ResignationEndsNoView(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		leader.Clock.SetStopped(false)
		f.Network.Partition([]string{f.reader.Name}, f.listHostsExcept(readerWitnesses...))
		// The followers hear the leader until it resigns for the lack of answers.
		for _, host := range f.listHostsExcept("b1") {
			f.Network.SetBlocked(host, "b1", true)
		}
		f.overwrite()
		f.requireNoStaleAnswer()
	})
}

func TestV4PlannedChangeClosesNoView(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		leader, replica := f.findLeader()
		leader.Clock.SetStopped(false)
		closureCount := f.getCount("view_closures")
		require.NoError(f.t, replica.TransferLeadership(f.t.Context(), 0))
		f.overwrite()
		f.acquireLease(f.reader)
		_, replica = f.findLeader()
		require.NoError(f.t, replica.Split(f.t.Context(), keys.EncodeObject(f.bucket.Id, manifestKey), 100))
		f.overwrite()
		f.acquireLease(f.reader)
		require.Equal(f.t, closureCount, f.getCount("view_closures"))
	})
}

func TestV5UnreachableHolderDelaysOneWriteBriefly(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		leader.Clock.SetStopped(false)
		f.Network.Partition([]string{f.reader.Name}, []string{"b1"})
		time.Sleep(2 * leaseDuration)
		assert.Less(f.t, f.overwrite(), 60*time.Millisecond)
		f.requireNoStaleAnswer()
		assert.Less(f.t, f.overwrite(), 20*time.Millisecond)
		f.Network.Heal()
		f.acquireLease(f.reader)
	})
}

func TestV5RevocationFloorEndsEveryKeyLease(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		leader.Clock.SetStopped(false)
		require.NoError(f.t, f.writer.RaiseRevocationFloors(f.t.Context(), &topology.Map{RevocationVersion: 7}))
		require.NoError(f.t, f.read(f.reader))
		require.EqualValues(f.t, 7, f.reader.View.GetRevocationFloor())
	})
}

func TestGroupWithoutAReaderDelaysNoFailover(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		side := []string{"b1", "a2", "b3", "c4"}
		f.Network.Partition(side, f.listHostsExcept(side...))
		require.Less(f.t, f.overwrite(), 1200*time.Millisecond)
	})
}

func TestWitnessesThatFailOneAfterAnotherBlockNoWrite(t *testing.T) {
	runWithViews(t, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		leader.Clock.SetStopped(false)
		f.Network.SetPaused(f.reader.Name, true)
		liveness := &topology.Liveness{DownMilliseconds: map[uint32]int64{}}
		for _, node := range f.Nodes {
			if slices.Contains(readerWitnesses, node.Name) {
				f.Network.SetPaused(node.Name, true)
				liveness = liveness.CloneVT()
				liveness.DownMilliseconds[node.ID] = 1000
				leader.View.SetLiveness(liveness)
				time.Sleep(time.Second)
			}
		}
		require.Less(f.t, f.overwrite(), 20*time.Millisecond)
		f.Network.Heal()
		f.requireNoStaleAnswer()
	})
}

func TestForcedRecoveryEndsTheWaitForASilentGroup(t *testing.T) {
	for name, silentHosts := range map[string][]string{"of a write": nil, "of a new leader": {"b1"}} {
		t.Run(name, func(t *testing.T) {
			runWithViews(t, func(f *lookupFixture) {
				leader, _ := f.findLeader()
				leader.Clock.SetStopped(false)
				side := slices.Concat(silentHosts, readerWitnesses, []string{f.reader.Name})
				f.Network.Partition(side, f.listHostsExcept(side...))
				incarnation := &topology.ClusterIncarnation{Id: &topology.IncarnationID{Number: 1}}
				time.AfterFunc(2*time.Second, func() {
					for _, node := range f.Nodes {
						node.View.SetIncarnation(incarnation, false)
					}
				})
				require.Greater(f.t, f.overwrite(), 2*time.Second)
			})
		})
	}
}
