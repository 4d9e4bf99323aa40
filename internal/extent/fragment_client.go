package extent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// The methods of a store for fragments. They need topology.FeatureErasureCoding.
var (
	ReadFragmentMethod     = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0250, rpc.ClassData)
	WriteFragmentMethod    = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0251, rpc.ClassBackground)
	FinishFragmentMethod   = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0252, rpc.ClassMetadata)
	RestoreFragmentMethod  = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0253, rpc.ClassMetadata)
	DeleteFragmentMethod   = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0254, rpc.ClassMetadata)
	CombineFragmentsMethod = rpc.NewMethod[FragmentRequest, FragmentResponse](0x0255, rpc.ClassBackground)
	FindFragmentsMethod    = rpc.NewMethod[FindFragmentsRequest, FindFragmentsResponse](0x0256, rpc.ClassMetadata)
)

// EncodingHintMethod tells a reader the fragments of an extent. It needs topology.FeatureEncodingHints.
var EncodingHintMethod = rpc.NewMethod[Encoding, rpc.Empty](0x0257, rpc.ClassMetadata)

// wholeFragmentTimeout lets the largest fragment be written and read back at a fraction of the throttle's floor.
const wholeFragmentTimeout = 30 * time.Minute

// IsTransient implements rpc.TransientRequest.
func (r *FragmentRequest) IsTransient() bool { return true }

func newFragmentRequest(set *FragmentSet, fragment *Fragment) *FragmentRequest {
	return &FragmentRequest{Disk: fragment.Disk, File: &FragmentFile{Set: set, Index: fragment.Index}}
}

// WriteFragment stores content at offset of the partial file of fragment, without a sync.
func (c *Client) WriteFragment(ctx context.Context, set *FragmentSet, fragment *Fragment, offset uint64, content []byte, returnsSpace bool) error {
	if err := c.throttle.Wait(ctx, flow.DirectionOut, len(content)); err != nil {
		return err
	}
	request := newFragmentRequest(set, fragment)
	request.Offset, request.Data, request.ReturnsSpace = offset, content, returnsSpace
	_, err := CallDisk(ctx, c, WriteFragmentMethod, fragment.Disk, request, BackgroundReadTimeout)
	return err
}

// FinishFragment has the disk sync the partial file of fragment, read it back, compare it with checksum, and give it its
// final name. The caller must have verified the content of the whole set, because the name alone can restore a row (I19).
func (c *Client) FinishFragment(ctx context.Context, set *FragmentSet, fragment *Fragment, checksum uint32) error {
	request := newFragmentRequest(set, fragment)
	request.Checksum = &checksum
	_, err := CallDisk(ctx, c, FinishFragmentMethod, fragment.Disk, request, wholeFragmentTimeout)
	return err
}

// RestoreFragment has the node of fragment verify its file, and rebuild it from the others of encoding if it
// hasDamage. With a nil error the file is intact and durable.
func (c *Client) RestoreFragment(ctx context.Context, encoding *Encoding, fragment *Fragment) (hasDamage bool, err error) {
	request := newFragmentRequest(encoding.Set, fragment)
	request.IsRepair = c.isRepair
	if request.Sources = encoding.Fragments; int(fragment.Index) < len(encoding.Checksums) {
		request.Checksum = &encoding.Checksums[fragment.Index]
	}
	response, err := CallDisk(ctx, c, RestoreFragmentMethod, fragment.Disk, request, wholeFragmentTimeout)
	return response.GetHasDamage(), err
}

// DeleteFragmentFile removes file, and its partial file, unless the extent table lists it. Unless file is partial, the
// caller must have proven that the extent is unreferenced or has full redundancy without it (I12). An absent file is not an error.
func (c *Client) DeleteFragmentFile(ctx context.Context, disk topology.DiskID, file *FragmentFile) error {
	response, err := CallDisk(ctx, c, DeleteFragmentMethod, disk, &FragmentRequest{Disk: disk, File: file}, replicaCallTimeout)
	if response.GetIsDeferred() {
		return fmt.Errorf("%w: %w", ErrDeletionDeferred, err)
	}
	return err
}

