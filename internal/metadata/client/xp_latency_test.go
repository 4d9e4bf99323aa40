package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/rpc"
)

// TestXpLatency measures lookups of one shard from 120 gateways in virtual time.
func TestXpLatency(t *testing.T) {
	for _, c := range []struct {
		name           string
		rate           int
		jitter         time.Duration
		isHot bool
	}{
		{"cold450", 450, 1e6, false}, {"cold3000", 3000, 1e6, false}, {"congested3000", 3000, 12e6, false},
		{"hot", 100000, 1e6, true}, {"hotjitter", 100000, 4e6, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var registries []*prometheus.Registry
				add := func() prometheus.Registerer {
					registries = append(registries, prometheus.NewRegistry())
					return registries[len(registries)-1]
				}
				count := func(name string) (sum, highest float64) {
					for _, registry := range registries {
						families, _ := registry.Gather()
						for _, family := range families {
							if family.GetName() == name {
								sum, highest = sum+family.Metric[0].Counter.GetValue(), max(highest, family.Metric[0].Counter.GetValue())
							}
						}
					}
					return
				}
				roster, _ := strconv.ParseFloat(os.Getenv("ROSTER"), 64)
				f := metadatatest.Start(t, metadatatest.Config{SplitKeys: metadata.InitialSplitKeys()[:3], SpareNodeCount: 111,
					ConfigureStore:  func(_ *journaltest.Node, config *journal.Config) { config.Registerer, config.RosterReadRate = add(), roster },
					ConfigureServer: func(_ *journaltest.Node, config *metadataserver.Config) { config.Registerer = add() }})
				f.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond, Jitter: c.jitter})
				var clients []*metadataclient.Client
				for _, node := range f.Nodes {
					client := metadataclient.New(metadataclient.Config{Transport: node.Transport, View: node.View, Clock: node.Clock, Registerer: add()})
					t.Cleanup(client.Close)
					clients = append(clients, client)
					node.Disk.SetDelay(700 * time.Microsecond)
				}
				bucket, err := clients[0].CreateBucket(t.Context(), bucketName)
				require.NoError(t, err)
				f.WaitForKeyLeader(keys.EncodeObject(bucket.Id, "manifest"))
				for _, client := range clients {
					_, _ = client.GetObject(t.Context(), bucketName, "manifest")
				}
				ctx, cancel := context.WithCancel(t.Context())
				var group sync.WaitGroup
				draw := func(mean time.Duration) time.Duration { return time.Duration(rand.ExpFloat64() * float64(mean)) }
				var mutex sync.Mutex
				var latencies []time.Duration
				if c.isHot {
					group.Go(func() {
						for version := int64(1); clock.Sleep(ctx, draw(200*time.Microsecond)); version++ {
							group.Go(func() {
								object := makeObject("")
								object.ModifiedTime = version
								_ = clients[rand.IntN(120)].PutObject(ctx, bucket, "manifest", object, nil)
							})
						}
					})
				}
				group.Go(func() {
					for clock.Sleep(ctx, draw(time.Second/time.Duration(c.rate))) {
						group.Go(func() {
							start, key, index := time.Now(), "manifest", rand.IntN(120)
							if !c.isHot {
								key = fmt.Sprint(rand.IntN(1000))
							}
							if _, _ = clients[index].GetObject(ctx, bucketName, key); ctx.Err() == nil {
								mutex.Lock()
								latencies = append(latencies, time.Since(start))
								mutex.Unlock()
							}
						})
					}
				})
				time.Sleep(800 * time.Millisecond)
				latencies = nil
				l0, h0 := count("tyto_coherence_requests_total")
				p0, _ := count("tyto_journal_read_probes_total")
				f0, _ := count("tyto_coherence_follower_keys_total")
				r0, _ := count("tyto_coherence_relayed_reads_total")
				duration := 4 * time.Second
				if c.isHot {
					duration = time.Second
				}
				time.Sleep(duration)
				l1, h1 := count("tyto_coherence_requests_total")
				p1, _ := count("tyto_journal_read_probes_total")
				f1, _ := count("tyto_coherence_follower_keys_total")
				r1, _ := count("tyto_coherence_relayed_reads_total")
				cancel()
				group.Wait()
				slices.Sort(latencies)
				s := duration.Seconds()
				fmt.Printf("XP %s p50 %.1f p99 %.1f lookups/s %.0f busiest %.0f at followers %.0f probes/s %.0f relayed reads %.0f\n", c.name,
					latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3, (l1-l0)/s, (h1-h0)/s, (f1-f0)/s, (p1-p0)/s, (r1-r0)/s)
			})
		})
	}
}
