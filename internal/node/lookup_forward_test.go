package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
)

const forwardedObjectCount = 30

// The keys of forwardFixture.getCounts for RPC methods.
const extentReadID, lookupCallID, oneWayLookupID, forwardID, deliveryID = "0x0202", "0x0380", "0x0383", "0x0384", "0x0385"

// forwardFixture has objects that no node has in memory, and the diskless gateway a9, which knows their rosters.
type forwardFixture struct {
	*testCluster
	registries []*prometheus.Registry
}

func getForwardedContent(index int) string { return strings.Repeat(fmt.Sprintf("%04d", index), 1000) }

func runWithUncachedObjects(t *testing.T, test func(*testing.T, *forwardFixture)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		f := &forwardFixture{testCluster: cluster}
		for _, name := range nineNodes {
			f.startNode(f.newConfig(name))
		}
		f.waitUntilHealthy()
		require.NoError(t, f.getObjects("b1").CreateBucket(t.Context(), "bucket"))
		for index := range forwardedObjectCount {
			require.NoError(t, f.putObject("b1", "bucket", fmt.Sprint(index), getForwardedContent(index)))
		}
		time.Sleep(5 * time.Second)
		for _, config := range f.stopNodes(nineNodes) {
			f.startNode(f.addRegistry(config))
		}
		f.waitUntilHealthy()
		time.Sleep(30 * time.Second) // The controller balances the leaders, and each transfer repeats some lookups.
		for index := range 10 {      // A smaller cluster has no rosters.
			config := f.newConfig(fmt.Sprint("a", 9+index))
			config.Disks, config.JournalDisk = nil, nil
			f.addNode(f.addRegistry(config))
		}
		f.waitForRoster("a9")
		test(t, f)
	})
}

func (f *forwardFixture) addRegistry(config Config) Config {
	registry := prometheus.NewRegistry()
	config.Registerer, f.registries = registry, append(f.registries, registry)
	return config
}

// waitForRoster creates the demand for a roster, and gives gateway a clock sample of each member in its zone.
func (f *forwardFixture) waitForRoster(gateway string) {
	for index := range 1000 {
		f.getContentOrError(gateway, "bucket", fmt.Sprint("absent", index))
		time.Sleep(time.Millisecond)
	}
}

// getCounts sums the counters of all nodes by name, and the received messages by method ID.
func (f *forwardFixture) getCounts() map[string]int {
	counts := map[string]int{}
	for _, registry := range f.registries {
		families, err := registry.Gather()
		require.NoError(f.t, err)
		for _, family := range families {
			for _, metric := range family.Metric {
				name := family.GetName()
				if name == "tyto_rpc_calls_total" {
					name = metric.Label[0].GetValue()
				}
				counts[name] += int(metric.GetCounter().GetValue())
			}
		}
	}
	return counts
}

// readObjects checks every object at gateway. It returns the increase of each counter, and the longest read.
func (f *forwardFixture) readObjects(gateway string) (counts map[string]int, maxLatency time.Duration) {
	before := f.getCounts()
	for index := range forwardedObjectCount {
		start := time.Now()
		require.Equal(f.t, getForwardedContent(index), f.getContentOrError(gateway, "bucket", fmt.Sprint(index)))
		maxLatency = max(maxLatency, time.Since(start))
	}
	counts = f.getCounts()
	for name := range counts {
		counts[name] -= before[name]
	}
	return counts, maxLatency
}

func (f *forwardFixture) listDisksOfZoneA() (disks []*disk.Disk) {
	for _, name := range nineNodes[:3] {
		disks = append(disks, f.configs[name].Disks...)
	}
	return disks
}

func TestForwardedLookupHasThreeMessagesAndTheSecondFillsTheCache(t *testing.T) {
	runWithUncachedObjects(t, func(t *testing.T, f *forwardFixture) {
		first, _ := f.readObjects("a9")
		require.Positive(t, first[forwardID])
		require.Subset(t, first, map[string]int{
			oneWayLookupID: forwardedObjectCount, deliveryID: forwardedObjectCount, lookupCallID: 0,
			extentReadID: forwardedObjectCount - first[forwardID], // A voter reads its own disk.
		})
		for index, expectedReadCount := range []int{first[forwardID], 0} {
			name := fmt.Sprint("a", 10+index)
			f.waitForRoster(name)
			actual, _ := f.readObjects(name)
			require.Subset(t, actual, map[string]int{forwardID: 0, extentReadID: expectedReadCount, deliveryID: forwardedObjectCount})
		}
	})
}

func TestLostForwardCostsOneHedgeAndAvoidsNoVoter(t *testing.T) {
	runWithUncachedObjects(t, func(t *testing.T, f *forwardFixture) {
		for _, device := range f.listDisksOfZoneA() {
			device.Stall()
			defer device.ClearFaults()
		}
		counts, maxLatency := f.readObjects("a9")
		require.Positive(t, counts["tyto_coherence_hedged_lookups_total"])
		require.Less(t, maxLatency, 50*time.Millisecond)
		require.Subset(t, counts, map[string]int{
			oneWayLookupID: forwardedObjectCount, lookupCallID: counts["tyto_coherence_hedged_lookups_total"],
			"tyto_coherence_delivered_bodies_total": forwardedObjectCount,
		})
	})
}

func TestI11ReplicaDeliversTheRecordWithoutItsCorruptBlock(t *testing.T) {
	runWithUncachedObjects(t, func(t *testing.T, f *forwardFixture) {
		for _, device := range f.listDisksOfZoneA() {
			_, err := device.Corrupt(device.Join(store.DirectoryName), 1000, 1)
			require.NoError(t, err)
		}
		counts, _ := f.readObjects("a9")
		require.Less(t, counts["tyto_coherence_delivered_bodies_total"], forwardedObjectCount)
		require.Subset(t, counts, map[string]int{deliveryID: forwardedObjectCount, lookupCallID: 0})
	})
}
