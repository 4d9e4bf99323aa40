package journal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/disk"
)

const (
	// scrubBytesPerSecond keeps a scrub from competing with the log for the disk.
	scrubBytesPerSecond = 64 << 20
	// minScrubDelay lets a store that has just opened catch up before a scrub that is overdue.
	minScrubDelay = 30 * time.Second
)

// Scrub reads the log, the tables and the manifest from the disk and verifies their checksums. Damage
// fails the store with ErrCorrupt, which Scrub also returns. It runs by itself every ScrubInterval.
func (s *Store) Scrub(ctx context.Context) error { return s.scrubFrom(ctx, 0, func(uint64) {}) }

// periodicScrub scrubs a store every ScrubInterval, also across restarts.
type periodicScrub struct {
	store    *Store
	progress *disk.ScrubProgress
	dueAt    time.Time
}

func newPeriodicScrub(s *Store) *periodicScrub {
	progress, interval := s.config.Disk.OpenScrubProgress(s.config.Directory, s.config.Clock.Wall), s.config.Timing.ScrubInterval
	// A random phase keeps the nodes of a cluster from scrubbing together.
	delay := interval/2 + rand.N(interval/2+1) - progress.GetAge()
	return &periodicScrub{store: s, progress: progress, dueAt: time.Now().Add(max(delay, min(interval/2, minScrubDelay)))}
}

// runIfDue continues the stored pass, or makes a new one.
func (p *periodicScrub) runIfDue() error {
	s := p.store
	if s.metrics.unverifiedAgeSeconds.Set(p.progress.GetAge().Seconds()); time.Now().Before(p.dueAt) {
		return nil
	}
	if !p.progress.IsInPass() {
		p.progress.Pass = disk.ScrubPass{StartTime: s.config.Clock.Wall(), Last: math.MaxUint64}
	}
	if err := s.scrubFrom(s.ctx, p.progress.Pass.Next, p.progress.AdvancePast); err != nil {
		return err
	}
	p.progress.FinishPass()
	p.dueAt = time.Now().Add(s.config.Timing.ScrubInterval)
	return nil
}

// scrubFrom is Scrub without the tables below firstTable. It calls onTable with the number of each verified
// table, in ascending order.
func (s *Store) scrubFrom(ctx context.Context, firstTable uint64, onTable func(number uint64)) error {
	if !s.db.acquire() {
		return s.Err()
	}
	defer s.db.release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBytesPerSecond)
	pace := func(byteCount int64) bool { return waitForBytes(ctx, limiter, int(byteCount)) == nil }
	isComplete, err := s.scrubLog(pace)
	if isComplete && err == nil {
		isComplete, err = s.scrubDatabase(pace, firstTable, onTable)
	}
	if err != nil {
		s.fail(err)
	}
	if err := s.Err(); err != nil || isComplete {
		return err
	}
	return errors.Join(errors.New("journal: scrub was interrupted"), ctx.Err())
}

func (s *Store) scrubLog(pace func(int64) bool) (isComplete bool, err error) {
	var segments []frameLocation
	s.update(func() { segments = slices.Clone(s.logQueue.segments) })
	for _, segment := range segments {
		if !pace(segment.length) {
			return false, nil
		}
		if err := s.readLog(segment, func(*LogFrame, frameLocation) {}); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *Store) scrubDatabase(pace func(int64) bool, firstTable uint64, onTable func(number uint64)) (isComplete bool, err error) {
	tables, err := s.listTables()
	if err != nil {
		return false, err
	}
	directory := path.Join(s.config.Directory, databaseDirectory)
	for _, number := range slices.Sorted(maps.Keys(tables)) {
		if number < firstTable {
			continue
		}
		if !pace(int64(tables[number])) {
			return false, nil
		}
		name := fmt.Sprintf("%06d%s", number, tableSuffix)
		if damage := s.scrubTable(path.Join(directory, name)); damage != nil {
			// A compaction may have deleted the table meanwhile.
			if current, err := s.listTables(); err != nil || current[number] != 0 {
				return false, errors.Join(s.describeDamage(name, damage), err)
			}
		}
		onTable(number)
	}
	return true, s.scrubManifest(directory)
}

func (s *Store) describeDamage(name string, damage error) error {
	if s.config.Disk.Err() != nil {
		return damage
	}
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, name, damage)
}

// listTables returns the size of each live table by file number.
func (s *Store) listTables() (map[uint64]uint64, error) {
	levels, err := s.db.SSTables()
	tables := make(map[uint64]uint64)
	for _, table := range slices.Concat(levels...) {
		tables[uint64(table.BackingSSTNum)] += max(1, table.Size)
	}
	return tables, err
}

func (s *Store) scrubTable(tablePath string) error {
	file, err := s.config.Disk.OpenFile(tablePath, 0)
	if err != nil {
		return err
	}
	file.DropCache(0, 0)
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.db.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// scrubManifest compares lengths, because Pebble's reader takes any damage in the last 32 KiB for a
// record that is still being written, and the next start would then fail or roll the state back.
func (s *Store) scrubManifest(directory string) error {
	var damage error
	for range 2 { // The manifest may be rotated during the first attempt.
		expected := s.db.fs.syncedManifest.Load()
		var actual *manifestPrefix
		if actual, damage = readManifest(s.config.Disk, directory); damage != nil {
			continue
		}
		if actual.path != expected.path || actual.length >= expected.length {
			return nil
		}
		damage = fmt.Errorf("only %d of %d synced bytes are valid", actual.length, expected.length)
	}
	return s.describeDamage("manifest", damage)
}

// readManifest returns the valid records of the database's current manifest.
func readManifest(source *disk.Disk, directory string) (*manifestPrefix, error) {
	description, err := pebble.Peek(directory, source.FS())
	if err != nil {
		return nil, err
	}
	if !description.Exists {
		return nil, errors.New("no manifest")
	}
	file, err := source.OpenFile(description.ManifestFilename, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	file.DropCache(0, 0)
	valid, reader := &manifestPrefix{path: description.ManifestFilename}, record.NewReader(file, 0)
	for err == nil {
		valid.length = reader.Offset()
		var content io.Reader
		if content, err = reader.Next(); err == nil {
			_, err = io.Copy(io.Discard, content)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF) {
		return valid, nil
	}
	return nil, err
}
