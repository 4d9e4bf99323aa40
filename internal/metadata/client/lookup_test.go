package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestLookupCostsWhatItsModeStates(t *testing.T) {
	for mode, expectedRoundTrips := range map[coherence.Mode]time.Duration{coherence.ModeLease: 1, coherence.ModeValidate: 1, coherence.ModeQuorum: 2} {
		runWithManifest(t, mode, func(f *lookupFixture) {
			time.Sleep(2 * time.Second)
			for range 8 {
				require.NoError(f.t, f.read(f.reader))
				time.Sleep(100 * time.Millisecond)
			}
			start := time.Now()
			require.NoError(f.t, f.read(f.reader))
			require.Equal(f.t, expectedRoundTrips*2*oneWayDelay, time.Since(start), mode)
			require.Zero(f.t, f.getCount("storage_reads"), mode)
		})
	}
}

func TestLookupUnderALeaseAllocatesNothingAndRenewsRarely(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		f.trustsClocks = true // A clock probe allocates.
		trustingReader := f.AddGateway()
		f.acquireLease(trustingReader)
		ctx := f.t.Context()
		require.Zero(f.t, testing.AllocsPerRun(1000, func() { _, _ = trustingReader.GetObject(ctx, bucketName, manifestKey) }))

		f.acquireLease(f.reader)
		validatedReadCount, requestCount := f.getCount("validated_reads"), f.getCount("requests")
		stop := f.runLoops(time.Millisecond, func() { assert.NoError(f.t, f.read(f.reader)) })
		time.Sleep(3 * time.Second)
		stop()
		require.Equal(f.t, validatedReadCount, f.getCount("validated_reads"))
		require.LessOrEqual(f.t, f.getCount("requests")-requestCount, 10)
	})
}

func TestLookupDoesNotJoinAValidationInFlight(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		require.NoError(f.t, f.read(f.reader))
		leader, _ := f.findLeader()
		f.Network.SetConditions(leader.Name, f.reader.Name, rpc.Conditions{Delay: 100 * time.Millisecond})
		earlierResult := make(chan error)
		go func() { earlierResult <- f.read(f.reader) }()
		time.Sleep(10 * oneWayDelay)

		f.overwrite()
		assert.NoError(f.t, f.read(f.reader))
		require.NoError(f.t, <-earlierResult)
	})
}

func TestLookupSeesEveryKindOfChange(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		ctx := f.t.Context()
		f.acquireLease(f.reader)
		require.Less(f.t, f.overwrite(), 20*time.Millisecond)

		f.acquireLease(f.reader)
		require.NoError(f.t, f.writer.SetTags(ctx, bucketName, manifestKey, nil, []byte("tags")))
		object, err := f.reader.GetObject(ctx, bucketName, manifestKey)
		require.NoError(f.t, err)
		require.Equal(f.t, []byte("tags"), object.Tags)

		f.acquireLease(f.reader)
		require.NoError(f.t, f.writer.DeleteObject(ctx, bucketName, manifestKey, nil))
		require.ErrorIs(f.t, f.read(f.reader), metadata.ErrNoSuchKey)

		// I13: the reader still has the first bucket's ID.
		require.NoError(f.t, f.writer.DeleteBucket(ctx, bucketName))
		f.bucket, err = f.writer.CreateBucket(ctx, bucketName)
		require.NoError(f.t, err)
		f.overwrite()
		require.NoError(f.t, f.read(f.reader))
	})
}

func TestLookupOfKeysThatNeedEscapingIsInvalidated(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		for _, key := range []string{"a\x00b", "\x01", "\xff", strings.Repeat("k", 1024)} {
			for version := range 2 {
				expected := makeObject(fmt.Sprint(version))
				require.NoError(f.t, f.writer.PutObject(f.t.Context(), f.bucket, key, expected, nil))
				actual, err := f.reader.GetObject(f.t.Context(), bucketName, key)
				require.NoError(f.t, err)
				require.Equal(f.t, expected.Md5, actual.Md5)
			}
		}
	})
}

