package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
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
	// HedgeQueueDivisor divides the age of a read to give the queue timeout of its hedge, which is at least MinQueueTimeout.
	// So a hedge is served only by a disk that is much less busy than the one that it duplicates.
	HedgeQueueDivisor = 8
	MinQueueTimeout   = 10 * time.Millisecond
	// minPooledLength keeps a pooled buffer from holding a single block, which a cache may retain.
	minPooledLength = 2 * BlockSize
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
	// UsesPartialSums makes other nodes add up the inputs of a long range whose disk is unreachable.
	UsesPartialSums bool
	// IsSlow, if not nil, reports the disks to ask last.
	IsSlow func(topology.DiskID) bool
	// OnResult, if not nil, receives the outcome for the disk that has the range. isLate means that a decode was faster, or
	// that the disk has failed a partial sum. It is called concurrently.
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
	// isSummed means that readPartialSums is tried first.
	isSummed bool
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
	pieces, totalLength := make([]fragmentRange, 0, 2), 0
	for piece := range r.Set.splitRange(offset, length) {
		pieces, totalLength = r.appendPiece(pieces, piece), totalLength+piece.length
	}
	if len(pieces) == 1 && !pieces[0].isSummed {
		if totalLength == length {
			pieces[0].slice = slice
		}
		data, err = r.readContent(ctx, pieces[0])
		return slices.Clip(data), pieces[0].wrapError(err)
	}
	if r.OnBuffer != nil && totalLength >= minPooledLength {
		var buffer rpc.ResponseBuffer
		data, buffer = rpc.AcquireResponseBuffer(totalLength)
		r.OnBuffer(buffer)
	} else {
		data = make([]byte, totalLength)
	}
	failures, rest := make([]error, len(pieces)), data
	var reads sync.WaitGroup
	for position, piece := range pieces {
		content := rest[:piece.length]
		rest = rest[piece.length:]
		reads.Go(func() { failures[position] = piece.wrapError(r.fillContent(ctx, piece, content)) })
	}
	reads.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return data, nil
}

func (p fragmentRange) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %d bytes at offset %d of fragment %d: %w", p.length, p.offset, p.index, err)
}

// fillContent copies piece to content.
func (r *FragmentReader) fillContent(ctx context.Context, piece fragmentRange, content []byte) error {
	if piece.isSummed && r.readPartialSums(ctx, piece, content) {
		return nil
	}
	var buffer rpc.ResponseBuffer
	defer buffer.Release()
	reader := *r
	reader.OnBuffer = func(received rpc.ResponseBuffer) { buffer = received }
	received, err := reader.readContent(ctx, piece)
	copy(content, received)
	return err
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
	// busyInputs have refused a hedge, and are asked again after the next delay.
	busyInputs    []*Fragment
	startTime     time.Time
	pendingHolder *Fragment
	pendingCount  int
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
	f := &fragmentFetch{FragmentReader: r, piece: piece, startTime: time.Now(), results: make(chan fragmentResult, len(r.Fragments))}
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
				timer.Reset(delay)
				break
			}
			delay = 2 * r.HedgeDelay // Waiting for a slot does not lengthen it.
			if remaining := overdueHedgeDelay - time.Since(f.startTime); remaining > 0 || !f.tryStartOverdueDecode() {
				timer.Reset(max(remaining, overdueRetryInterval))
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

func (f *fragmentFetch) tryStartOverdueDecode() (hasStarted bool) {
	if f.releaseLimit = f.Limiter.tryReserveInputs(int64(f.Set.DataCount) * int64(f.piece.length)); f.releaseLimit != nil {
		f.requestMoreInputs()
	}
	return f.releaseLimit != nil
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
		f.retryBusyInputs()
		return
	}
	f.inputTarget, f.contents = int(f.Set.DataCount), make([][]byte, f.Set.GetFragmentCount())
	f.inputs = f.rankFragments(func(fragment *Fragment) bool { return fragment.Index != f.piece.index })
}

func (f *fragmentFetch) retryBusyInputs() {
	f.inputs, f.busyInputs = append(f.inputs, f.busyInputs...), nil
}

