package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) raiseGeneration(step uint64) {
	f.UpdateMap(func(snapshot *topology.Snapshot) {
		snapshot.Shards[0].Generation += step
		for _, node := range snapshot.Nodes {
			node.ProtocolVersion = topology.ProtocolVersion
		}
	})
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
	runFixture(t, func(t *testing.T, f *fixture) {
		service := f.newIdleLeader(f.leader,
			extentPage{resumeKey: "k"}, extentPage{resumeKey: "k"}, extentPage{startKey: "k", err: extent.ErrUnavailable}, extentPage{startKey: "k"})
		f.raiseGeneration(1)
		require.False(t, f.reportsUncheckedRebuild(service))
		for _, generationStep := range []uint64{journal.RebuildGenerationStep, journal.RebuildGenerationStep, 1, 1} {
			f.raiseGeneration(generationStep)
			require.True(t, f.reportsUncheckedRebuild(service))
			service.records.advanceCheck(t.Context())
		}
		require.False(t, f.reportsUncheckedRebuild(service))
	})
}

func TestCheckedRebuildStaysCheckedUnderARestartedNewLeader(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.raiseGeneration(journal.RebuildGenerationStep)
		f.advance(5 * time.Second)
		f.kill(f.leader)
		service := f.newIdleLeader(f.Nodes[5])
		service.records.advanceCheck(t.Context())
		require.False(t, f.reportsUncheckedRebuild(service))
	})
}