func TestLookupAtAnUnreachableHolderIsFreshAndDelaysAWriteByOneLease(t *testing.T) {
	faults := map[string]func(f *lookupFixture, leader string){
		"paused":           func(f *lookupFixture, _ string) { f.Network.SetPaused(f.reader.Name, true) },
		"cut off":          func(f *lookupFixture, leader string) { f.Network.Partition([]string{leader}, []string{f.reader.Name}) },
		"receives nothing": func(f *lookupFixture, leader string) { f.Network.SetBlocked(leader, f.reader.Name, true) },
		"loses all messages": func(f *lookupFixture, leader string) {
			f.Network.SetConditions(leader, f.reader.Name, rpc.Conditions{Loss: 1})
		},
		"receives late": func(f *lookupFixture, leader string) {
			f.Network.SetConditions(leader, f.reader.Name, rpc.Conditions{Delay: leaseDuration - 50*time.Millisecond})
			// A renewal is now delayed, and must not count from its arrival (I6). The invalidation is later still.
			time.Sleep(leaseDuration * 3 / 4)
			f.Network.SetConditions(leader, f.reader.Name, rpc.Conditions{Delay: 2 * leaseDuration})
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
				leader, _ := f.findLeader()
				leader.Clock.SetDrift(0.02)
				f.reader.Clock.SetDrift(-0.02)
				f.acquireLease(f.reader)
				// Each read has its own goroutine, so one that waits for the leader hides no stale hit.
				f.runLoops(10*time.Millisecond, func() { go func() { _ = f.read(f.reader) }() })

				injectFault(f, leader.Name)
				require.Less(f.t, f.overwrite(), leaseDuration)
				require.Equal(f.t, 1, f.getCount("held_batches"))
				require.Less(f.t, f.overwrite(), 20*time.Millisecond)

				time.Sleep(2 * leaseDuration)
				f.Network.Heal()
				f.acquireLease(f.reader)
				time.Sleep(requestTimeout)
			})
		})
	}
}

// No read runs during the write, because one that a voter forwards would replace the leased record.
func TestI6DelayedRenewalCountsFromItsRequest(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		leader := f.moveLeader("a1") // It is no witness of the reader's clock.
		f.acquireLease(f.reader)
		f.Network.SetConditions(leader.Name, f.reader.Name, rpc.Conditions{Delay: leaseDuration / 2})
		for requestCount := f.getCount("requests"); f.getCount("requests") == requestCount; time.Sleep(10 * time.Millisecond) {
			require.NoError(f.t, f.read(f.reader))
		}
		f.Network.SetConditions(leader.Name, f.reader.Name, rpc.Conditions{Delay: 2 * leaseDuration})
		require.Greater(f.t, f.overwrite(), leaseDuration/2)
		_ = f.read(f.reader)
	})
}

func TestLookupFailsOverAndTheOldLeadersCacheEnds(t *testing.T) {
	for mode, faults := range map[coherence.Mode][]string{
		coherence.ModeLease:    {"killed", "paused", "partitioned"},
		coherence.ModeValidate: {"partitioned"},
		coherence.ModeQuorum:   {"partitioned"},
	} {
		for _, fault := range faults {
			t.Run(mode.String()+" "+fault, func(t *testing.T) {
				runWithManifest(t, mode, func(f *lookupFixture) { testFailover(f, fault) })
			})
		}
	}
}

func testFailover(f *lookupFixture, fault string) {
	leader, _ := f.findLeader()
	// This gateway stays on the old leader's side of the partition.
	isolated := f.AddGateway()
	f.runLoops(5*time.Millisecond, func() { _ = f.read(isolated) }, func() {
		start := time.Now()
		assert.NoError(f.t, f.read(f.reader))
		assert.Less(f.t, time.Since(start), 1200*time.Millisecond)
	})
	time.Sleep(1500 * time.Millisecond)
	switch fault {
	case "killed":
		f.Crash(leader)
	case "paused":
		f.Network.SetPaused(leader.Name, true)
	case "partitioned":
		others := []string{f.writer.Name, f.reader.Name}
		for _, node := range f.Nodes {
			if node != leader {
				others = append(others, node.Name)
			}
		}
		f.Network.Partition([]string{leader.Name, isolated.Name}, others)
	}
	require.Less(f.t, f.overwrite(), 1200*time.Millisecond)
	time.Sleep(time.Second)
	f.Network.Heal()
	require.NoError(f.t, f.read(isolated))
}

func TestLookupLeasesEndWithoutAWaitAtATransferOrSplit(t *testing.T) {
	for _, operation := range []string{"transfer", "split"} {
		t.Run(operation, func(t *testing.T) {
			runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
				f.acquireLease(f.reader)
				_, replica := f.findLeader()
				start := time.Now()
				if operation == "transfer" {
					require.NoError(f.t, replica.TransferLeadership(f.t.Context(), 0))
				} else {
					require.NoError(f.t, replica.Split(f.t.Context(), keys.EncodeObject(f.bucket.Id, manifestKey), 100))
				}
				f.overwrite()
				require.NoError(f.t, f.read(f.reader))
				if operation == "transfer" {
					require.Less(f.t, time.Since(start), 100*time.Millisecond)
				}
				f.acquireLease(f.reader)
				f.overwrite()
				require.NoError(f.t, f.read(f.reader))
			})
		})
	}
}

