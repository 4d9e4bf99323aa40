package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestSavedMapChangesItsFormatWhenTheUpgradeCompletes(t *testing.T) {
	target := &nodeDisk{Disk: disk.NewMemory()}
	n := &Node{disks: []*nodeDisk{target}}
	var saved mapCopy
	for index, version := range []uint32{1, 1, 2, 2, 3, 3} {
		expected := &topology.Map{
			FormatVersion: topology.MapFormatVersion, Version: uint64(index + 1),
			Nodes:  []*topology.Node{{Id: 1, ProtocolVersion: 3}, {Id: 2, ProtocolVersion: version}},
			Shards: []*topology.Shard{{Id: 1, EndKey: make([]byte, 100*disk.Alignment)}}, // Large enough for deltas.
		}
		saved = n.updateMapCopy(target, saved, expected)
		base := &topology.Map{}
		require.NoError(t, readMessageFile(target, mapFileName, base))
		require.Equal(t, version, base.FormatVersion)
		restarted := &Node{disks: n.disks}
		actual, err := restarted.loadMap()
		require.NoError(t, err)
		require.Equal(t, version == topology.ProtocolVersion, n.hasCurrentFormat.Load())
		require.Equal(t, version == topology.ProtocolVersion, restarted.hasCurrentFormat.Load())
		require.True(t, expected.EqualVT(actual))
	}
}
