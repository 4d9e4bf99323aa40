package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) raiseGeneration(step uint64) {
	f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Shards[0].Generation += step })
}

// newIdleLeader replaces the service of node by one that leads the table, reads pages, and runs no background work.
func (f *fixture) newIdleLeader(node *extenttest.Node, pages ...extentPage) *Service {
	f.stops[node]()
	config := f.services[node].config
	config.Table, config.GetLedShards = &pagedTable{config.Table, pages}, f.services[f.leader].config.GetLedShards
	return NewService(config)
}

func (f *fixture) reportsUncheckedRebuild(service *Service) bool {
	return service.coordinator.scanShards(f.t.Context()).summaries[testShardID].HasUncheckedRebuild
}

func TestRebuildIsUncheckedUntilAWholePassHasFollowedIt(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		service := f.newIdleLeader(f.leader,
			extentPage{resumeKey: "k"}, extentPage{resumeKey: "k"}, extentPage{startKey: "k", err: extent.ErrUnavailable}, extentPage{startKey: "k"})
		f.raiseGeneration(1)
		require.False(t, f.reportsUncheckedRebuild(service))
		for _, generationStep := range []uint64{journal.RebuildGenerationStep, journal.RebuildGenerationStep, 1, 1} {
			f.raiseGeneration(generationStep)
			require.True(t, f.reportsUncheckedRebuild(service))
			service.records.AdvanceCheck(t.Context())
		}
		require.False(t, f.reportsUncheckedRebuild(service))
	})
}

func TestCheckedRebuildStaysCheckedUnderARestartedNewLeader(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.raiseGeneration(journal.RebuildGenerationStep)
		f.advance(5 * time.Second)
		f.kill(f.leader)
		service := f.newIdleLeader(f.Nodes[5])
		service.records.AdvanceCheck(t.Context())
		require.False(t, f.reportsUncheckedRebuild(service))
	})
}

// The new services can read no page of records, so only another node can tell them that a restart is checked.
func TestRestartIsUncheckedOnlyIfNoNodeHasKeptRunning(t *testing.T) {
	t.Parallel()
	for _, runningCount := range []int{0, 1} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.raiseGeneration(1)
			f.advance(5 * time.Second)
			others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *extenttest.Node) bool { return node == f.leader })
			for _, node := range others[runningCount:] {
				f.newIdleLeader(node)
			}
			service := f.newIdleLeader(f.leader)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			service.records.WaitForRestartCheck(ctx)
			require.Equal(t, runningCount == 0, service.coordinator.scanShards(t.Context()).summaries[testShardID].HasUncheckedRestart)
		})
	}
}

func TestStoppedNodeOfAnOldReleaseDoesNotPreventTheRecordCheck(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		stopped := f.Nodes[5]
		f.kill(stopped)
		service := f.newIdleLeader(f.leader, extentPage{})
		f.raiseGeneration(journal.RebuildGenerationStep)
		f.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.FindNode(stopped.View.SelfID()).ProtocolVersion = 2 })
		service.records.AdvanceCheck(t.Context())
		require.Equal(t, service.editor.GetRebuildHash(), service.records.GetState().RebuildHash)
	})
}
