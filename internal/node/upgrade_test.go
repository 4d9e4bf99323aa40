package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestSavedMapChangesItsFormatWhenTheUpgradeCompletes(t *testing.T) {
	target := &nodeDisk{Disk: disk.NewMemory()}
	n := &Node{disks: []*nodeDisk{target}}
	var saved mapCopy
	for index, version := range []uint32{4, 4, 5, 5} {
		expected := &topology.Map{
			FormatVersion: topology.MapFormatVersion, Version: uint64(index + 1),
			Nodes:  []*topology.Node{{Id: 1, ProtocolVersion: 5}, {Id: 2, ProtocolVersion: version}},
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

func buildMapWithVersions(versions ...uint32) *topology.Map {
	clusterMap := &topology.Map{FormatVersion: topology.MapFormatVersion, Version: 1}
	for index, version := range versions {
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: topology.NodeID(index + 1), ProtocolVersion: version})
	}
	return clusterMap
}

func TestPreviousReleaseIsCalledOnlyDuringARollingUpgradeFromIt(t *testing.T) {
	for _, test := range []struct {
		versions []uint32
		expected uint32
	}{
		{[]uint32{4, 4, 4}, 4}, {[]uint32{5, 5, 4}, 4}, {[]uint32{3, 4, 4}, 4},
		{[]uint32{5, 5, 5}, 5}, {[]uint32{4, 4, 3}, 5}, {[]uint32{0, 0, 0}, 5},
	} {
		require.Equal(t, test.expected, getMinCalleeVersion(buildMapWithVersions(test.versions...), 1), test.versions)
	}
}

func TestDisksOfAnUnsupportedReleaseAreMarkedAtTheStart(t *testing.T) {
	for _, test := range []struct {
		versions       []uint32
		expectedFormat uint32
	}{{[]uint32{0, 0}, 4}, {[]uint32{2, 2}, 4}, {[]uint32{3, 3}, 4}, {[]uint32{4, 3}, 4}, {[]uint32{5, 3}, 5}} {
		target := &nodeDisk{Disk: disk.NewMemory()}
		n := &Node{disks: []*nodeDisk{target}, logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, n.markDisksOfUnsupportedRelease(buildMapWithVersions(test.versions...)))
		base := &topology.Map{}
		require.NoError(t, readMessageFile(target, mapFileName, base))
		require.Equal(t, test.expectedFormat, base.FormatVersion, test.versions)
	}
}
