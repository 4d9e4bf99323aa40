package journal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// closeTimeout is how long Close waits for a stalled disk before it abandons the store.
	closeTimeout = 3 * time.Second
	// A bootstrapped or split-off shard starts with an empty log after this position.
	initialTerm, initialIndex = 1, 1
)

// Store holds the replicas of one node on one disk. It is safe for concurrent use.
type Store struct {
	config   Config
	metrics  *metrics
	db       *database
	logFiles logFiles
	// logReadSlots bounds the open log files, which would otherwise grow with the number of shards.
	logReadSlots chan struct{}
	snapshots    *snapshotReceiver
	// snapshotLimiter paces the outgoing snapshots.
	snapshotLimiter *rate.Limiter
	openedAt        clock.Instant
	// replicas maps to each shard's current handle. The map is replaced, never modified.
	replicas atomic.Pointer[map[topology.ShardID]*Replica]

	confirmer readConfirmer

	// ctx ends when the store fails or is closed. From then on it acknowledges nothing.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	failed  chan struct{}
	stopped chan struct{}
	workers sync.WaitGroup
	// stopOnce and closeOnce make the first failure and the first Close the ones that count.
	stopOnce, closeOnce sync.Once

	// mutex guards the fields below and the groups. It is taken only by update, stopGroups and CheckHistory.
	mutex sync.Mutex
	// now was read after the mutex was taken, so after the arrival of the message being handled and
	// before the departure of any message that it causes.
	now clock.Instant
	// groups own disjoint ranges.
	groups map[topology.ShardID]*group
	// fences holds each shard's rebuild fences, in ascending order of their numbers.
	fences map[topology.ShardID][]*RebuildFence
	// removedFloors keeps the recovery floor of each replica removed since the start, for its splits.
	removedFloors map[topology.ShardID]position
	// removedStates has the last state of each removed replica with a term gap. Its history may continue on other stores.
	removedStates map[topology.ShardID]*ShardState
	// ownedRanges has, for each replica that was closed, a descriptor from after its recovery.
	ownedRanges map[topology.ShardID]*topology.Shard
	// absenceTimes says when a recovery outwaited each store that has sent nothing since.
	absenceTimes map[topology.StoreID]clock.Instant
	// lastHandover is when a leader last began to give up a shard because this store was slow, or 0.
	lastHandover clock.Instant
	// tombstones has the generation of each tombstone in the database.
	tombstones map[topology.ShardID]uint64
	logQueue   logQueue
	outbox     outbox
	gathering  gathering
	marker     marker
	// No contact with a leader before minConfirmedContact counts for CheckHistory.
	minConfirmedContact clock.Instant
	// keepalives has the KeepaliveRequest.Shards of the current tick, by recipient.
	keepalives map[topology.StoreID][]uint64
	pacing     pacing
	// unflushedBytes is the size of the entries since the last startEarlyFlush.
	unflushedBytes int
	// earlyFlush is the result of the last startEarlyFlush while that is in progress, and otherwise nil.
	earlyFlush         chan struct{}
	earlyPolls         earlyPolls
	earlyVoteRequests  []earlyVoteRequest
	tickCount          int
	lastTick           clock.Instant
	isDiskStalled      bool
	declinesReadLeases bool
	latencyMeter       latencyMeter
	stallMeter         stallMeter
	outgoingSnapshots  int
}

