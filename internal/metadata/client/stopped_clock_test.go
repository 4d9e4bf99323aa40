package client_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
)

// stopClocks cuts hosts off from all others and stops their clocks while the manifest is overwritten. The
// hosts stay cut off, so they do not learn of the write.
func (f *lookupFixture) stopClocks(clocks map[string]*clock.Simulated) {
	others := []string{f.writer.Name}
	for _, node := range f.Nodes {
		if clocks[node.Name] == nil {
			others = append(others, node.Name)
		}
	}
	f.Network.Partition(slices.Collect(maps.Keys(clocks)), others)
	for _, stopped := range clocks {
		stopped.SetDrift(-1)
		defer stopped.SetDrift(0)
	}
	f.overwrite()
}

// moveLeader makes the node with the given name lead the manifest's shard.
func (f *lookupFixture) moveLeader(name string) *journaltest.Node {
	target := f.Nodes[slices.IndexFunc(f.Nodes, func(node *journaltest.Node) bool { return node.Name == name })]
	f.WaitUntil(name+" leads", func() bool {
		leader, replica := f.findLeader()
		return replica.TransferLeadership(f.t.Context(), target.StoreID) == nil && leader == target
	})
	return target
}

// readRepeatedly gives the reader a lease, if its mode has any, and samples of the leader's clock.
func (f *lookupFixture) readRepeatedly() {
	for range 40 {
		time.Sleep(50 * time.Millisecond)
		require.NoError(f.t, f.read(f.reader))
	}
}

func TestGatewayWithAStoppedClockServesNoStaleVersion(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		f.readRepeatedly()
		f.acquireLease(f.reader)
		f.stopClocks(map[string]*clock.Simulated{f.reader.Name: f.reader.Clock})
		require.ErrorIs(f.t, f.read(f.reader), metadata.ErrUnavailable)
		f.Network.Heal()
		require.NoError(f.t, f.read(f.reader))
	})
}

func TestLeaderWithAStoppedClockGivesNoStaleAnswer(t *testing.T) {
	reads := map[string]func(*lookupFixture){
		"GET": func(f *lookupFixture) {
			// The reply to the first read renews the session that the second would use.
			go func() { _ = f.read(f.reader) }()
			time.Sleep(5 * time.Millisecond)
			_ = f.read(f.reader)
		},
		"LIST": func(f *lookupFixture) {
			ctx, cancel := context.WithTimeout(f.t.Context(), requestTimeout)
			defer cancel()
			if page, err := f.reader.ListObjects(ctx, bucketName, metadata.ListQuery{Limit: 1}); err == nil {
				require.Equal(f.t, f.visibleVersion.Load(), page.Entries[0].ModifiedTime)
			}
		},
	}
	for _, mode := range []coherence.Mode{coherence.ModeLease, coherence.ModeValidate} {
		// The reader is in zone a, and b3 is not its witness.
		for _, leaderName := range []string{"a1", "b3"} {
			for operation, read := range reads {
				t.Run(fmt.Sprint(mode, " ", leaderName, " ", operation), func(t *testing.T) {
					runWithManifest(t, mode, func(f *lookupFixture) {
						clocks := map[string]*clock.Simulated{leaderName: f.moveLeader(leaderName).Clock}
						if leaderName == "a1" {
							clocks[f.reader.Name] = f.reader.Clock
						}
						f.readRepeatedly()
						f.stopClocks(clocks)
						read(f)
						f.Network.Heal()
						require.NoError(f.t, f.read(f.reader))
					})
				})
			}
		}
	}
}

func TestDefaultModeGivesNoStaleAnswerWhenClocksStopInTwoZones(t *testing.T) {
	var defaultMode coherence.Mode
	// Nodes in lease mode stand for those of the previous release during an upgrade.
	for _, nodeMode := range []coherence.Mode{defaultMode, coherence.ModeLease} {
		// One of these leaders is the reader's witness.
		for _, leaderName := range []string{"b1", "b2", "b3"} {
			t.Run(fmt.Sprint(nodeMode, " ", leaderName), func(t *testing.T) {
				runWithManifest(t, nodeMode, func(f *lookupFixture) {
					f.gatewayMode = defaultMode
					f.reader = f.AddGateway()
					clocks := map[string]*clock.Simulated{leaderName: f.moveLeader(leaderName).Clock, f.reader.Name: f.reader.Clock}
					// This load gives a leader in lease mode a roster, whose members in the reader's zone stop too.
					stop := f.runLoops(time.Millisecond, func() { assert.NoError(f.t, f.read(f.reader)) })
					time.Sleep(2 * time.Second)
					stop()
					for _, node := range f.Nodes {
						if node.Name[0] == 'a' {
							clocks[node.Name] = node.Clock
						}
					}
					f.stopClocks(clocks)
					require.ErrorIs(f.t, f.read(f.reader), metadata.ErrUnavailable)
					ctx, cancel := context.WithTimeout(f.t.Context(), requestTimeout)
					defer cancel()
					_, err := f.reader.ListObjects(ctx, bucketName, metadata.ListQuery{Limit: 1})
					require.ErrorIs(f.t, err, metadata.ErrUnavailable)
					f.Network.Heal()
					require.NoError(f.t, f.read(f.reader))
				})
			})
		}
	}
}

func TestGatewayWithoutAWitnessReadsThroughAQuorum(t *testing.T) {
	runWithManifest(t, coherence.ModeLease, func(f *lookupFixture) {
		f.moveLeader("a2")
		f.readRepeatedly()
		f.Network.Partition([]string{f.reader.Name}, strings.Fields("b1 b2 b3 c1 c2 c3"))
		f.readRepeatedly()
		start := time.Now()
		require.NoError(f.t, f.read(f.reader))
		require.LessOrEqual(f.t, time.Since(start), 6*oneWayDelay)
	})
}