// DeleteFragments calls DeleteFragmentFile for each of fragments. A file that it misses is checked by its own node.
func (c *Client) DeleteFragments(ctx context.Context, set *FragmentSet, fragments []*Fragment) error {
	return errors.Join(ForEachFragment(fragments, func(_ int, fragment *Fragment) error {
		return c.DeleteFragmentFile(ctx, fragment.Disk, &FragmentFile{Set: set, Index: fragment.Index})
	})...)
}

// AnnounceEncoding precedes the deletion of the replicas of an encoded extent, so that no node asks those first. It does not block.
// A node that misses it looks up the row.
func (c *Client) AnnounceEncoding(set *FragmentSet, fragments []*Fragment) {
	snapshot := c.view.Snapshot()
	if !snapshot.Supports(topology.FeatureEncodingHints) {
		return
	}
	for _, node := range snapshot.Nodes {
		if c.transport.IsReachable(node.Address) {
			_ = EncodingHintMethod.Send(c.transport, node.Address, &Encoding{Set: set, Fragments: fragments})
		}
	}
}

// ForEachFragment calls operation concurrently with each of fragments and its position, and returns the errors in that order.
func ForEachFragment(fragments []*Fragment, operation func(position int, fragment *Fragment) error) []error {
	failures := make([]error, len(fragments))
	var calls sync.WaitGroup
	for position, fragment := range fragments {
		calls.Go(func() { failures[position] = operation(position, fragment) })
	}
	calls.Wait()
	return failures
}

// FindFragments asks one disk which files it has.
func (c *Client) FindFragments(ctx context.Context, request *FindFragmentsRequest) (*FindFragmentsResponse, error) {
	response, err := CallDisk(ctx, c, FindFragmentsMethod, request.Disk, request, replicaCallTimeout)
	if err == nil && len(response.IsPresent) != len(request.Files) {
		return nil, fmt.Errorf("disk %d returned %d results for %d fragments", request.Disk, len(response.IsPresent), len(request.Files))
	}
	return response, err
}

// ConfirmFragments returns those of fragments whose disks have their whole files now, and those whose disks did not answer.
func (c *Client) ConfirmFragments(ctx context.Context, set *FragmentSet, fragments []*Fragment) (present, unanswered []*Fragment) {
	isPresent := make([]bool, len(fragments))
	for position, err := range ForEachFragment(fragments, func(position int, fragment *Fragment) error {
		response, err := c.FindFragments(ctx, &FindFragmentsRequest{Disk: fragment.Disk, Files: []*FragmentFile{{Set: set, Index: fragment.Index}}})
		isPresent[position] = err == nil && response.IsPresent[0]
		return err
	}) {
		if err != nil {
			unanswered = append(unanswered, fragments[position])
		} else if isPresent[position] {
			present = append(present, fragments[position])
		}
	}
	return present, unanswered
}

// VerifyFragmentRange reads the sectors of one fragment that hold segment, or that a decode of it needs, past every cache.
func (c *Client) VerifyFragmentRange(ctx context.Context, set *FragmentSet, fragment *Fragment, segment *Segment) error {
	for piece := range set.splitRange(segment.Offset+uint64(GetBlockOffset(0)), int(segment.Length)+CountBlocks(int(segment.Length))*ChecksumSize) {
		if _, err := c.readFragmentFile(ctx, set, fragment, piece.offset, piece.length); err != nil {
			return err
		}
	}
	return nil
}

// readFragmentFile reads one file at background priority.
func (c *Client) readFragmentFile(ctx context.Context, set *FragmentSet, fragment *Fragment, offset uint64, length int) ([]byte, error) {
	if err := c.throttle.Wait(ctx, flow.DirectionIn, length); err != nil {
		return nil, err
	}
	request := newFragmentRequest(set, fragment)
	request.Offset, request.Length, request.Background = offset, uint32(length), true
	response, err := CallDisk(ctx, c, ReadFragmentMethod.WithClass(rpc.ClassBackground), fragment.Disk, request, BackgroundReadTimeout)
	return response.GetData(), checkFragmentLength(fragment, response, length, err)
}

func checkFragmentLength(fragment *Fragment, response *FragmentResponse, length int, err error) error {
	if err == nil && len(response.Data) != length {
		return fmt.Errorf("disk %d returned %d bytes of fragment %d, expected %d", fragment.Disk, len(response.Data), fragment.Index, length)
	}
	return err
}
