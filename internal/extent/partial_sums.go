package extent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/erasure"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
)

// A decode is a sum with one term for each input. A group is inputs whose terms the node of the first adds up, so that the
// caller receives the range once for each group, and not for each input. See journal/decisions/cold-reads.md.
const (
	// Below these, the further hop costs a client more than the transfers that it saves.
	minSummedLength, minSummedInputCount = 192 << 10, 6
	// maxSummedLength spreads a long range over several nodes of each zone.
	maxSummedLength = 576 << 10
)

// groupSources returns the first DataCount of sources with distinct indexes, or nil if there are fewer. Those
// for which getGroupKey has the same result, other than "", form a group.
func (s *FragmentSet) groupSources(sources []*Fragment, getGroupKey func(*Fragment) string) (groups [][]*Fragment, inputIndexes []uint32) {
	positions := make(map[string]int)
	for _, source := range sources {
		if slices.Contains(inputIndexes, source.Index) {
			continue
		}
		key := getGroupKey(source)
		if _, found := positions[key]; !found || key == "" {
			positions[key], groups = len(groups), append(groups, nil)
		}
		groups[positions[key]] = append(groups[positions[key]], source)
		if inputIndexes = append(inputIndexes, source.Index); len(inputIndexes) == int(s.DataCount) {
			return groups, inputIndexes
		}
	}
	return nil, nil
}

// appendPiece appends piece, or its parts for readPartialSums if it is long and has no reachable fragment of its own.
func (r *FragmentReader) appendPiece(pieces []fragmentRange, piece fragmentRange) []fragmentRange {
	if !r.UsesPartialSums || piece.length < minSummedLength || r.Set.DataCount < minSummedInputCount ||
		slices.ContainsFunc(r.Fragments, func(fragment *Fragment) bool {
			return fragment.Index == piece.index && r.Client.IsReachable(fragment.Disk)
		}) {
		return append(pieces, piece)
	}
	for count := (piece.length + maxSummedLength - 1) / maxSummedLength; count > 0; count-- {
		part := fragmentRange{index: piece.index, offset: piece.offset, length: piece.length / count, isSummed: true}
		pieces, piece.offset, piece.length = append(pieces, part), piece.offset+uint64(part.length), piece.length-part.length
	}
	return pieces
}

// readPartialSums fills content, which has the length of piece, from one group in each zone. It has no hedge: after false, the
// caller decodes the range itself.
func (r *FragmentReader) readPartialSums(ctx context.Context, piece fragmentRange, content []byte) (isFilled bool) {
	snapshot := r.Client.view.Snapshot()
	groups, inputIndexes := r.Set.groupSources(
		r.rankFragments(func(source *Fragment) bool {
			return source.Index != piece.index && !source.IsIncomplete && r.Client.IsReachable(source.Disk)
		}),
		func(source *Fragment) string { return findNode(snapshot, source.Disk).GetZone() })
	if groups == nil {
		return false
	}
	for _, group := range groups {
		receiver := rand.IntN(len(group))
		group[0], group[receiver] = group[receiver], group[0]
	}
	release, err := r.Limiter.reserveInputs(ctx, int64(len(groups)*piece.length))
	if err != nil {
		return false
	}
	defer release()
	failures, err := r.sumGroups(ctx, piece, content, inputIndexes, groups, r.HedgeDelay)
	for _, failure := range failures {
		if r.OnResult != nil {
			r.OnResult(failure.fragment.Disk, true, nil)
		}
	}
	return err == nil && len(failures) == 0
}

// sumGroups overwrites sum, which has the length of piece, with the terms of groups, unless it returns failures or an error.
// inputIndexes are those of the whole decode, and a fragment with the index of piece is a whole sum. timeout applies to each call.
func (r *FragmentReader) sumGroups(
	ctx context.Context, piece fragmentRange, sum []byte, inputIndexes []uint32, groups [][]*Fragment, timeout time.Duration,
) (failures []fragmentResult, err error) {
	results := make([]chan fragmentResult, len(groups))
	for position, group := range groups {
		request, method, callTimeout := r.newRequest(group[0], piece, timeout), ReadFragmentMethod, min(timeout, BackgroundReadTimeout)
		if len(group) > 1 {
			// The receiver gives up first, and so can name the source that is late.
			request, method, callTimeout = r.newRequest(group[0], piece, timeout*2/3), CombineFragmentsMethod, timeout
			request.File.Index, request.Sources, request.InputIndexes, request.IsForClient = piece.index, group, inputIndexes, !request.Background
		}
		if results[position] = make(chan fragmentResult, 1); !r.Client.IsReachable(group[0].Disk) {
			results[position] <- fragmentResult{fragment: group[0], err: ErrUnavailable}
		} else if err := r.startCall(ctx, method, request, group[0], callTimeout, results[position]); err != nil {
			return nil, err
		}
	}
	clear(sum)
	contents, hasContent := make([][]byte, r.Set.GetFragmentCount()), false
	for position, group := range groups {
		var result fragmentResult
		select {
		case result = <-results[position]:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		defer result.buffer.Release()
		switch {
		case result.err != nil:
			failures = append(failures, result)
			continue
		case len(group) > 1, group[0].Index == piece.index:
			erasure.AddSum(sum, result.content)
		default:
			contents[group[0].Index], hasContent = result.content, true
		}
		if r.onReceive != nil {
			r.onReceive(group[0].Disk, piece.length)
		}
	}
	if len(failures) > 0 || !hasContent {
		return failures, nil
	}
	return nil, r.Set.addTerms(sum, piece, inputIndexes, contents)
}

// addTerms adds to sum the terms that the non-nil contents contribute to piece.
func (s *FragmentSet) addTerms(sum []byte, piece fragmentRange, inputIndexes []uint32, contents [][]byte) error {
	code, err := s.GetCode()
	if err != nil {
		return err
	}
	return code.AddTerms(sum, int(piece.index), inputIndexes, contents)
}

// CombineFragments is the receiver's part of a group. It passes the sum to consume, which must not retain it, or returns an
// error and possibly its source. limiter bounds the inputs of clients' requests.
func (c *Client) CombineFragments(ctx context.Context, request *FragmentRequest, limiter *DecodeLimiter, consume func(sum []byte)) (failedSource *Fragment, err error) {
	c = c.WithRepairRate(request.IsRepair)
	reader, timeout := c.NewBackgroundReader(request.File.Set, request.Sources), BackgroundReadTimeout
	if request.IsForClient {
		if reader.Class, timeout = rpc.ClassData, min(timeout, time.Duration(request.QueueTimeoutMs)*time.Millisecond); request.IsLarge {
			reader.Class = rpc.ClassBulk
		}
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		release, err := limiter.reserveInputs(waitContext, int64(len(request.Sources)+1)*int64(request.Length))
		if err != nil {
			return nil, ErrOverloaded
		}
		defer release()
	}
	piece := fragmentRange{index: request.File.Index, offset: request.Offset, length: int(request.Length)}
	sum, buffer := rpc.AcquireResponseBuffer(piece.length)
	defer buffer.Release()
	failures, err := reader.sumGroups(ctx, piece, sum, request.InputIndexes, slices.Collect(slices.Chunk(request.Sources, 1)), timeout)
	if len(failures) > 0 {
		return failures[0].fragment, errors.Join(ErrUnavailable, failures[0].err)
	}
	if err == nil && !request.IsForClient {
		err = c.getLimiter().Wait(ctx, flow.DirectionOut, piece.length)
	}
	if err == nil {
		consume(sum)
	}
	return nil, err
}
