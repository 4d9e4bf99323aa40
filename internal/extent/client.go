package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// The methods of a store.
var (
	AppendMethod  = rpc.NewMethod[AppendRequest, ReplicaResponse](0x0201, rpc.ClassData)
	ReadMethod    = rpc.NewMethod[ReadRequest, ReplicaResponse](0x0202, rpc.ClassData)
	LengthsMethod = rpc.NewMethod[LengthsRequest, LengthsResponse](0x0203, rpc.ClassMetadata)
	FenceMethod   = rpc.NewMethod[ReplicaRequest, ReplicaResponse](0x0204, rpc.ClassMetadata)
	DeleteMethod  = rpc.NewMethod[ReplicaRequest, ReplicaResponse](0x0205, rpc.ClassMetadata)
	RestoreMethod = rpc.NewMethod[RestoreRequest, ReplicaResponse](0x0206, rpc.ClassMetadata)
)

const (
	replicaCallTimeout    = 3 * time.Second
	BackgroundReadTimeout = 15 * time.Second
	restoreTimeout        = 5 * time.Minute
)

// minLackingCPUShare is reached by a tenth of the machines in journal/decisions/slow-nodes.md.
const minLackingCPUShare = 0.35

// ErrDeletionDeferred means that the node of a replica deletes none for now, because it may have diverged.
var ErrDeletionDeferred = errors.New("the node defers deletions")

// IsTransient implements rpc.TransientRequest.
func (r *AppendRequest) IsTransient() bool { return true }

// StatusError is an outcome other than STATUS_OK of an operation on one replica.
type StatusError struct {
	Disk   topology.DiskID
	Status Status
}

func (e *StatusError) Error() string { return fmt.Sprintf("disk %d: %v", e.Disk, e.Status) }

// HasStatus reports whether err wraps a StatusError with the given status.
func HasStatus(err error, status Status) bool {
	var statusError *StatusError
	return errors.As(err, &statusError) && statusError.Status == status
}

// IsQueueFull reports whether a queue of the disk or of the transport refused the call that returned err.
func IsQueueFull(err error) bool {
	return HasStatus(err, Status_STATUS_OVERLOADED) || errors.Is(err, rpc.ErrOverloaded)
}

// CheckStatus folds the status of a response into the error of its call.
func CheckStatus(disk topology.DiskID, status Status, err error) error {
	if err == nil && status != Status_STATUS_OK {
		return &StatusError{Disk: disk, Status: status}
	}
	return err
}

// Client operates on whole replicas, for repair and compaction. It is safe for concurrent use.
type Client struct {
	transport *rpc.Transport
	view      *topology.View
	throttle  *flow.Throttle
	isRepair  bool
}

// NewClient returns a client that finds disks in view.
func NewClient(transport *rpc.Transport, view *topology.View) *Client {
	return &Client{transport: transport, view: view}
}

// WithThrottle returns a client whose scans are paced by throttle, which may be nil.
func (c *Client) WithThrottle(throttle *flow.Throttle) *Client {
	return &Client{transport: c.transport, view: c.view, throttle: throttle}
}

// WithRepairRate returns a client whose restores and background reads have the rate of repair on every node, if isRepair.
func (c *Client) WithRepairRate(isRepair bool) *Client {
	client := *c
	client.isRepair = isRepair
	return &client
}

func (c *Client) getLimiter() flow.Limiter { return c.throttle.GetLimiter(c.isRepair) }

// FindAddress returns the address of the node that has disk, or "".
func (c *Client) FindAddress(disk topology.DiskID) string {
	_, node := c.view.Snapshot().FindDisk(disk)
	return node.GetAddress()
}

// IsReachable reports whether disk has not failed and its node is probably up. It does not block.
func (c *Client) IsReachable(id topology.DiskID) bool {
	disk, node := c.view.Snapshot().FindDisk(id)
	return disk != nil && disk.State != topology.DiskState_DISK_STATE_FAILED && c.transport.IsReachable(node.Address)
}

// LacksCPU reports whether the host of disk's node is expected to withhold at least minLackingCPUShare of its CPU time.
func (c *Client) LacksCPU(disk topology.DiskID) bool {
	_, node := c.view.Snapshot().FindDisk(disk)
	return c.view.GetStolenCPUShare(node.GetId()) >= minLackingCPUShare
}

