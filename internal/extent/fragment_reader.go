package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// backgroundHedgeDelay exceeds the usual wait for the throttles of both nodes.
	backgroundHedgeDelay = 3 * time.Second
	// hedgeFragmentCount is the number of further fragments that a decode requests after each delay.
	hedgeFragmentCount = 2
)

// errDamagedSectors is an ErrCorrupt that a shorter range may avoid, because enough files exist.
var errDamagedSectors = fmt.Errorf("%w in too many fragments", ErrCorrupt)

// FragmentReader reads ranges of an encoded extent: from the data fragment that has the range, or else by a decode
// from any others. A store returns only verified sectors, so a corrupt fragment counts as absent (I19).
// It is safe for concurrent use.
type FragmentReader struct {
	Client    *Client
	Set       *FragmentSet
	Fragments []*Fragment
	Class     rpc.Class
	// HedgeDelay is the time after which further fragments are requested. It doubles each time.
	HedgeDelay time.Duration
	// Limiter may be nil if the reads are throttled.
	Limiter *DecodeLimiter
	// IsSlow, if not nil, reports the disks to ask last.
	IsSlow func(topology.DiskID) bool
	// OnResult, if not nil, receives the outcome for the disk that has the range. isLate means that a decode was faster.
	OnResult func(disk topology.DiskID, isLate bool, err error)
	// OnBuffer, if not nil, receives memory that a result may alias, to release when it no longer needs that.
	OnBuffer func(rpc.ResponseBuffer)
	// zeroesLostSectors replaces the sectors that no fragments supply by zeros, which fail the checksums of their frames (I11).
	zeroesLostSectors bool
	// onReceive, if not nil, is called for each response with content.
	onReceive func(disk topology.DiskID, byteCount int)
}

// NewBackgroundReader returns a throttled reader for a Scanner.
func (c *Client) NewBackgroundReader(set *FragmentSet, fragments []*Fragment) *FragmentReader {
	return &FragmentReader{Client: c, Set: set, Fragments: fragments, Class: rpc.ClassBackground, HedgeDelay: backgroundHedgeDelay, zeroesLostSectors: true}
}

// fragmentRange is a range of the content of one fragment.
type fragmentRange struct {
	index  uint32
	offset uint64
	length int
	// slice, if not nil, lets the fragment with index answer with that part.
	slice *BlockSlice
}

// splitRange yields the ranges of data fragments that hold a range of the extent, as far as the extent reaches.
func (s *FragmentSet) splitRange(offset uint64, length int) iter.Seq[fragmentRange] {
	return func(yield func(fragmentRange) bool) {
		contentLength := s.GetContentLength()
		for end := min(offset+uint64(length), s.Length); offset < end; {
			piece := fragmentRange{index: uint32(offset / contentLength), offset: offset % contentLength}
			piece.length = int(min(end-offset, contentLength-piece.offset))
			if offset += uint64(piece.length); !yield(piece) {
				return
			}
		}
	}
}

// ReadRange returns fewer than length bytes only at the end of the extent. The error matches ErrCorrupt only if every
// working disk has answered.
func (r *FragmentReader) ReadRange(ctx context.Context, offset uint64, length int) ([]byte, error) {
	return r.ReadBlocks(ctx, offset, length, nil)
}

// ReadBlocks is ReadRange. If slice is not nil, the range is one block, and the result is either that or the encoded slice.
func (r *FragmentReader) ReadBlocks(ctx context.Context, offset uint64, length int, slice *BlockSlice) (data []byte, err error) {
	for piece := range r.Set.splitRange(offset, length) {
		if piece.length == length {
			piece.slice = slice
		}
		content, err := r.readContent(ctx, piece)
		if err != nil {
			return nil, fmt.Errorf("read %d bytes at offset %d of fragment %d: %w", piece.length, piece.offset, piece.index, err)
		}
		if data == nil {
			data = slices.Clip(content)
		} else {
			data = append(data, content...)
		}
	}
	return data, nil
}

// readContent halves a range in which different fragments have lost different sectors.
func (r *FragmentReader) readContent(ctx context.Context, piece fragmentRange) ([]byte, error) {
	content, err := r.fetchContent(ctx, piece)
	firstSector, lastSector := piece.offset/SectorContentSize, (piece.offset+uint64(piece.length)-1)/SectorContentSize
	if errors.Is(err, errDamagedSectors) && firstSector < lastSector {
		middle := (firstSector + lastSector + 1) / 2 * SectorContentSize
		first, err := r.readContent(ctx, fragmentRange{index: piece.index, offset: piece.offset, length: int(middle - piece.offset)})
		if err != nil {
			return nil, err
		}
		second, err := r.readContent(ctx, fragmentRange{index: piece.index, offset: middle, length: piece.length - len(first)})
		return slices.Concat(first, second), err
	}
	if errors.Is(err, ErrCorrupt) && r.zeroesLostSectors {
		return make([]byte, piece.length), nil
	}
	return content, err
}