// Open opens or creates the store. Its replicas stay passive for Timing.RecoveryWait.
func Open(config Config) (*Store, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	s := &Store{
		config:        config,
		logFiles:      logFiles{config.Disk, path.Join(config.Directory, logDirectory), config.StoreID},
		openedAt:      config.Clock.Now(),
		failed:        make(chan struct{}),
		stopped:       make(chan struct{}),
		groups:        make(map[topology.ShardID]*group),
		absenceTimes:  make(map[topology.StoreID]clock.Instant),
		removedFloors: make(map[topology.ShardID]position),
		ownedRanges:   make(map[topology.ShardID]*topology.Shard),
		logReadSlots:  make(chan struct{}, max(1, config.MaxOpenFiles/8)),
		logQueue:      logQueue{location: &frameLocation{}, wake: make(chan struct{}, 1)},
		latencyMeter:  newLatencyMeter(),
		earlyPolls:    newEarlyPolls(config.Clock.Wall()),
		keepalives:    make(map[topology.StoreID][]uint64),
	}
	s.snapshotLimiter, s.confirmer.store = newSnapshotLimiter(), s
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.replicas.Store(&map[topology.ShardID]*Replica{})
	deliverMethod.HandleInline(config.Transport, s.handleEnvelopeWhileOpening)
	err := config.Disk.MakeDirectory(config.Directory)
	if err == nil {
		s.db, err = openDatabase(&s.config, s.fail)
	}
	if err != nil {
		s.cancel(err)
		return nil, fmt.Errorf("open journal store %s: %w", config.Directory, context.Cause(s.ctx))
	}
	s.metrics = newMetrics(config.Registerer)
	if err := s.start(); err != nil {
		s.fail(err)
	}
	go s.supervise()
	if err := s.Err(); err != nil {
		return nil, errors.Join(fmt.Errorf("open journal store %s: %w", config.Directory, err), s.Close())
	}
	return s, nil
}

func (s *Store) start() error {
	states, err := s.db.readDurableStates()
	if err != nil {
		return err
	}
	logs, segments, syncedRunID, err := replayLog(s.logFiles, states)
	if err != nil {
		return err
	}
	if s.tombstones, err = readTombstones(s.db); err != nil {
		return err
	}
	if s.removedStates, err = readRemovedStates(s.db); err != nil {
		return err
	}
	s.applyCommitHints(logs)
	writer := &logWriter{
		files:       s.logFiles,
		markSegment: s.markSegment,
		hardStates:  make(map[topology.ShardID]*LogRecord),
		spare:       newSpareSegment(s.logFiles, s.config.SegmentBytes),
	}
	if s.logQueue.segments = segments; len(segments) > 0 {
		writer.active = segments[len(segments)-1]
	}
	for shard, log := range logs {
		writer.noteHardState(&LogRecord{
			ShardId: shard, Term: log.term, Vote: log.vote, Commit: log.commit, IsRolledBack: log.isRolledBack, IsDiverged: log.isDiverged,
		})
	}
	if s.snapshots, err = newSnapshotReceiver(s); err != nil {
		return err
	}
	if err := s.startFences(); err != nil {
		return err
	}
	var groups []*group
	s.update(func() {
		for shard, state := range states {
			g := s.addGroup(state, logs[shard])
			g.alignLog()
			groups = append(groups, g)
		}
		s.openMarker(groups, syncedRunID)
		writer.runID = s.marker.runID
	})
	s.startWorker(func() error { return s.runLogWriter(writer) })
	s.startWorker((&logReclaimer{store: s, spare: writer.spare}).run)
	s.startWorker(s.runInspections)
	s.startWorker(s.runCommitHintWriter)
	deliverMethod.HandleInline(s.config.Transport, s.handleEnvelope)
	readRoundMethod.HandleInline(s.config.Transport, s.handleReadRound)
	keepaliveMethod.HandleInline(s.config.Transport, s.handleKeepalive)
	s.config.Transport.SetDisconnectHandler(s.handleDisconnect)
	snapshotMethod.Handle(s.config.Transport, s.snapshots.handleRequest)
	mergeMethod.Handle(s.config.Transport, s.handleMerge)
	surveyMethod.Handle(s.config.Transport, s.handleSurvey)
	fenceMethod.Handle(s.config.Transport, s.handleFence)
	createShardMethod.Handle(s.config.Transport, s.handleCreateShard)
	rebuildMethod.Handle(s.config.Transport, s.handleRebuild)
	return s.openGroups(groups)
}