// CallDisk calls method at the node that has disk. A status other than STATUS_OK gives a StatusError.
func CallDisk[Request any, Response any, ResponsePointer interface {
	*Response
	GetStatus() Status
}](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], disk topology.DiskID, request *Request, timeout time.Duration,
) (*Response, error) {
	if !c.IsReachable(disk) {
		return nil, fmt.Errorf("disk %d: %w", disk, ErrUnavailable)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := method.Call(ctx, c.transport, c.FindAddress(disk), request)
	return response, CheckStatus(disk, ResponsePointer(response).GetStatus(), err)
}

// GetLengths returns the length of the file of each of ids on disk, which is 0 if it is absent.
func (c *Client) GetLengths(ctx context.Context, disk topology.DiskID, ids []uint64) ([]uint64, error) {
	response, err := CallDisk(ctx, c, LengthsMethod, disk, &LengthsRequest{Disk: disk, ExtentIds: ids}, replicaCallTimeout)
	if err == nil && len(response.Lengths) != len(ids) {
		return nil, fmt.Errorf("disk %d returned %d lengths for %d extents", disk, len(response.Lengths), len(ids))
	}
	return response.GetLengths(), err
}

// Fence makes disk refuse the writer's appends to an extent, also after a restart, and returns the
// replica's length. The disk has acknowledged no byte beyond that length, and never will.
func (c *Client) Fence(ctx context.Context, disk topology.DiskID, id ID) (uint64, error) {
	response, err := CallDisk(ctx, c, FenceMethod, disk, &ReplicaRequest{Disk: disk, ExtentId: uint64(id)}, replicaCallTimeout)
	return response.GetLength(), err
}

// DeleteReplica removes one replica and its fence, unless the extent table lists it or it is longer than
// deletableLength. The caller must have proven that the bytes below deletableLength are unreferenced, or
// have five other copies (I12). An absent replica is not an error.
func (c *Client) DeleteReplica(ctx context.Context, disk topology.DiskID, id ID, deletableLength uint64) error {
	response, err := CallDisk(ctx, c, DeleteMethod, disk, &ReplicaRequest{Disk: disk, ExtentId: uint64(id), DeletableLength: deletableLength}, replicaCallTimeout)
	if response.GetIsDeferred() {
		return fmt.Errorf("%w: %w", ErrDeletionDeferred, err)
	}
	return err
}

// DeleteReplicas removes the replicas and fragments of an evacuated extent whose row has been deleted. It tries every disk and
// returns the first error. A replica that it misses, or that is longer than row, is checked by its own node.
func (c *Client) DeleteReplicas(ctx context.Context, row *Row) error {
	var group errgroup.Group
	for _, disk := range row.Disks {
		group.Go(func() error {
			return c.DeleteReplica(ctx, disk, ID(row.Id), row.GetLayout().GetFileLength(disk, row.Length))
		})
	}
	group.Go(func() error { return c.DeleteFragments(ctx, row.Encoding.GetSet(), row.Encoding.GetFragments()) })
	return group.Wait()
}

// RestoreStep is the progress of one step of Restore.
type RestoreStep struct {
	VerifiedBytes uint64
	// RestoredBytes were replaced from another replica.
	RestoredBytes uint64
	// HasDamage means that the replica lacked a unit or had a corrupt one. A step that fails may report only this.
	HasDamage bool
	// HasFailedOverwrite means that the replica is still damaged. It needs RestoreRequest.ToleratesFailedOverwrite.
	HasFailedOverwrite bool
	// LastBatch ends where the step does. It may be nil.
	LastBatch *Batch
}

// Restore has the node of request.Disk verify its replica from request.Offset to request.Length, and
// replace every missing or damaged unit from request.Sources. It calls onProgress after each step.
// It returns the end of the prefix that is restored
// and durable, which is below request.Length only with an error. That prefix is intact unless the
// error matches ErrUnitSkipped or a step has HasFailedOverwrite.
func (c *Client) Restore(ctx context.Context, request *RestoreRequest, onProgress func(RestoreStep)) (uint64, error) {
	request = request.CloneVT()
	request.IsRepair = c.isRepair
	var skipped, skipCause error
	for request.Offset < request.Length {
		response, err := CallDisk(ctx, c, RestoreMethod, request.Disk, request, restoreTimeout)
		if end := max(response.GetLength(), request.Offset); end > request.Offset || response.GetHasDamage() {
			onProgress(RestoreStep{end - request.Offset, response.RestoredBytes, response.HasDamage, response.HasFailedOverwrite, response.LastBatch})
			request.Offset = end
		}
		if cause := CheckStatus(request.Disk, response.GetSkipStatus(), nil); cause != nil {
			skipped, skipCause = ErrUnitSkipped, cause
		}
		if err != nil {
			return request.Offset, errors.Join(err, skipped)
		}
	}
	return request.Offset, errors.Join(skipCause, skipped)
}

// ScanFrames calls visit with every data frame of an extent whose length is final, in order. It
// returns nil only if it verified every byte below that length.
func (c *Client) ScanFrames(ctx context.Context, row *Row, visit func(*Frame) error) error {
	if !row.HasFinalLength() {
		return fmt.Errorf("extent %v has no final length", ID(row.Id))
	}
	return visitFrames(ctx, &Scanner{ID: ID(row.Id), Limit: row.Length, Sources: row.GetLayout().OpenSources(c, ID(row.Id), c.SortByDistance(c.view.SelfID(), row.ListDataDisks()))}, visit)
}

// ReadFrame returns a frame that ScanOwners has visited, with its verified payload.
func (c *Client) ReadFrame(ctx context.Context, layout Layout, id ID, disks []topology.DiskID, frame *Frame) (read *Frame, err error) {
	end := frame.Offset + uint64(GetFrameSize(int(frame.Length), len(frame.Owner.Key)))
	err = visitFrames(ctx, &Scanner{ID: id, Offset: frame.Offset, Limit: end, Sources: layout.OpenSources(c, id, disks)}, func(verified *Frame) error {
		read = verified
		return nil
	})
	return read, err
}

func visitFrames(ctx context.Context, frames *Scanner, visit func(*Frame) error) error {
	defer frames.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for frames.Offset < frames.Limit {
		frame, err := frames.ScanFrame(ctx, true)
		if err == nil && frame != nil {
			err = visit(frame)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SortByDistance returns disks with those of node first, then those of its zone.
func (c *Client) SortByDistance(node topology.NodeID, disks []topology.DiskID) []topology.DiskID {
	snapshot := c.view.Snapshot()
	origin := snapshot.FindNode(node)
	return slices.SortedStableFunc(slices.Values(disks), func(a, b topology.DiskID) int {
		return cmp.Compare(GetDistance(snapshot, origin, a), GetDistance(snapshot, origin, b))
	})
}

// GetDistance returns 0 for a disk of origin, 1 for one in its zone, and 2 for any other.
func GetDistance(snapshot *topology.Snapshot, origin *topology.Node, disk topology.DiskID) int {
	switch _, node := snapshot.FindDisk(disk); {
	case node == origin:
		return 0
	case node.GetZone() == origin.GetZone():
		return 1
	default:
		return 2
	}
}

// OpenSources returns a source for the replica of id on each of disks. They read at background priority.
func (c *Client) OpenSources(id ID, disks []topology.DiskID) []*ScanSource {
	method := ReadMethod.WithClass(rpc.ClassBackground)
	var sources []*ScanSource
	for _, disk := range disks {
		sources = append(sources, &ScanSource{
			GetWindowSize: c.getLimiter().GetTransferSize, maxAhead: maxWindowsAhead,
			Read: func(ctx context.Context, offset uint64, length int) ([]byte, error) {
				if err := c.getLimiter().Wait(ctx, flow.DirectionIn, length); err != nil {
					return nil, err
				}
				request := &ReadRequest{Disk: disk, ExtentId: uint64(id), Offset: offset, Length: uint32(length), Background: true, IsRepair: c.isRepair}
				response, err := CallDisk(ctx, c, method, disk, request, BackgroundReadTimeout)
				return response.GetData(), err
			},
		})
	}
	return sources
}
