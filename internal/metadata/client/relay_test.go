package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/topology"
)

// relayHosts are the nodes in the zone of the fixture's gateways.
var relayHosts = []string{"a1", "a2", "a3"}

// runWithRelays makes b3 the leader, gives relayHosts a gateway in mode, and replaces the reader by one that uses relays.
func runWithRelays(t *testing.T, mode coherence.Mode, test func(f *lookupFixture)) {
	runWithManifest(t, mode, func(f *lookupFixture) {
		f.moveLeader("b3")
		for _, node := range f.Nodes {
			if slices.Contains(relayHosts, node.Name) {
				relay := metadataclient.New(metadataclient.Config{Transport: node.Transport, View: node.View, Clock: node.Clock, Coherence: mode})
				f.t.Cleanup(relay.Close)
				_, err := relay.GetObject(f.t.Context(), bucketName, manifestKey)
				require.NoError(f.t, err)
			}
		}
		f.relayReadRate, f.gatewayMode = 2000, coherence.ModeQuorum
		f.reader = f.AddGateway()
		test(f)
	})
}

// readConcurrently makes enough overlapping reads for a key to be popular, and returns their errors.
func (f *lookupFixture) readConcurrently() []error {
	var reads sync.WaitGroup
	errors := make([]error, 40)
	for index := range errors {
		reads.Go(func() { errors[index] = f.read(f.reader) })
		time.Sleep(100 * time.Microsecond)
	}
	reads.Wait()
	return errors
}

// requireRelayedReads checks that relays answer all reads of a burst, with expected.
func (f *lookupFixture) requireRelayedReads(expected error) {
	before, errors := f.getCount("relayed_reads"), f.readConcurrently()
	for _, actual := range errors {
		require.ErrorIs(f.t, actual, expected)
	}
	require.GreaterOrEqual(f.t, f.getCount("relayed_reads")-before, len(errors))
}

// makeManifestPopular also opens the connections to the relays.
func (f *lookupFixture) makeManifestPopular() {
	for range 3 {
		f.readConcurrently()
	}
}

func (f *lookupFixture) callRelay(leader topology.NodeID) (*metadata.LookupResponse, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	item := &metadata.LookupItem{BucketId: f.bucket.Id, BucketGeneration: f.bucket.Generation, Key: manifestKey}
	return metadata.RelayMethod.Call(ctx, f.reader.Transport, "a2", &metadata.RelayRequest{Leader: leader, Item: item})
}

func TestRelaysAnswerWithEachNewVersionAndWithAbsence(t *testing.T) {
	runWithRelays(t, coherence.ModeQuorum, func(f *lookupFixture) {
		f.makeManifestPopular()
		stop := f.runLoops(0, func() { f.overwrite() })
		for range 10 {
			f.requireRelayedReads(nil)
		}
		stop()
		require.NoError(f.t, f.writer.DeleteObject(f.t.Context(), bucketName, manifestKey, nil))
		f.requireRelayedReads(metadata.ErrNoSuchKey)
		require.NoError(f.t, f.writer.DeleteBucket(f.t.Context(), bucketName))
		for _, err := range f.readConcurrently() {
			require.ErrorIs(f.t, err, metadata.ErrNoSuchBucket)
		}
	})
}

func TestLeaderRequestsForAPopularKeyDoNotGrowWithGateways(t *testing.T) {
	const gatewayCount, relayCount, duration = 8, 2, 50 * time.Millisecond
	runWithRelays(t, coherence.ModeQuorum, func(f *lookupFixture) {
		var reads []func()
		for range gatewayCount {
			gateway := f.AddGateway()
			reads = append(reads, func() { assert.NoError(f.t, f.read(gateway)) })
		}
		f.runLoops(time.Millisecond, slices.Repeat(reads, 4)...)
		time.Sleep(duration)
		before := f.getCount("requests")
		time.Sleep(duration)
		actual := f.getCount("requests") - before
		require.Positive(f.t, actual)
		require.LessOrEqual(f.t, actual, relayCount*int(duration/coherence.HotKeyInterval+1))
	})
}

func TestPausedRelaysDelayReadsBriefly(t *testing.T) {
	runWithRelays(t, coherence.ModeQuorum, func(f *lookupFixture) {
		var maxLatency atomic.Int64
		f.runLoops(time.Millisecond, slices.Repeat([]func(){func() {
			start := time.Now()
			assert.NoError(f.t, f.read(f.reader))
			maxLatency.Store(max(maxLatency.Load(), int64(time.Since(start))))
		}}, 10)...)
		measureLatency := func(hosts ...string) time.Duration {
			time.Sleep(30 * time.Millisecond)
			for _, host := range hosts {
				f.Network.SetBlocked(f.reader.Name, host, true)
			}
			maxLatency.Store(0)
			time.Sleep(30 * time.Millisecond)
			f.Network.Heal()
			return time.Duration(maxLatency.Load())
		}
		for _, host := range relayHosts {
			require.Less(f.t, measureLatency(host), 8*time.Millisecond, "the other relay answers in place of %s", host)
		}
		actual := measureLatency(relayHosts...)
		require.Greater(f.t, actual, 8*time.Millisecond, "the leader answers after a timeout")
		require.Less(f.t, actual, 30*time.Millisecond)
	})
}

func TestQ5RelayPassesOnTheRevocationFloor(t *testing.T) {
	runWithRelays(t, coherence.ModeQuorum, func(f *lookupFixture) {
		f.makeManifestPopular()
		f.Network.Partition([]string{f.reader.Name}, []string{"b3"})
		require.NoError(f.t, f.writer.RaiseRevocationFloors(f.t.Context(), &topology.Map{RevocationVersion: 7}))
		f.requireRelayedReads(nil)
		require.EqualValues(f.t, 7, f.reader.View.GetRevocationFloor())
	})
}

func TestQ5RelayAnswersOnlyFromTheLeaderThatTheSenderNames(t *testing.T) {
	runWithRelays(t, coherence.ModeQuorum, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		_, err := f.callRelay(leader.ID)
		require.NoError(f.t, err)
		_, err = f.callRelay(leader.ID + 1)
		require.ErrorContains(f.t, err, "expected node")
		_, err = metadata.RelayMethod.Call(f.t.Context(), f.reader.Transport, "a2", &metadata.RelayRequest{Leader: leader.ID})
		require.ErrorContains(f.t, err, "no item")
	})
}

func TestQ5RelayInLeaseModeUsesNoLease(t *testing.T) {
	runWithRelays(t, coherence.ModeLease, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			_, err := f.callRelay(leader.ID)
			require.NoError(f.t, err)
		}
		f.stopClocks(map[string]*clock.Simulated{leader.Name: leader.Clock, "a2": f.Nodes[3].Clock})
		_, err := f.callRelay(leader.ID)
		require.Error(f.t, err, "stale read")
	})
}