// Bootstrap creates the store's replicas of the initial shards. Only the first call in the life of
// the store has an effect.
func (s *Store) Bootstrap(shards []*topology.Shard) error {
	if !s.db.acquire() {
		return s.Err()
	}
	defer s.db.release()
	if _, found, err := getValue(s.db, []byte{bootstrapMark}); found || err != nil {
		return err
	}
	var groups []*group
	s.update(func() {
		for _, shard := range shards {
			state := &ShardState{Shard: shard.CloneVT(), AppliedIndex: initialIndex, AppliedTerm: initialTerm}
			// A leader's snapshot may have created the replica already.
			if state.isMember(s.ID()) && s.findOverlap(shard, nil) == nil {
				groups = append(groups, s.addGroup(state, &shardLog{}))
			}
		}
	})
	err := s.db.writeDurably(func(batch *pebble.Batch) error {
		err := batch.Set([]byte{bootstrapMark}, nil, nil)
		for _, group := range groups {
			err = errors.Join(err, setShardState(batch, group.state))
		}
		return err
	})
	if err == nil {
		err = s.openGroups(groups)
	}
	if err != nil {
		s.fail(err)
	}
	return s.Err()
}

// ID returns the store's ID.
func (s *Store) ID() topology.StoreID { return s.config.StoreID }

// Replica returns the current handle of shard, or nil if the store has none. It takes no lock.
func (s *Store) Replica(shard topology.ShardID) *Replica { return (*s.replicas.Load())[shard] }

// Replicas returns the current handles, sorted by shard ID.
func (s *Store) Replicas() []*Replica {
	return slices.SortedFunc(maps.Values(*s.replicas.Load()), compareReplicas)
}

// ListLedReplicas returns those of Replicas that lead. It takes no lock.
func (s *Store) ListLedReplicas() (replicas []*Replica) {
	for _, replica := range *s.replicas.Load() {
		if replica.LeaderTerm() != 0 {
			replicas = append(replicas, replica)
		}
	}
	slices.SortFunc(replicas, compareReplicas)
	return replicas
}

func compareReplicas(first, second *Replica) int {
	return cmp.Compare(first.ShardID(), second.ShardID())
}

// Failed returns a channel that is closed when the store stops because of an error.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns nil while the store runs, and then its failure or ErrClosed. After disk.ErrFull the
// same directory can be opened again, and after ErrCorrupt it cannot.
func (s *Store) Err() error { return context.Cause(s.ctx) }

// Close stops the store. It returns an error only if it abandons operations on a stalled disk; the
// directory then stays locked until they end.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		s.stopOnce.Do(func() { s.cancel(ErrClosed) })
		s.metrics.unregister()
	})
	timer := time.NewTimer(closeTimeout)
	defer timer.Stop()
	select {
	case <-s.stopped:
		return nil
	case <-timer.C:
		s.db.fs.isDiscarding.Store(true)
		return fmt.Errorf("journal: store %s did not stop within %v", s.config.Directory, closeTimeout)
	}
}

func (s *Store) fail(err error) {
	s.stopOnce.Do(func() {
		err = classifyError(err)
		s.config.Logger.Error("journal store failed", "store", s.ID(), "error", err)
		s.cancel(err)
		close(s.failed)
	})
}

// startWorker runs work on a goroutine that the store waits for. An error fails the store. The caller
// is Open, or holds the mutex.
func (s *Store) startWorker(work func() error) {
	s.workers.Go(func() {
		if err := work(); err != nil {
			s.fail(err)
		}
	})
}

// update runs change under the mutex and sends the resulting messages. It returns false, without
// running change, once the store has stopped.
func (s *Store) update(change func()) (isRunning bool) {
	s.mutex.Lock()
	defer s.unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.now = s.config.Clock.Now()
	change()
	s.sendOutbox()
	return true
}

// unlock must be deferred. The Raft library panics when a log contradicts the protocol, and that
// must cost only this store.
func (s *Store) unlock() {
	if cause := recover(); cause != nil {
		s.fail(fmt.Errorf("%w: %v\n%s", ErrCorrupt, cause, debug.Stack()))
	}
	s.mutex.Unlock()
}

