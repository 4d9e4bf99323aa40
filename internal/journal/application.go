package journal

import (
	"context"

	"github.com/tyto-store/tyto/internal/topology"
)

// Table selects one of TableCount separate key spaces. A shard owns its key range in every table.
// Split keys are derived from the keys of table 0.
type Table = uint8

// TableCount is the number of tables.
const TableCount = 8

// Application creates the state machine of each replica.
type Application interface {
	// OpenShard is called at start and after a snapshot, split or merge, each time with a new Replica;
	// the shard's previous Replica refuses every request and its StateMachine is already closed.
	// reader is valid only during the call. Calls for different shards may be concurrent.
	OpenShard(replica *Replica, reader Reader) (StateMachine, error)
}

// StateMachine interprets the commands of one shard. One goroutine calls every method except
// RevokeLeases and VisitWrittenKeys. An error from Apply or Flush means failed storage and fails the store.
type StateMachine interface {
	// Apply executes one command deterministically. It must check the command's keys against
	// batch.Shard(). command is immutable and may be retained.
	Apply(batch Batch, command []byte) (result any, err error)
	// VisitWrittenKeys passes visit the hash of each key whose shared reads command may affect, or AllKeys.
	// It must be quick, and must not use the state.
	VisitWrittenKeys(command []byte, visit func(hash uint64)) error
	// Flush is called once before each batch commits. Batch boundaries differ between replicas, so
	// no result may depend on them.
	Flush(batch Batch) error
	// Committed is called after a batch is visible to reads and before its proposals complete.
	Committed()
	// RevokeLeases returns nil once no lease granted from a ReadView can be used any more. It is
	// called before a planned transfer, split or merge, while the replica refuses reads. If the
	// operation is abandoned, reads resume in the same term. A leaseless shard goes on serving ReadQuorum, which
	// must grant no lease. Its split calls RevokeLeases again after the last of those reads.
	RevokeLeases(ctx context.Context) error
	// MergeLocal deterministically adds the shard-local state of the absorbed right neighbor to this
	// shard's. batch.Shard() is the merged range. Only Close follows it.
	MergeLocal(batch Batch, right Reader) error
	// Close releases the state machine.
	Close()
}

// Iterator visits keys in ascending order, as of its creation. Key and ValueAndErr return slices
// that are valid until the next move. When a move returns false, Close reports any error.
type Iterator interface {
	First() bool
	Last() bool
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Next() bool
	Valid() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Error() error
	Close() error
}

// Reader reads the state of one shard. It is not safe for concurrent use.
type Reader interface {
	// Shard returns the shard's descriptor, which must not be modified.
	Shard() *topology.Shard
	// Get returns a copy of the value of key, which must be in the shard's range.
	Get(table Table, key []byte) (value []byte, found bool, err error)
	// NewIterator covers the part of [lower, upper) that is in the shard's range. An empty bound is
	// no bound. The iterator must be closed before the Reader's validity ends.
	NewIterator(table Table, lower, upper []byte) (Iterator, error)
	// GetLocal returns a copy of a value of the shard-local state, a separate key space that
	// snapshots carry and that a split copies to both halves.
	GetLocal(key []byte) (value []byte, found bool, err error)
	// ScanLocal visits the shard-local keys that start with prefix, in ascending order. The slices
	// are valid only during the visit.
	ScanLocal(prefix []byte, visit func(key, value []byte) error) error
	// ReadSnapshot calls read with a Reader that shows every table as of one moment.
	ReadSnapshot(read func(Reader) error) error
}

// Batch collects the writes of consecutive commands, reads its own writes, and commits atomically.
// Its methods copy their arguments. A write outside the shard's range is an error.
type Batch interface {
	Reader
	Set(table Table, key, value []byte) error
	Delete(table Table, key []byte) error
	// DeleteRange deletes the part of [lower, upper) that is in the shard's range.
	DeleteRange(table Table, lower, upper []byte) error
	SetLocal(key, value []byte) error
	DeleteLocal(key []byte) error
}
