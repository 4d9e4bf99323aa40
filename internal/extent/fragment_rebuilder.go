package extent

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/topology"
)

// FragmentRebuilder computes the content of one fragment for the local node. The fragments of another zone are added
// up there, so one fragment's worth of bytes crosses from each zone that contributes. It is safe for concurrent use.
type FragmentRebuilder struct {
	reader *FragmentReader
	index  uint32

	mutex sync.Mutex
	// preferred has the sources that have not failed a read, without the file that is being rebuilt.
	preferred []*Fragment
}

// NewFragmentRebuilder returns a rebuilder for target. It passes the bytes that it receives from other zones to countCrossZoneBytes.
func (c *Client) NewFragmentRebuilder(set *FragmentSet, target *Fragment, sources []*Fragment, countCrossZoneBytes func(float64)) *FragmentRebuilder {
	reader := c.NewBackgroundReader(set, sources)
	reader.zeroesLostSectors = false
	reader.onReceive = func(disk topology.DiskID, byteCount int) {
		if findNode(c.view.Snapshot(), disk).GetZone() != c.view.Self().GetZone() {
			countCrossZoneBytes(float64(byteCount))
		}
	}
	preferred := reader.rankFragments(func(source *Fragment) bool { return !source.IsIncomplete && !source.IsSameFile(target) })
	return &FragmentRebuilder{reader: reader, index: target.Index, preferred: preferred}
}

// ReadContent returns a range of the fragment. If the preferred sources do not suffice, it uses every intact sector of every source.
func (b *FragmentRebuilder) ReadContent(ctx context.Context, offset uint64, length int) ([]byte, error) {
	piece := fragmentRange{index: b.index, offset: offset, length: length}
	for ctx.Err() == nil {
		groups, inputIndexes := b.chooseSources()
		if groups == nil {
			return b.reader.readContent(ctx, piece)
		}
		content := make([]byte, length)
		failures, err := b.reader.sumGroups(ctx, piece, content, inputIndexes, groups, 2*BackgroundReadTimeout)
		if len(failures) == 0 {
			return content, err
		}
		b.mutex.Lock()
		for _, failure := range failures {
			b.preferred = slices.DeleteFunc(b.preferred, failure.fragment.IsSameFile)
		}
		b.mutex.Unlock()
	}
	return nil, ctx.Err()
}

// chooseSources returns another copy of the fragment, or inputs of a decode in as few groups as possible, or nil.
// A group is one source in the local zone, or the sources of one other zone.
func (b *FragmentRebuilder) chooseSources() (groups [][]*Fragment, inputIndexes []uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	snapshot, localZone := b.reader.Client.view.Snapshot(), b.reader.Client.view.Self().GetZone()
	sourcesByZone, zones := make(map[string][]*Fragment), []string{localZone}
	for _, source := range b.preferred {
		if source.Index == b.index {
			return [][]*Fragment{{source}}, nil
		}
		zone := findNode(snapshot, source.Disk).GetZone()
		if sourcesByZone[zone] = append(sourcesByZone[zone], source); !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	slices.SortStableFunc(zones[1:], func(a, b string) int { return cmp.Compare(len(sourcesByZone[b]), len(sourcesByZone[a])) })
	var sources []*Fragment
	for _, zone := range zones {
		sources = append(sources, sourcesByZone[zone]...)
	}
	return b.reader.Set.groupSources(sources, func(source *Fragment) string {
		if zone := findNode(snapshot, source.Disk).GetZone(); zone != localZone {
			return zone
		}
		return ""
	})
}