// rankFragments returns the fragments that pass keep: reachable before others, complete before incomplete, then fast before slow, then by distance.
func (r *FragmentReader) rankFragments(keep func(*Fragment) bool) []*Fragment {
	snapshot, self := r.Client.view.Snapshot(), r.Client.view.Self()
	getRank := func(fragment *Fragment) int {
		rank := GetDistance(snapshot, self, fragment.Disk)
		if r.IsSlow != nil && r.IsSlow(fragment.Disk) {
			rank += 4
		}
		if fragment.IsIncomplete {
			rank += 8
		}
		if !r.Client.IsReachable(fragment.Disk) {
			rank += 16
		}
		return rank
	}
	var ranked []*Fragment
	for _, fragment := range r.Fragments {
		// A client's read tries a node that seems down last, because it may have just returned.
		if keep(fragment) && int(fragment.Index) < r.Set.GetFragmentCount() &&
			(r.Client.IsReachable(fragment.Disk) || r.Class != rpc.ClassBackground && !isDiskGone(snapshot, fragment.Disk)) {
			ranked = append(ranked, fragment)
		}
	}
	if len(ranked) > 1 {
		ranks := make(map[*Fragment]int, len(ranked))
		for _, fragment := range ranked {
			ranks[fragment] = getRank(fragment)
		}
		slices.SortStableFunc(ranked, func(a, b *Fragment) int { return cmp.Compare(ranks[a], ranks[b]) })
	}
	return ranked
}

// isDiskGone reports whether a disk has failed, or its node was removed.
func isDiskGone(snapshot *topology.Snapshot, id topology.DiskID) bool {
	disk, _ := snapshot.FindDisk(id)
	return disk.GetState() == topology.DiskState_DISK_STATE_FAILED || disk == nil && id <= snapshot.LastDiskId
}

// fragmentFetch is the state of one call of fetchContent.
type fragmentFetch struct {
	*FragmentReader
	piece   fragmentRange
	results chan fragmentResult
	// holders have the index of piece, and inputs another. Both lack the fragments that have been asked.
	holders, inputs []*Fragment
	pendingHolder   *Fragment
	pendingCount    int
	// inputTarget is the number of inputs to have pending or received. It is 0 until the decode starts.
	inputTarget, activeInputCount int
	contents                      [][]byte
	inputIndexes                  []uint32
	inputBuffers                  []rpc.ResponseBuffer
	maxInputLatency               time.Duration
	// releaseLimit ends the decode's use of the Limiter. It is nil until the decode starts.
	releaseLimit func()
	// answered counts the fragments whose files are absent, corrupt or received, and corruptCount the corrupt ones.
	answered        []*Fragment
	corruptCount    int
	isHolderCorrupt bool
	isOverloaded    bool
}

type fragmentResult struct {
	fragment *Fragment
	content  []byte
	buffer   rpc.ResponseBuffer
	latency  time.Duration
	err      error
}