func TestLookupAfterAMergeIgnoresLeasesAndStampsOfBothShards(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		// This gateway keeps a stamp from the shard that the key leaves and returns to.
		idle := f.AddGateway()
		require.NoError(f.t, f.read(idle))
		_, left := f.findLeader()
		require.NoError(f.t, left.Split(f.t.Context(), keys.EncodeObject(f.bucket.Id, manifestKey), 100))
		f.overwrite()
		f.acquireLease(f.reader)

		_, right := f.findLeader()
		require.NoError(f.t, right.Merge(f.t.Context(), journal.MaxMergeBytes))
		f.findLeader()
		require.NoError(f.t, f.read(idle))
		f.overwrite()
		require.NoError(f.t, f.read(f.reader))
	})
}

func TestLookupMessagesPerOverwriteDoNotGrowWithReaders(t *testing.T) {
	const gatewayCount, duration = 3, 200 * time.Millisecond
	countRequests := func(readerCount int) (requestCount int) {
		runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
			gateways := []*metadatatest.Gateway{f.reader, f.AddGateway(), f.AddGateway()}
			var reads []func()
			for _, gateway := range gateways {
				f.acquireLease(gateway)
				reads = append(reads, func() { assert.NoError(f.t, f.read(gateway)) })
			}
			f.runLoops(0, func() { f.overwrite() })
			f.runLoops(100*time.Millisecond, slices.Repeat(reads, readerCount/gatewayCount)...)
			time.Sleep(4 * duration) // The gateways move to the roster.
			before := f.getCount("requests")
			time.Sleep(duration)
			requestCount = f.getCount("requests") - before
			require.Equal(f.t, gatewayCount, f.getCount("invalidations"))
		})
		return requestCount
	}
	expected := gatewayCount * int(duration/coherence.HotKeyInterval)
	actual := countRequests(500)
	require.InEpsilon(t, expected, actual, 0.04, "each probe advances the gateway's lease clock by 4% of its interval")
	require.InDelta(t, actual, countRequests(5_000), 2*gatewayCount)
}

func TestQuorumReadsOfAHotKeyDoNotGrowWithReaders(t *testing.T) {
	const gatewayCount, duration = 3, 200 * time.Millisecond
	for _, readerCount := range []int{500, 5_000} {
		runWithManifest(t, coherence.ModeQuorum, func(f *lookupFixture) {
			var reads []func()
			for range gatewayCount {
				gateway := f.AddGateway()
				reads = append(reads, func() { assert.NoError(f.t, f.read(gateway)) })
			}
			f.runLoops(0, func() { f.overwrite() })
			f.runLoops(100*time.Millisecond, slices.Repeat(reads, readerCount/gatewayCount)...)
			time.Sleep(duration)
			before := f.getCount("requests")
			time.Sleep(duration)
			// A quorum read can outlast the interval, which then doubles.
			limit, actual := gatewayCount*int(duration/coherence.HotKeyInterval), f.getCount("requests")-before
			require.LessOrEqual(f.t, actual, limit+gatewayCount, "%d readers", readerCount)
			require.Greater(f.t, actual, limit/2, "%d readers", readerCount)
			require.Zero(f.t, f.getCount("invalidations"))
		})
	}
}

func TestLookupsOfSeveralGatewaysShareOneStorageReadAndNewVersionsNeedNone(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		// The new leader has applied the first version as a follower, and so has not cached it.
		time.Sleep(time.Second)
		if leader, _ := f.findLeader(); leader.Name == "b3" {
			f.moveLeader("b2")
		} else {
			f.moveLeader("b3")
		}
		for range 3 {
			for _, gateway := range []*metadatatest.Gateway{f.reader, f.writer, f.AddGateway()} {
				require.NoError(f.t, f.read(gateway))
			}
			require.Equal(f.t, 1, f.getCount("storage_reads"))
			f.overwrite()
		}
	})
}

func TestLookupsAtASlowLeaderProbeNoVoter(t *testing.T) {
	runWithManifest(t, coherence.ModeQuorum, func(f *lookupFixture) {
		leader, _ := f.findLeader()
		f.readRepeatedly() // The first lookup can go to another voter, and fail.
		var probeCount atomic.Int64
		for _, node := range f.Nodes {
			routing.LocateMethod.HandleInline(node.Transport, func(_ rpc.Peer, _ *routing.LocateRequest, reply func(*routing.Hint, error)) {
				probeCount.Add(1)
				reply(nil, rpc.ErrOverloaded)
			})
		}
		f.Network.SetConditions(f.reader.Name, leader.Name, rpc.Conditions{Delay: 100 * time.Millisecond})
		for range 5 {
			require.NoError(f.t, f.read(f.reader))
		}
		require.Zero(f.t, probeCount.Load())
	})
}
