package references

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxCheckedFrames bounds one liveness query.
const maxCheckedFrames = 1024

var (
	// ErrLiveFrame means that a record references a frame, or a lost copy of it.
	ErrLiveFrame = errors.New("a record references a frame")
	// ErrUnknownOwner means that only a scan of all records can decide.
	ErrUnknownOwner = errors.New("no replica verifies the header or key of a frame that may be referenced")
	// ErrLiveUnknownFrame is the ErrLiveFrame of such a scan.
	ErrLiveUnknownFrame = fmt.Errorf("%w whose header or key no replica verifies", ErrLiveFrame)
)

// Prover decides whether records reference the frames of a replica. It is safe for concurrent use.
type Prover struct {
	// Scanner has the replicas of this node whose frames have unknown owners.
	Scanner *Scanner
	// FragmentScanner has the extents without a row whose fragments cannot be decoded.
	FragmentScanner *Scanner
	config          Config
	guard           *DeletionGuard
}

// NewProver returns a prover whose scanners the caller must run.
func NewProver(config Config, getLossState func(context.Context) LossState) *Prover {
	return &Prover{
		Scanner: NewScanner(config, FileScanProgressName), FragmentScanner: NewScanner(config, fragmentScanProgressName),
		config: config, guard: &DeletionGuard{Table: config.Table, Client: config.Client, GetLossState: getLossState},
	}
}

// LiveFrameError is an ErrLiveFrame that shows the bytes below End to have been acknowledged. Later ones may be live too.
type LiveFrameError struct{ End uint64 }

func (e *LiveFrameError) Error() string { return ErrLiveFrame.Error() }

func (e *LiveFrameError) Unwrap() error { return ErrLiveFrame }

// CheckTailReferences returns a LiveFrameError if a record references a frame from start to end on disks, and
// ErrUnknownOwner if that takes a reference scan. A frame whose header or key lies beyond end is a torn write.
func (p *Prover) CheckTailReferences(ctx context.Context, row *extent.Row, disks []topology.DiskID, start, end uint64) error {
	if row.GetReferenceEnd() > start {
		return &LiveFrameError{End: row.GetReferenceEnd()}
	}
	// A reference scan compares locations only, so it misses the source of a lost relocation.
	damageEnd, err := p.checkOwners(ctx, &extent.Replicated, extent.ID(row.Id), disks, start, end, func([]*extent.Frame) {})
	if err == nil && row.ReferenceEnd == nil && damageEnd > 0 && damageEnd <= end && !failpoint.IsEnabled("restore-row-without-damaged-frame") {
		return ErrUnknownOwner
	}
	return err
}

// ProveUnreferenced returns nil if no record references a frame of replica from start to end, or ever will, and p.guard allows their deletion.
// A frame without a verified owner passes if every copy ends before its header or key does. Otherwise the result is
// ErrUnknownOwner until a scan of all records has finished.
func (p *Prover) ProveUnreferenced(ctx context.Context, replica extent.Replica, start, end uint64) error {
	if isRequested, err := p.checkScanResult(ctx, p.Scanner, replica, start); isRequested {
		return err
	}
	var guardError error
	checkDeletion := p.newDeletionCheck(ctx, &guardError)
	damageEnd, err := p.checkOwners(ctx, &extent.Replicated, replica.Extent, []topology.DiskID{replica.Disk}, start, end, checkDeletion)
	if err != nil || damageEnd == 0 || failpoint.IsEnabled("delete-frame-with-unknown-owner") {
		return cmp.Or(err, guardError)
	}
	// Another copy may have the damaged header or key. Readers need neither, so the frame can still serve an object.
	lengths, surveyError := p.config.FindCopies(ctx, replica.Extent, p.config.ListWorkingDisks())
	for _, length := range lengths {
		end = max(end, length)
	}
	damageEnd, err = p.checkOwners(ctx, &extent.Replicated, replica.Extent, p.config.Client.SortByDistance(p.config.View.SelfID(), rows.ListDisksReaching(lengths, 1)), start, end, checkDeletion)
	switch {
	case err != nil || damageEnd == 0:
		return cmp.Or(err, guardError)
	case len(rows.ListDisksReaching(lengths, damageEnd)) > 0:
		p.config.Logger.Warn("a damaged replica that no row lists needs a scan of all records", "extent", replica.Extent, "disk", replica.Disk, "offset", damageEnd)
		p.Scanner.EnqueueReplica(replica)
		return ErrUnknownOwner
	default:
		return cmp.Or(surveyError, guardError)
	}
}