func (r *FragmentReader) fetchContent(ctx context.Context, piece fragmentRange) ([]byte, error) {
	f := &fragmentFetch{FragmentReader: r, piece: piece, results: make(chan fragmentResult, len(r.Fragments))}
	f.holders = r.rankFragments(func(fragment *Fragment) bool { return fragment.Index == piece.index })
	defer f.releaseInputs()
	if len(f.holders) > 0 && !r.Client.IsReachable(f.holders[0].Disk) {
		if err := f.startRequiredDecode(ctx); err != nil {
			return nil, err
		}
	}
	delay, isLate := r.HedgeDelay, false
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for {
		if hasSent, err := f.sendRequests(ctx); err != nil {
			return nil, err
		} else if f.pendingCount == 0 {
			return nil, f.getFailure()
		} else if hasSent {
			timer.Reset(delay)
		}
		var hedgeSlots chan struct{}
		if isLate && f.inputTarget == 0 {
			hedgeSlots = r.Limiter.hedgeSlots
		}
		select {
		case result := <-f.results:
			if content, err := f.addResult(result); content != nil || err != nil {
				return content, err
			}
		case <-timer.C:
			if delay, isLate = 2*delay, true; f.inputTarget > 0 || r.Limiter == nil {
				f.requestMoreInputs()
			}
		case hedgeSlots <- struct{}{}:
			f.startHedgedDecode()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// startRequiredDecode is for a range whose own disks have failed or are unreachable.
func (f *fragmentFetch) startRequiredDecode(ctx context.Context) (err error) {
	if f.releaseLimit, err = f.Limiter.reserveInputs(ctx, int64(f.Set.DataCount)*int64(f.piece.length)); err == nil {
		f.requestMoreInputs()
	}
	return err
}

// startHedgedDecode takes over a hedge slot.
func (f *fragmentFetch) startHedgedDecode() {
	startTime := time.Now()
	f.releaseLimit = func() {
		isFinished := len(f.inputIndexes) == int(f.Set.DataCount)
		if !isFinished {
			f.maxInputLatency = time.Since(startTime)
		}
		f.Limiter.releaseHedgeSlot(f.maxInputLatency, isFinished)
	}
	f.requestMoreInputs()
}

func (f *fragmentFetch) releaseInputs() {
	for index := range f.inputBuffers {
		f.inputBuffers[index].Release()
	}
	if f.releaseLimit != nil {
		f.releaseLimit()
	}
}

func (f *fragmentFetch) requestMoreInputs() {
	if f.inputTarget > 0 {
		f.inputTarget += hedgeFragmentCount
		return
	}
	f.inputTarget, f.contents = int(f.Set.DataCount), make([][]byte, f.Set.GetFragmentCount())
	f.inputs = f.rankFragments(func(fragment *Fragment) bool { return fragment.Index != f.piece.index })
}

func (f *fragmentFetch) sendRequests(ctx context.Context) (hasSent bool, err error) {
	if f.pendingHolder == nil && len(f.holders) > 0 {
		f.pendingHolder, f.holders = f.holders[0], f.holders[1:]
		hasSent, err = true, f.sendRequest(ctx, f.pendingHolder)
	} else if f.pendingHolder == nil && f.inputTarget == 0 {
		err = f.startRequiredDecode(ctx)
	}
	for ; err == nil && f.activeInputCount < f.inputTarget && len(f.inputs) > 0; f.inputs = f.inputs[1:] {
		f.activeInputCount++
		hasSent, err = true, f.sendRequest(ctx, f.inputs[0])
	}
	return hasSent, err
}

func (f *fragmentFetch) sendRequest(ctx context.Context, fragment *Fragment) error {
	request := newFragmentRequest(f.Set, fragment)
	request.Offset, request.Length, request.Background = f.piece.offset, uint32(f.piece.length), f.Class == rpc.ClassBackground
	if request.Background {
		if err := f.Client.throttle.Wait(ctx, flow.DirectionIn, f.piece.length); err != nil {
			return err
		}
	}
	f.pendingCount++
	if fragment.Index == f.piece.index {
		request.Slice = f.piece.slice
	}
	results, length, slice, startTime := f.results, f.piece.length, request.Slice, time.Now()
	ReadFragmentMethod.WithClass(f.Class).GoWithBuffer(f.Client.transport, f.Client.FindAddress(fragment.Disk), request, BackgroundReadTimeout, func(response *FragmentResponse, buffer rpc.ResponseBuffer, err error) {
		if slice != nil && len(response.GetData()) == int(slice.Length)+SliceOverhead {
			length = len(response.Data)
		}
		results <- fragmentResult{fragment, response.GetData(), buffer, time.Since(startTime), checkFragmentLength(fragment, response, length, CheckStatus(fragment.Disk, response.GetStatus(), err))}
	})
	return nil
}

// addResult returns the content once it is known.
func (f *fragmentFetch) addResult(result fragmentResult) ([]byte, error) {
	f.pendingCount--
	isCorrupt := HasStatus(result.err, Status_STATUS_CORRUPT)
	if result.err == nil || isCorrupt || HasStatus(result.err, Status_STATUS_MISSING) {
		f.answered = append(f.answered, result.fragment)
	}
	if isCorrupt {
		f.corruptCount++
	}
	if f.isOverloaded = f.isOverloaded || IsQueueFull(result.err); result.err == nil && f.onReceive != nil {
		f.onReceive(result.fragment.Disk, len(result.content))
	}
	if result.fragment == f.pendingHolder {
		f.reportHolder(false, result.err)
		if f.pendingHolder, f.isHolderCorrupt = nil, f.isHolderCorrupt || isCorrupt; result.err == nil {
			if f.OnBuffer != nil {
				f.OnBuffer(result.buffer)
			}
			return result.content, nil
		}
		return nil, nil
	}
	if result.err != nil || f.contents[result.fragment.Index] != nil {
		f.activeInputCount--
		return nil, nil
	}
	f.maxInputLatency = max(f.maxInputLatency, result.latency)
	f.contents[result.fragment.Index], f.inputIndexes = result.content, append(f.inputIndexes, result.fragment.Index)
	if f.inputBuffers = append(f.inputBuffers, result.buffer); len(f.inputIndexes) < int(f.Set.DataCount) {
		return nil, nil
	}
	f.reportHolder(true, nil)
	return f.Set.sumTerms(f.piece, f.inputIndexes, f.contents)
}

func (f *fragmentFetch) reportHolder(isLate bool, err error) {
	if f.OnResult != nil && f.pendingHolder != nil {
		f.OnResult(f.pendingHolder.Disk, isLate, err)
	}
}

// getFailure returns the error for a fetch that has asked every reachable fragment.
func (f *fragmentFetch) getFailure() error {
	snapshot := f.Client.view.Snapshot()
	switch {
	case f.isOverloaded:
		return ErrOverloaded
	case f.isHolderCorrupt || len(f.inputIndexes)+f.corruptCount >= int(f.Set.DataCount):
		if f.piece.offset/SectorContentSize < (f.piece.offset+uint64(f.piece.length)-1)/SectorContentSize {
			return errDamagedSectors
		}
	}
	if slices.ContainsFunc(f.Fragments, func(fragment *Fragment) bool {
		return !isDiskGone(snapshot, fragment.Disk) && !slices.Contains(f.answered, fragment)
	}) {
		return ErrUnavailable
	}
	return ErrCorrupt
}
