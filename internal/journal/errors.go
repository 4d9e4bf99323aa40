package journal

import (
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/topology"
)

var (
	// ErrOverloaded means that the command was not proposed, because the shard's queue is full.
	ErrOverloaded = errors.New("journal: proposal queue is full")
	// ErrOutcomeUnknown means that the command was proposed and may or may not be applied.
	ErrOutcomeUnknown = errors.New("journal: outcome unknown")
	// ErrWouldBlock means that TryRead has no valid lease, and that Read may wait for one.
	ErrWouldBlock = errors.New("journal: no valid leader lease")
	// ErrBusy means that another transfer, split or voter replacement is in progress.
	ErrBusy = errors.New("journal: another operation is in progress")
	// ErrNotMergeable means that a shard is too large to merge, or starts at an initial boundary.
	ErrNotMergeable = errors.New("journal: shard cannot be merged")
	// ErrCorrupt marks a store error that reopening does not cure. The store must be destroyed.
	ErrCorrupt = errors.New("journal: store is corrupt")
	// ErrClosed is the error of a store that was closed without having failed.
	ErrClosed = errors.New("journal: store is closed")
)

// NotLeaderError means that the request had no effect, because the replica does not lead its shard
// (in the requested term) or has been closed.
type NotLeaderError struct {
	// Leader is the node to try next, or 0 if unknown. It can be the local node, whose Store then
	// has a newer Replica or term.
	Leader topology.NodeID
}

func (e *NotLeaderError) Error() string {
	return fmt.Sprintf("journal: not the leader (hint: node %d)", e.Leader)
}