// supervise drives the timers until the store fails or is closed, and then stops it.
func (s *Store) supervise() {
	defer close(s.stopped)
	ticker := time.NewTicker(s.config.Timing.HeartbeatInterval)
	defer ticker.Stop()
	for s.ctx.Err() == nil {
		select {
		case <-ticker.C:
			isDiskStalled := s.config.Disk.StalledFor() > s.config.Timing.StallTimeout
			s.update(func() { s.tick(isDiskStalled) })
		case <-s.config.Disk.Failed():
			s.fail(s.config.Disk.Err())
		case <-s.ctx.Done():
		}
	}
	isClosed := errors.Is(s.Err(), ErrClosed)
	if !isClosed {
		s.db.fs.isDiscarding.Store(true)
	}
	s.stopGroups()
	s.db.waitForUsers()
	s.workers.Wait()
	var err error
	if isClosed {
		err = s.db.Flush() // Spares the next start a replay.
	}
	if err = errors.Join(err, s.db.close()); err != nil && isClosed {
		s.config.Logger.Warn("closing the journal database failed", "error", err)
	}
}

func (s *Store) stopGroups() {
	s.mutex.Lock()
	defer s.unlock()
	s.now = s.config.Clock.Now()
	s.replicas.Store(&map[topology.ShardID]*Replica{})
	s.outbox.clear()
	for _, group := range s.groups {
		group.closeNode()
	}
	s.sendOutbox()
	s.marker.closeFile()
}

func (s *Store) tick(isDiskStalled bool) {
	// Silence during a pause of this process is no evidence against any other node.
	interval := s.config.Timing.HeartbeatInterval
	var pause time.Duration
	if gap := s.now.Sub(s.lastTick); s.lastTick != 0 && gap > 2*interval {
		pause = gap - interval
	}
	s.lastTick, s.isDiskStalled = s.now, isDiskStalled
	s.measureLatencies()
	s.pacing.updateMargin(time.Duration(s.latencyMeter.latencies.QueueingNanoseconds))
	s.tickMarker()
	s.expireEarlyReports()
	s.expireEarlyVoteRequests()
	s.discardContactsAfterPause(pause)
	s.tickGroups(pause)
	s.sendKeepalives()
}

func (s *Store) tickGroups(pause time.Duration) {
	s.tickCount++
	isKeepaliveDue := s.tickCount%keepaliveTickCount == 0
	var quiescentCount, divergedCount, startedCount int
	for _, group := range s.groups {
		if pause > 0 {
			group.extendDeadlines(pause)
		}
		isQuiescent := group.updateQuiescence()
		if isQuiescent {
			quiescentCount++
		}
		if !isQuiescent || isKeepaliveDue {
			group.tick()
		}
		if !isQuiescent && group.isStarting() {
			startedCount++
		}
		if group.divergence.isReported {
			divergedCount++
		}
	}
	s.pacing.startedCount = startedCount
	s.metrics.quiescentReplicas.Set(float64(quiescentCount))
	s.metrics.divergedReplicas.Set(float64(divergedCount))
}

// findOverlap returns a group other than except that owns, or is about to own, a key of shard.
func (s *Store) findOverlap(shard *topology.Shard, except *group) *group {
	for _, group := range s.groups {
		if group != except && (haveOverlap(shard, group.state.Shard) ||
			group.incoming != nil && haveOverlap(shard, group.incoming.state.Shard)) {
			return group
		}
	}
	return nil
}

// publishReplica makes replica the handle of shard. A nil replica removes the handle.
func (s *Store) publishReplica(shard topology.ShardID, replica *Replica) {
	replicas := maps.Clone(*s.replicas.Load())
	if replicas[shard] = replica; replica == nil {
		delete(replicas, shard)
	}
	s.replicas.Store(&replicas)
}
