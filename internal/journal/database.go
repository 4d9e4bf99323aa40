package journal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	databaseFormatVersion = 1
	databaseDirectory     = "state"
	// closingBit is set in database.userCount once no new user is admitted.
	closingBit = 1 << 40
	// Level 0 is compacted once compactionSublevelCount flushes overlap. That rewrites the level below it however small they
	// are, and each split flushes (journal/decisions/journal-batching.md).
	compactionSublevelCount = 6
)

// database is the store's Pebble instance. It has no write-ahead log: a write is durable after a
// flush, and flushes keep the order of writes.
type database struct {
	*pebble.DB
	options *pebble.Options
	fs      *guardedFS
	// userCount counts the users that are not goroutines of the store, because Pebble panics when it
	// is used after Close.
	userCount atomic.Int64
	drained   chan struct{}
	compactor tombstoneCompactor
	pinned    pinnedStates
	// flushSlot is full during a Flush, and guards finishedFlush. Flushes are numbered by startedFlush.
	flushSlot     chan struct{}
	startedFlush  atomic.Uint64
	finishedFlush uint64
}

func openDatabase(config *Config, onFailure func(error)) (*database, error) {
	guard := &guardedFS{FS: config.Disk.FS(), getSpace: config.Disk.GetJournalSpace, onFailure: onFailure}
	options := &pebble.Options{
		FS:                          guard,
		Logger:                      pebbleLogger{config.Logger, onFailure},
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   config.CacheBytes + 2*config.MemtableBytes, // Memtables are charged to the cache.
		MaxOpenFiles:                config.MaxOpenFiles / 2,
		MemTableSize:                uint64(config.MemtableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * compactionSublevelCount,
		L0StopWritesThreshold:       1000, // Flushes are small and frequent while compactions lack space.
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errCompactionDeferred) {
					onFailure(classifyError(err))
					guard.isDiscarding.Store(true) // Ends the retries of a flush whose directory is gone.
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFailure(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// With the default of 4 KiB, long keys make a top-level index that is too large for the cache (journal/bugs/long-keys-stall-a-shard.md).
	options.Levels[0].IndexBlockSize = 64 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Without a write-ahead log, an ingestion that is queued behind memtables is not durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.FileCacheShards = 4
	options.Experimental.SpanPolicyFunc = findFileBoundary
	options.EnsureDefaults()

	directory := path.Join(config.Directory, databaseDirectory)
	err := config.Disk.MakeDirectory(directory)
	if err == nil {
		options.Lock, err = pebble.LockDirectory(directory, config.Disk.FS())
	}
	if err != nil {
		return nil, err
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		// Pebble marks only some damage as corruption. With the lock held, and on a disk that works,
		// every error comes from the contents of the files.
		if config.Disk.Err() == nil && !errors.Is(err, disk.ErrFull) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, errors.Join(err, options.Lock.Close())
	}
	opened := &database{DB: db, options: options, fs: guard, drained: make(chan struct{}, 1), flushSlot: make(chan struct{}, 1)}
	opened.compactor.db = opened
	opened.compactor.ctx, opened.compactor.cancel = context.WithCancel(context.Background())
	if err := opened.checkIdentity(config.StoreID); err != nil {
		return nil, errors.Join(err, opened.close())
	}
	// Pebble keeps the previous run's manifest until its first change. A read error is left to Scrub.
	inherited, _ := readManifest(config.Disk, directory)
	guard.syncedManifest.CompareAndSwap(nil, cmp.Or(inherited, &manifestPrefix{}))
	guard.isOpen.Store(true)
	return opened, nil
}

// fileBoundaries are the keys at which every file ends: the start of table 0, of its first few key
// spaces, and of the other tables together. Every flush holds the journal's own rows, so without them
// each file would overlap all earlier ones, and every compaction would rewrite ascending keys. They are
// few because a range deletion makes one file for each that it crosses (journal/decisions/journal-batching.md).
var fileBoundaries = [][]byte{{tablePrefix}, {tablePrefix, 1}, {tablePrefix, 2}, {tablePrefix + 1}}

func findFileBoundary(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	for _, boundary := range fileBoundaries {
		if bytes.Compare(startKey, boundary) < 0 {
			return pebble.SpanPolicy{}, boundary, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

func (d *database) close() error {
	d.pinned.closeAll()
	return errors.Join(d.Close(), d.options.Lock.Close())
}

// classifyError adds ErrCorrupt to an error that damaged or missing files caused.
func classifyError(err error) error {
	if !errors.Is(err, ErrCorrupt) && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrUnreadable)) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (d *database) checkIdentity(store topology.StoreID) error {
	expected := binary.BigEndian.AppendUint64([]byte{databaseFormatVersion}, store)
	actual, found, err := getValue(d, []byte{identityPrefix})
	switch {
	case err != nil:
		return classifyError(err)
	case !found:
		return d.Set([]byte{identityPrefix}, expected, pebble.NoSync)
	case string(actual) != string(expected):
		return fmt.Errorf("journal: the directory holds format version and store ID %x, expected %x", actual, expected)
	}
	return nil
}

// acquire admits a user, who must call release. It returns false once the database is closing.
func (d *database) acquire() bool {
	if d.userCount.Add(1)&closingBit != 0 {
		d.release()
		return false
	}
	return true
}

func (d *database) release() {
	if d.userCount.Add(-1) == closingBit {
		signal(d.drained)
	}
}

// waitForUsers admits no more users and waits for the current ones.
func (d *database) waitForUsers() {
	d.compactor.cancel()
	if d.userCount.Add(closingBit) != closingBit {
		<-d.drained
	}
}

// writeDurably commits the writes of fill and flushes them. Every change of the ranges that the
// store owns uses it, so that a later ingestion cannot become durable before such a change.
func (d *database) writeDurably(fill func(*pebble.Batch) error) error {
	batch := d.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return d.Flush()
}

// Flush makes the earlier writes durable. Concurrent callers share the next flush: each of Pebble's queues a whole memtable,
// and the fourth stops all writes (journal/decisions/pauses-of-shard-changes.md).
func (d *database) Flush() error {
	required := d.startedFlush.Load() + 1
	d.flushSlot <- struct{}{}
	defer func() { <-d.flushSlot }()
	if d.finishedFlush >= required {
		return nil
	}
	number := d.startedFlush.Add(1)
	if err := d.DB.Flush(); err != nil {
		return err
	}
	d.finishedFlush = number
	return nil
}

// readDurableStates returns the shard states that would survive a crash.
func (d *database) readDurableStates() (map[topology.ShardID]*ShardState, error) {
	iterator, err := d.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return nil, err
	}
	states, err := readShardStates(iterator, makePrefixSpan([]byte{statePrefix}))
	return states, errors.Join(err, iterator.Close())
}

type pebbleLogger struct {
	logger    *slog.Logger
	onFailure func(error)
}

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("pebble reported an error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. guardedFS leaves only Pebble's own invariant violations to reach it; the
// store then fails, and Close abandons the database.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.onFailure(fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...)))
	select {}
}

// signal makes a channel of capacity 1 readable, without blocking.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
