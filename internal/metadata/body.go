package metadata

import (
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
)

// A gateway that takes few small PUTs cannot fill an append. It sends each body with its commit, and the leader
// shares one append and one journal entry among the bodies of all gateways (journal/decisions/forwarded-bodies.md).

const (
	// MaxForwardedBodySize is the largest BodyCommitRequest.data.
	MaxForwardedBodySize = extent.BlockSize
	// BodyAppendTimeout is the time from the arrival of a body after which a leader no longer proposes its record.
	// It bounds the time by which forwarding separates the gateway's check of its client's connection from the proposal.
	BodyAppendTimeout = 250 * time.Millisecond
)

// BodyCommitMethod is CommitMethod for a record whose bytes are not stored yet.
var BodyCommitMethod = rpc.NewMethod[BodyCommitRequest, CommitResponse](0x0330, rpc.ClassData)

// SetSegments completes an OPERATION_PUT_OBJECT whose only part has no segments. Their bytes must be durable (I9).
func (c *Command) SetSegments(segments []*extent.Segment) error {
	object := &Object{}
	if err := DecodeRecord(c.Value, object); err != nil {
		return err
	}
	if c.Operation != Operation_OPERATION_PUT_OBJECT || len(object.Parts) != 1 || len(object.Parts[0].Segments) > 0 {
		return fmt.Errorf("command for key %q is %v with %d parts; expected a PUT of one part without segments", c.Key, c.Operation, len(object.Parts))
	}
	object.Parts[0].Segments = segments
	c.Value, c.ExtentIds = EncodeRecord(object), GetExtentIDs(object.Parts...)
	return nil
}
