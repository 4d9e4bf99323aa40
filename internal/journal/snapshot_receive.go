package journal

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	snapshotDirectory    = "snapshots"
	maxIncomingSnapshots = 16
	// snapshotIdleTimeout is the silence of a sender after which its files are deleted.
	snapshotIdleTimeout = 2 * snapshotCallTimeout
)

// incomingSnapshot is a snapshot that is being received or installed.
type incomingSnapshot struct {
	id    uint64
	state *ShardState
	// The fileCount received files consist of the tables at paths, and of emptySpans, which have no rows.
	fileCount   int
	paths       []string
	emptySpans  []span
	lastRequest time.Time
	// installed is closed when the group's worker is done with the snapshot.
	installed chan struct{}
}

// snapshotReceiver stores the files of snapshots until they are complete. Requests are idempotent.
type snapshotReceiver struct {
	store     *Store
	directory string
	limiter   *rate.Limiter
	// lock guards snapshots and the directory. It is held across I/O.
	lock      *semaphore.Weighted
	snapshots map[uint64]*incomingSnapshot
}

func newSnapshotReceiver(s *Store) (*snapshotReceiver, error) {
	directory := path.Join(s.config.Directory, snapshotDirectory)
	if err := s.config.Disk.FS().RemoveAll(directory); err != nil {
		return nil, err
	}
	receiver := &snapshotReceiver{
		store: s, directory: directory, limiter: newSnapshotLimiter(),
		lock: semaphore.NewWeighted(1), snapshots: make(map[uint64]*incomingSnapshot),
	}
	return receiver, s.config.Disk.MakeDirectory(directory)
}

func (r *snapshotReceiver) handleRequest(ctx context.Context, _ rpc.Peer, request *SnapshotRequest) (*SnapshotResponse, error) {
	store := r.store
	if request.ToStore != store.ID() || request.State.GetShard() == nil || !request.State.isMember(store.ID()) {
		return nil, fmt.Errorf("journal: store %d is not the recipient of the snapshot", store.ID())
	}
	if !store.db.acquire() {
		return nil, store.Err()
	}
	defer store.db.release()
	response := &SnapshotResponse{}
	var err error
	if response.IsInstalled, err = r.checkSnapshot(request.State, nil); response.IsInstalled || err != nil {
		if err != nil && len(store.ListBlockedShards([]*topology.Shard{request.State.Shard})) > 0 {
			return &SnapshotResponse{IsBlocked: true}, nil
		}
		return response, err
	}
	if err := checkTombstone(store.db, request.State.Shard); err != nil || len(request.File) == 0 && !request.IsCommit {
		return response, err
	}
	snapshot, err := r.storeFile(ctx, request)
	if err != nil || !request.IsCommit {
		return response, err
	}
	defer r.removeFiles(snapshot)
	if response.IsInstalled, err = r.checkSnapshot(snapshot.state, snapshot); response.IsInstalled || err != nil {
		return response, err
	}
	select {
	case <-snapshot.installed:
		response.IsInstalled, err = r.checkSnapshot(snapshot.state, nil)
		return response, err
	case <-store.ctx.Done():
		return nil, store.Err()
	}
}

// checkSnapshot reports whether the store already has state, and returns an error if it cannot take
// it now. Otherwise it gives complete, if that is not nil, to the group's worker.
func (r *snapshotReceiver) checkSnapshot(state *ShardState, complete *incomingSnapshot) (isInstalled bool, err error) {
	store := r.store
	isRunning := store.update(func() {
		g := store.groups[state.Shard.Id]
		switch overlap := store.findOverlap(state.Shard, g); {
		case g != nil && (!g.isIdle()):
			err = fmt.Errorf("%w: shard %d is being opened or removed", ErrBusy, g.id)
		case g != nil && g.contradictsState(state):
			g.refreshPolls()
			err = fmt.Errorf("journal: the snapshot of shard %d contradicts the committed entries of store %d", g.id, store.ID())
		case g != nil && g.state.AppliedIndex >= state.AppliedIndex:
			isInstalled = true
		case store.isFenced(state):
			err = fmt.Errorf("%w: the snapshot of shard %d precedes a rebuild", ErrBusy, state.Shard.Id)
		case g != nil && !g.saveEntriesInGaps(state.TermGaps):
			err = fmt.Errorf("%w: shard %d is saving the entries that the snapshot replaces", ErrBusy, g.id)
		case overlap != nil:
			// That replica has yet to apply a split, or to learn of its removal.
			if overlap.compareLineage(state) && isMergedInto(overlap.state.Shard, state.Shard) && overlap.acceptMerge(state) {
				overlap.removeMergedReplica()
			}
			err = fmt.Errorf("%w: shard %d overlaps the local replica of shard %d", ErrBusy, state.Shard.Id, overlap.id)
		case complete != nil:
			if g == nil {
				g = store.addGroup(&ShardState{Shard: state.Shard}, &shardLog{})
				store.startWorker((&worker{group: g}).run)
			}
			g.incoming = complete
			signal(g.wake)
		}
	})
	if !isRunning {
		return false, store.Err()
	}
	return isInstalled, err
}