func (f *fragmentFetch) sendRequests(ctx context.Context) (hasSent bool, err error) {
	if f.pendingHolder == nil && len(f.holders) > 0 {
		f.pendingHolder, f.holders = f.holders[0], f.holders[1:]
		hasSent, err = true, f.sendRequest(ctx, f.pendingHolder)
	} else if f.pendingHolder == nil && f.inputTarget == 0 {
		err = f.startRequiredDecode(ctx)
	} else if f.pendingHolder == nil {
		f.retryBusyInputs()
	}
	for ; err == nil && f.activeInputCount < f.inputTarget && len(f.inputs) > 0; f.inputs = f.inputs[1:] {
		f.activeInputCount++
		hasSent, err = true, f.sendRequest(ctx, f.inputs[0])
	}
	return hasSent, err
}

func (f *fragmentFetch) sendRequest(ctx context.Context, fragment *Fragment) error {
	queueTimeout := BackgroundReadTimeout
	if fragment.Index != f.piece.index && f.pendingHolder != nil && f.Client.IsReachable(f.pendingHolder.Disk) {
		queueTimeout = max(time.Since(f.startTime)/HedgeQueueDivisor, MinQueueTimeout)
	} else if f.Class == rpc.ClassData {
		queueTimeout = 0 // A small read seldom waits, and so gets no timer.
	}
	f.pendingCount++
	return f.startCall(ctx, ReadFragmentMethod, f.newRequest(fragment, f.piece, queueTimeout), fragment, BackgroundReadTimeout, f.results)
}

// newRequest returns a request for the range of piece in fragment. A background request has no queue timeout.
func (r *FragmentReader) newRequest(fragment *Fragment, piece fragmentRange, queueTimeout time.Duration) *FragmentRequest {
	request := newFragmentRequest(r.Set, fragment)
	request.Offset, request.Length, request.IsLarge = piece.offset, uint32(piece.length), r.Class == rpc.ClassBulk
	request.IsRepair = r.Client.isRepair
	if request.Background = r.Class == rpc.ClassBackground; !request.Background {
		request.QueueTimeoutMs = uint32(queueTimeout.Milliseconds())
	}
	if fragment.Index == piece.index {
		request.Slice = piece.slice
	}
	return request
}

// startCall sends request to the disk of fragment. Unless it returns an error, results gets one element, for which it must have room.
func (r *FragmentReader) startCall(
	ctx context.Context, method rpc.Method[FragmentRequest, FragmentResponse], request *FragmentRequest, fragment *Fragment, timeout time.Duration, results chan<- fragmentResult,
) error {
	length, slice, sources := int(request.Length), request.Slice, request.Sources
	if request.Background {
		if err := r.Client.getLimiter().Wait(ctx, flow.DirectionIn, length); err != nil {
			return err
		}
	}
	startTime := time.Now()
	method.WithClass(r.Class).GoWithBuffer(r.Client.transport, r.Client.FindAddress(fragment.Disk), request, timeout, func(response *FragmentResponse, buffer rpc.ResponseBuffer, err error) {
		if slice != nil && len(response.GetData()) == int(slice.Length)+SliceOverhead {
			length = len(response.Data)
		}
		if source := response.GetFailedSource(); source != nil && slices.ContainsFunc(sources, source.IsSameFile) {
			fragment = source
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
	isBusy := HasStatus(result.err, Status_STATUS_BUSY)
	if f.isOverloaded = f.isOverloaded || IsQueueFull(result.err) || isBusy && result.latency >= BackgroundReadTimeout/2; result.err == nil && f.onReceive != nil {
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
		if f.activeInputCount--; isBusy && time.Since(f.startTime) < BackgroundReadTimeout {
			f.busyInputs = append(f.busyInputs, result.fragment)
		}
		return nil, nil
	}
	f.maxInputLatency = max(f.maxInputLatency, result.latency)
	f.contents[result.fragment.Index], f.inputIndexes = result.content, append(f.inputIndexes, result.fragment.Index)
	if f.inputBuffers = append(f.inputBuffers, result.buffer); len(f.inputIndexes) < int(f.Set.DataCount) {
		return nil, nil
	}
	f.reportHolder(true, nil)
	content := make([]byte, f.piece.length)
	return content, f.Set.addTerms(content, f.piece, f.inputIndexes, f.contents)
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
