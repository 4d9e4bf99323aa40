package client_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var changeModelRunCount = flag.Int("change-model-runs", 0, "runs of each case of TestShardChangeModel; 0 skips it")

const modelPartCount = 8

// runModelClients reads and writes a key of each part every 20 ms. stop returns the longest GET and PUT of each part.
func (f *fixture) runModelClients() (stop func() (gets, puts []time.Duration)) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	gets, puts, stopped := make([]time.Duration, modelPartCount), make([]time.Duration, modelPartCount), make(chan struct{})
	measure := func(longest *time.Duration, request func() error) {
		requests.Go(func() {
			start := time.Now()
			assert.NoError(f.t, request())
			mutex.Lock()
			defer mutex.Unlock()
			*longest = max(*longest, time.Since(start))
		})
	}
	requests.Go(func() {
		for index := 0; ; index++ {
			select {
			case <-stopped:
				return
			case <-time.After(20 * time.Millisecond / modelPartCount):
			}
			part := index % modelPartCount
			measure(&puts[part], func() error {
				return f.client.PutObject(f.ctx, f.bucket, fmt.Sprint(part, "/", index), makeObject("new"), nil)
			})
			measure(&gets[part], func() error {
				_, err := f.other.GetObject(f.ctx, bucketName, fmt.Sprint(part, "/"))
				return err
			})
		}
	})
	return func() ([]time.Duration, []time.Duration) {
		close(stopped)
		requests.Wait()
		return gets, puts
	}
}

// varyLinkDelays draws a log-normal one-way delay for each link every 10 ms, until the test ends.
func (f *fixture) varyLinkDelays(median time.Duration) {
	names := []string{"gateway1", "gateway2"}
	for _, node := range f.Nodes {
		names = append(names, node.Name)
	}
	go func() {
		for clock.Sleep(f.t.Context(), 10*time.Millisecond) {
			for _, from := range names {
				for _, to := range names {
					f.Network.SetConditions(from, to, rpc.Conditions{Delay: time.Duration(float64(median) * math.Exp(0.6*rand.NormFloat64()))})
				}
			}
		}
	}()
}

func startLeaselessCluster(t *testing.T) *fixture {
	f := &fixture{t: t, ctx: t.Context(), Cluster: metadatatest.Start(t, metadatatest.Config{
		SplitKeys: metadata.InitialSplitKeys()[:3], Coherence: coherence.ModeQuorum, SpareNodeCount: 3,
		ConfigureStore: func(node *journaltest.Node, config *journal.Config) {
			config.IsLeaseless = true
			// Pebble holds a mutex across the I/O of its other files, which would stop the virtual time.
			node.Disk.SetWaitExemption(func(path string) bool { return strings.Contains(path, "/state") && !strings.HasSuffix(path, ".sst") })
		},
	})}
	f.client, f.other = f.AddGateway().Client, f.AddGateway().Client
	var err error
	f.bucket, err = f.client.CreateBucketWithID(f.ctx, bucketName, bucketID)
	require.NoError(t, err)
	for part := range modelPartCount {
		f.putObject(fmt.Sprint(part, "/"), makeObject("old"))
	}
	return f
}

var modelChanges = map[string]func(f *fixture){
	"none": func(*fixture) { time.Sleep(time.Second) },
	"split": func(f *fixture) {
		var splits []*journal.SplitCommand
		for part := modelPartCount - 1; part > 0; part-- {
			splits = append(splits, &journal.SplitCommand{Key: keys.EncodeObject(bucketID, fmt.Sprint(part)), ShardId: 1000 + uint64(rand.Uint32())})
		}
		f.retryWhileBusy("0/", func(replica *journal.Replica) error { return replica.SplitAtKeys(f.ctx, splits) })
	},
	"transfer": func(f *fixture) {
		f.retryWhileBusy("0/", func(replica *journal.Replica) error { return replica.TransferLeadership(f.ctx, 0) })
	},
	"voter": func(f *fixture) {
		leader, replica := f.findLeader("0/")
		zoneIndex := int(leader.ID) % topology.ZoneCount
		require.NoError(f.t, replica.ReplaceVoter(f.ctx, f.Nodes[zoneIndex].StoreID, f.Nodes[9+zoneIndex].StoreID))
	},
}

// TestShardChangeModel prints the figures of journal/decisions/pauses-of-shard-changes.md. All its times are virtual.
func TestShardChangeModel(t *testing.T) {
	if *changeModelRunCount == 0 {
		t.Skip("needs -change-model-runs")
	}
	for name, change := range modelChanges {
		for _, roundTrip := range []time.Duration{3 * time.Millisecond, 30 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", roundTrip), func(t *testing.T) {
				t.Parallel()
				var gets, puts, durations []time.Duration
				for range *changeModelRunCount {
					synctest.Test(t, func(t *testing.T) {
						f := startLeaselessCluster(t)
						f.varyLinkDelays(roundTrip / 2)
						for _, node := range f.Nodes {
							node.Disk.SetDelay(time.Millisecond + rand.N(2*time.Millisecond))
						}
						stop := f.runModelClients()
						time.Sleep(time.Second)
						start := time.Now()
						change(f)
						durations = append(durations, time.Since(start))
						time.Sleep(time.Second)
						runGets, runPuts := stop()
						gets, puts = append(gets, runGets...), append(puts, runPuts...)
					})
				}
				describe := func(values []time.Duration) string {
					slices.Sort(values)
					return fmt.Sprint(values[len(values)/2].Milliseconds(), ", ", values[len(values)-1].Milliseconds())
				}
				t.Logf("%s, round trip %v: median and maximum in ms: longest GET of a part %s; longest PUT %s; duration %s",
					name, roundTrip, describe(gets), describe(puts), describe(durations))
			})
		}
	}
}
