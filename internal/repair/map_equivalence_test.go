package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestScanStaysCurrentOnlyThroughPlannedChangesOfShards(t *testing.T) {
	t.Parallel()
	span := keys.GetExtentSpan()
	scanned := &topology.Map{
		Nodes:  []*topology.Node{{Id: 1, Disks: []*topology.Disk{{Id: 1}}}},
		Shards: []*topology.Shard{{Id: 1, EndKey: span.Start}, {Id: 2, StartKey: span.Start, EndKey: span.End}, {Id: 3, StartKey: span.End}},
	}
	for name, test := range map[string]struct {
		change   func(*topology.Map)
		expected bool
	}{
		"voter move":   {func(m *topology.Map) { m.Shards[1].Voters, m.Shards[1].Generation = []topology.StoreID{7}, 3 }, true},
		"object split": {func(m *topology.Map) { m.Shards[2].EndKey = keys.EncodeObject(1, "key") }, true},
		"extent split": {func(m *topology.Map) { m.Shards[1].EndKey = keys.EncodeExtent(1) }, false},
		"rebuild":      {func(m *topology.Map) { m.Shards[2].Generation = journal.RebuildGenerationStep }, false},
		"failed disk":  {func(m *topology.Map) { m.Nodes[0].Disks[0].State = topology.DiskState_DISK_STATE_FAILED }, false},
		"restart":      {func(m *topology.Map) { m.Nodes[0].Incarnation++ }, false},
	} {
		current := scanned.CloneVT()
		current.AdvanceVersion()
		test.change(current)
		require.Equal(t, test.expected, isEquivalentForScans(scanned, current), name)
	}
}
