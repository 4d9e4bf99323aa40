package extent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/erasure"
	"github.com/tyto-store/tyto/internal/flow"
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
		groups := b.chooseSources()
		if groups == nil {
			return b.reader.readContent(ctx, piece)
		}
		content, failed, err := b.sumGroups(ctx, piece, groups)
		if len(failed) == 0 {
			return content, err
		}
		b.mutex.Lock()
		b.preferred = slices.DeleteFunc(b.preferred, func(source *Fragment) bool { return slices.ContainsFunc(failed, source.IsSameFile) })
		b.mutex.Unlock()
	}
	return nil, ctx.Err()
}

// chooseSources returns another copy of the fragment, or inputs of a decode in as few groups as possible, or nil.
// A group is one source in the local zone, or the sources of one other zone.
func (b *FragmentRebuilder) chooseSources() (groups [][]*Fragment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	snapshot, localZone := b.reader.Client.view.Snapshot(), b.reader.Client.view.Self().GetZone()
	sourcesByZone, zones := make(map[string][]*Fragment), []string{localZone}
	for _, source := range b.preferred {
		if source.Index == b.index {
			return [][]*Fragment{{source}}
		}
		zone := findNode(snapshot, source.Disk).GetZone()
		if sourcesByZone[zone] = append(sourcesByZone[zone], source); !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	slices.SortStableFunc(zones[1:], func(a, b string) int { return cmp.Compare(len(sourcesByZone[b]), len(sourcesByZone[a])) })
	var indexes []uint32
	for _, zone := range zones {
		groupCount := len(groups)
		for _, source := range sourcesByZone[zone] {
			if len(indexes) == int(b.reader.Set.DataCount) || slices.Contains(indexes, source.Index) {
				continue
			}
			if indexes = append(indexes, source.Index); zone == localZone || len(groups) == groupCount {
				groups = append(groups, nil)
			}
			groups[len(groups)-1] = append(groups[len(groups)-1], source)
		}
	}
	if len(indexes) < int(b.reader.Set.DataCount) {
		return nil
	}
	return groups
}

// sumGroups returns the content, or the sources that have failed, or another error.
func (b *FragmentRebuilder) sumGroups(ctx context.Context, piece fragmentRange, groups [][]*Fragment) (content []byte, failed []*Fragment, err error) {
	client, set := b.reader.Client, b.reader.Set
	var inputIndexes []uint32
	var receivers []*Fragment
	for _, group := range groups {
		receivers = append(receivers, group[0])
		for _, source := range group {
			inputIndexes = append(inputIndexes, source.Index)
		}
	}
	contents, sums := make([][]byte, set.GetFragmentCount()), make([][]byte, len(groups))
	failedSources := slices.Clone(receivers)
	for position, err := range ForEachFragment(receivers, func(position int, receiver *Fragment) (err error) {
		if len(groups[position]) == 1 {
			contents[receiver.Index], err = client.readFragmentFile(ctx, set, receiver, piece.offset, piece.length)
			return err
		}
		if err := client.throttle.Wait(ctx, flow.DirectionIn, piece.length); err != nil {
			return err
		}
		response, err := CallDisk(ctx, client, CombineFragmentsMethod, receiver.Disk, &FragmentRequest{
			Disk: receiver.Disk, File: &FragmentFile{Set: set, Index: piece.index}, Offset: piece.offset, Length: uint32(piece.length),
			Sources: groups[position], InputIndexes: inputIndexes,
		}, 2*BackgroundReadTimeout)
		if source := response.GetFailedSource(); source != nil && slices.ContainsFunc(groups[position], source.IsSameFile) {
			failedSources[position] = source
		}
		sums[position] = response.GetData()
		return checkFragmentLength(receiver, response, piece.length, err)
	}) {
		if err != nil {
			failed = append(failed, failedSources[position])
		} else {
			b.reader.onReceive(receivers[position].Disk, piece.length)
		}
	}
	if len(failed) > 0 || contents[piece.index] != nil {
		return contents[piece.index], failed, nil
	}
	content, err = set.sumTerms(piece, inputIndexes, contents)
	for _, sum := range sums {
		if sum != nil && err == nil {
			erasure.AddSum(content, sum)
		}
	}
	return content, nil, err
}

// sumTerms returns the terms that the non-nil contents contribute to piece.
func (s *FragmentSet) sumTerms(piece fragmentRange, inputIndexes []uint32, contents [][]byte) ([]byte, error) {
	code, err := s.GetCode()
	if err != nil {
		return nil, err
	}
	sum := make([]byte, piece.length)
	if !slices.ContainsFunc(contents, func(content []byte) bool { return content != nil }) {
		return sum, nil
	}
	return sum, code.AddTerms(sum, int(piece.index), inputIndexes, contents)
}

// CombineFragments is the other zone's part of a FragmentRebuilder. It sets the Data or the FailedSource of response.
func (c *Client) CombineFragments(ctx context.Context, request *FragmentRequest, response *FragmentResponse) (err error) {
	set, piece := request.File.Set, fragmentRange{index: request.File.Index, offset: request.Offset, length: int(request.Length)}
	received := make([][]byte, len(request.Sources))
	contents := make([][]byte, set.GetFragmentCount())
	for position, err := range ForEachFragment(request.Sources, func(position int, source *Fragment) (err error) {
		received[position], err = c.readFragmentFile(ctx, set, source, piece.offset, piece.length)
		return err
	}) {
		if source := request.Sources[position]; err != nil {
			response.FailedSource = source
			return errors.Join(ErrUnavailable, err)
		}
		contents[request.Sources[position].Index] = received[position] // The store has checked the index.
	}
	if err := c.throttle.Wait(ctx, flow.DirectionOut, piece.length); err != nil {
		return err
	}
	response.Data, err = set.sumTerms(piece, request.InputIndexes, contents)
	return err
}