// ProveFragmentsUnreferenced is ProveUnreferenced for a whole extent without a row. decodable has its fragments. If it is
// nil, or a header or key is lost, only a scan of all records can decide.
func (p *Prover) ProveFragmentsUnreferenced(ctx context.Context, id extent.ID, decodable *extent.Encoding) error {
	if decodable != nil {
		row := &extent.Row{LayoutKind: extent.LayoutKind_LAYOUT_KIND_ENCODED, Length: decodable.Set.Length, Encoding: decodable}
		var guardError error
		damageEnd, err := p.checkOwners(ctx, row.GetLayout(), id, row.ListDataDisks(), 0, row.Length, p.newDeletionCheck(ctx, &guardError))
		if err != nil || damageEnd == 0 {
			return cmp.Or(err, guardError)
		}
	}
	if isRequested, err := p.checkScanResult(ctx, p.FragmentScanner, extent.Replica{Extent: id}, 0); isRequested {
		return err
	}
	p.FragmentScanner.EnqueueReplica(extent.Replica{Extent: id})
	return ErrUnknownOwner
}

// checkScanResult returns the result of a proof from start on, if scanner has a request for replica.
func (p *Prover) checkScanResult(ctx context.Context, scanner *Scanner, replica extent.Replica, start uint64) (isRequested bool, err error) {
	switch referenceEnd, state := scanner.TakeResult(replica); {
	case state == ScanNotRequested:
		return false, nil
	case state == ScanQueued:
		return true, ErrUnknownOwner
	case referenceEnd > start:
		return true, ErrLiveUnknownFrame
	default:
		return true, p.guard.CheckUnknownOwner(ctx)
	}
}

// newDeletionCheck returns a visitor that stores the first refusal of p.guard in guardError. The scan continues, because
// a live frame must be reported in any case.
func (p *Prover) newDeletionCheck(ctx context.Context, guardError *error) func([]*extent.Frame) {
	return func(frames []*extent.Frame) {
		if *guardError == nil {
			*guardError = p.guard.CheckFrames(ctx, frames)
		}
	}
}

// checkOwners fences the shards of the frames from start to end, and returns ErrLiveFrame if a record references
// one, or a lost copy of one. It passes the batches without such a frame to visitUnreferenced.
// damageEnd is that of extent.Client.ScanOwners.
func (p *Prover) checkOwners(ctx context.Context, layout extent.Layout, id extent.ID, disks []topology.DiskID, start, end uint64, visitUnreferenced func([]*extent.Frame)) (damageEnd uint64, err error) {
	var frames []*extent.Frame
	checkFrames := func() error {
		fenceContext, cancel := context.WithTimeout(ctx, rows.TableTimeout)
		defer cancel()
		isLive, err := p.config.Table.FenceAndFindLiveFrames(fenceContext, id, frames)
		if err == nil {
			err = p.config.Client.MarkLostRelocations(ctx, p.config.GetRow, frames, isLive)
		}
		for index, isReferenced := range slices.Backward(isLive) {
			if frame := frames[index]; isReferenced {
				return &LiveFrameError{End: frame.Offset + uint64(extent.GetFrameSize(int(frame.Length), len(frame.Owner.Key)))}
			}
		}
		if err == nil {
			visitUnreferenced(frames)
		}
		frames = nil
		return err
	}
	damageEnd, err = p.config.Client.ScanOwners(ctx, layout, id, disks, start, end, func(frame *extent.Frame) error {
		if frames = append(frames, frame); len(frames) < maxCheckedFrames {
			return nil
		}
		return checkFrames()
	})
	if err != nil {
		return 0, err
	}
	return damageEnd, checkFrames()
}
