// Package extent stores object bytes in append-only, replicated files.
//
// An extent is a sequence of frames, written by one writer and identical on every disk that holds
// it. This package has the IDs, frames, rows and Layout, the protocol of the disks, and its Client.
// The packages store, writer and reader build on it. docs/extents.md describes the formats.
//
// Invariants:
//   - I9: a write returns only after its bytes are synced on two nodes in each of two zones.
//   - I10: an offset is written once, so replicas are prefixes of one another.
//   - I11: every block is verified against its write ID and offset before it is returned.
package extent

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// BlockSize is the unit of checksums and of caching.
	BlockSize = 64 << 10
	// MaxSegmentSize is the largest payload of one frame.
	MaxSegmentSize = 4 << 20
	// MaxBatchSize bounds one append to a write replica, and so the end of it that can be torn.
	MaxBatchSize = MaxSegmentSize + 2*BlockSize
	// MaxSmallSize is the largest body that shares the low-latency append stream and enters the cache.
	MaxSmallSize = 256 << 10
	// AsyncReplicaDelay is the longest time by which the fifth copy of a small write lags while its disk is healthy.
	AsyncReplicaDelay = 200 * time.Millisecond
	// TableTimeout bounds one operation on the Table.
	TableTimeout = 2 * time.Second
	// RowFormatVersion is the version of Row that this build reads and writes.
	RowFormatVersion = 1

	idRandomBits = 40
)

var (
	// ErrNotFound means that the extent table has no row for an ID.
	ErrNotFound = errors.New("extent not found")
	// ErrExists means that the extent table already has a different row for an ID.
	ErrExists = errors.New("extent already exists")
	// ErrLocationGone means that a segment's extent was deleted: resolve the key again.
	ErrLocationGone = errors.New("extent was deleted")
	// ErrUnavailable means that too few disks are reachable.
	ErrUnavailable = errors.New("too few disks are reachable")
	// ErrCorrupt means that stored bytes do not match their checksum.
	ErrCorrupt = errors.New("checksum mismatch")
	// ErrUnitSkipped means that a restored replica has bytes that no source verified.
	ErrUnitSkipped = errors.New("a unit without a verified copy was skipped")
	// ErrClusterFull means that too few disks have free space for a write.
	ErrClusterFull = errors.New("too few disks have free space")
	// ErrOverloaded means that the node's memory budget or a disk queue is exhausted.
	ErrOverloaded = errors.New("extent queues are full")
)

// ID identifies an extent: a 24-bit allocation epoch above 40 random bits.
type ID uint64

// NewID returns a random ID in epoch.
func NewID(epoch uint32) ID {
	return ID(uint64(epoch)<<idRandomBits | (1 + rand.Uint64N(1<<idRandomBits-1)))
}

// GetEpochID returns the ID in epoch that no extent has, and that therefore only a watermark fences.
func GetEpochID(epoch uint32) ID { return ID(epoch) << idRandomBits }

// Epoch returns the allocation epoch of the extent.
func (id ID) Epoch() uint32 { return uint32(id >> idRandomBits) }

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// WriteID names one immutable byte sequence: the body of a PUT, or one uploaded part.
type WriteID [16]byte

// NewWriteID returns a random WriteID.
func NewWriteID() WriteID {
	var id WriteID
	binary.LittleEndian.PutUint64(id[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rand.Uint64())
	return id
}

func (id WriteID) String() string { return hex.EncodeToString(id[:]) }

// Owner names the only record that may reference a frame.
type Owner struct {
	BucketID uint64
	Key      string
	WriteID  WriteID
}

// Replica names the copy of an extent on one disk.
type Replica struct {
	Extent ID
	Disk   topology.DiskID
}

// HasFinalLength reports whether the writer can add no byte to the extent any more. Length can still
// grow when one of UnexaminedDisks returns.
func (r *Row) HasFinalLength() bool { return r.State != State_STATE_OPEN || r.Stopped }

// IsComplete reports whether the row does not list disk as incomplete.
func (r *Row) IsComplete(disk topology.DiskID) bool { return !slices.Contains(r.IncompleteDisks, disk) }

// IsRestored reports whether repair has created the row in place of a lost one.
func (r *Row) IsRestored() bool { return len(r.WriteDisks) == 0 }

// HasOutdatedScan reports whether ReferenceEnd is from a scan that began at another journal.HashRebuilds than rebuildHash.
// A seal that requested no scan, as in protocol version 2, counts as one from before the first rebuild.
func (r *Row) HasOutdatedScan(rebuildHash uint64) bool {
	return (r.ReferenceEnd != nil || r.State == State_STATE_SEALED && !r.IsLengthFromReplicas) && r.ReferenceRebuildHash != rebuildHash
}

// IsTailUnreferenced reports whether it is proven that no record references bytes beyond Length, or ever will (I12).
func (r *Row) IsTailUnreferenced() bool { return r.ReferenceEnd != nil && *r.ReferenceEnd <= r.Length }

// IsUnreferenced reports whether the last reference scan found no segment in the extent.
func (r *Row) IsUnreferenced() bool { return r.ReferenceEnd != nil && *r.ReferenceEnd == 0 }

// IsLengthUnconfirmed reports whether neither the writer nor a reference scan has been compared with the length that repair set.
func (r *Row) IsLengthUnconfirmed() bool { return r.IsLengthFromReplicas && r.ReferenceEnd == nil }

// LacksReferencedBytes reports whether the last reference scan found a segment beyond the final length.
func (r *Row) LacksReferencedBytes() bool {
	return r.HasFinalLength() && r.GetReferenceEnd() > r.Length
}

// Table is the extent table. Its operations are linearizable.
type Table interface {
	// CreateExtent inserts row, or returns ErrExists.
	CreateExtent(ctx context.Context, row *Row) error
	// GetExtent returns the row of id, ErrNotFound, or the error of Row.CheckFormat.
	GetExtent(ctx context.Context, id ID) (*Row, error)
	// UpdateExtent replaces the row of id by the result of update, or deletes it if that is nil.
	// update may modify its argument, and runs again after a conflict; its error is returned
	// unchanged. An absent or unknown row gives the error of GetExtent.
	UpdateExtent(ctx context.Context, id ID, update func(*Row) (*Row, error)) error
}