// storeFile writes the request's file. For a commit it passes the snapshot's files to the caller.
func (r *snapshotReceiver) storeFile(ctx context.Context, request *SnapshotRequest) (*incomingSnapshot, error) {
	if err := waitForBytes(ctx, r.limiter, len(request.File)); err != nil {
		return nil, err
	}
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.lock.Release(1)
	snapshot := r.snapshots[request.SnapshotId]
	if snapshot == nil && request.FileIndex == 0 && len(r.snapshots) < maxIncomingSnapshots {
		snapshot = &incomingSnapshot{id: request.SnapshotId, state: request.State.CloneVT(), installed: make(chan struct{})}
		r.snapshots[request.SnapshotId] = snapshot
	}
	if snapshot == nil || int(request.FileIndex) > snapshot.fileCount {
		return nil, fmt.Errorf("%w: file %d of snapshot %x is not expected", ErrBusy, request.FileIndex, request.SnapshotId)
	}
	snapshot.lastRequest = time.Now()
	if request.IsCommit {
		delete(r.snapshots, request.SnapshotId)
	} else if int(request.FileIndex) == snapshot.fileCount {
		tables, err := r.store.db.splitSnapshotFile(request.File)
		if err == nil {
			err = r.storeTables(snapshot, tables)
		}
		if err != nil {
			r.removeFiles(snapshot)
			delete(r.snapshots, request.SnapshotId)
			return nil, err
		}
		snapshot.fileCount++
	}
	return snapshot, nil
}

func (r *snapshotReceiver) storeTables(snapshot *incomingSnapshot, tables []spanTable) error {
	for _, table := range tables {
		if table.data == nil {
			snapshot.emptySpans = append(snapshot.emptySpans, table.bounds)
			continue
		}
		filePath := path.Join(r.directory, fmt.Sprintf("%016x-%d.sst", snapshot.id, len(snapshot.paths)))
		if err := r.store.config.Disk.WriteFileAtomic(filePath, table.data); err != nil {
			return err
		}
		snapshot.paths = append(snapshot.paths, filePath)
	}
	return nil
}

// ingestSnapshot atomically replaces the rows of a shard that nothing else writes. hasReplica is false if the store had none.
func (r *snapshotReceiver) ingestSnapshot(snapshot *incomingSnapshot, hasReplica bool) error {
	db := r.store.db
	// Unlike the flush of an ingestion, this one blocks no other shard. A range without a replica has no unflushed writes.
	if hasReplica {
		if err := db.Flush(); err != nil {
			return err
		}
	}
	tables, err := db.listDeletionTables(snapshot.emptySpans)
	if err == nil {
		err = r.storeTables(snapshot, tables)
	}
	if err != nil {
		return err
	}
	return db.Ingest(context.Background(), snapshot.paths)
}

func (r *snapshotReceiver) removeFiles(snapshot *incomingSnapshot) {
	for _, filePath := range snapshot.paths {
		_ = r.store.db.fs.Remove(filePath) // An ingested file is already gone.
	}
}

func (r *snapshotReceiver) removeAbandoned() {
	if !r.lock.TryAcquire(1) {
		return
	}
	defer r.lock.Release(1)
	for id, snapshot := range r.snapshots {
		if time.Since(snapshot.lastRequest) > snapshotIdleTimeout {
			r.removeFiles(snapshot)
			delete(r.snapshots, id)
		}
	}
}

// installSnapshot replaces the state, and restarts Raft from it as after a process start.
func (w *worker) installSnapshot(snapshot *incomingSnapshot) error {
	g, store := w.group, w.group.store
	defer close(snapshot.installed)
	previous := g.state
	isInstallable := false
	store.update(func() {
		// The entries applied since checkSnapshot may have split off a shard that the snapshot has merged
		// back. Removing that replica later would delete keys of this one.
		if isInstallable = snapshot.state.AppliedIndex > previous.AppliedIndex && store.findOverlap(snapshot.state.Shard, g) == nil; isInstallable {
			g.closeNode()
			// The sender may have resigned and applied unreleased entries, so no earlier request may yield a read lease (I16).
			g.leaseNonce = newLeaseNonce()
		} else {
			g.incoming = nil
		}
	})
	if !isInstallable {
		return nil
	}
	w.closeMachine()
	_, wasRemoved, err := getValue(store.db, makeTombstoneKey(g.id))
	if err != nil {
		return err
	}
	if err := store.snapshots.ingestSnapshot(snapshot, previous.AppliedIndex != 0); err != nil {
		return err
	}
	if end := snapshot.state.Shard.EndKey; len(end) > 0 && previous.Shard.Contains(end) {
		// The replica missed a split. The other half arrives in its own snapshot.
		err := store.db.writeDurably(func(batch *pebble.Batch) error { return deleteKeysFrom(batch, previous.Shard, end) })
		if err != nil {
			return err
		}
	}
	store.metrics.snapshots.Inc()
	g.logger.Info("installed a snapshot", "index", snapshot.state.AppliedIndex, "file_count", snapshot.fileCount)
	store.update(func() {
		g.state, g.incoming, g.election.lastMessageTime = snapshot.state, nil, store.now
		if previous.AppliedIndex == 0 {
			g.recovery.isFirstReplica = !wasRemoved
		}
	})
	return w.openMachine()
}
