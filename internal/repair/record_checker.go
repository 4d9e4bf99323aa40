package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	checkedRebuildsName = "checked-rebuilds"
	// firstRecordCheckDelay keeps the routine pass of a process out of the catch-up that follows its start.
	firstRecordCheckDelay = time.Minute
)

// recordChecker restores missing rows without a scrub. The leader of the first shard of the extent table
// makes a pass over all records after each rebuild and each restart of all nodes, and otherwise once in each Config.ScrubPeriod.
type recordChecker struct {
	*Service
	// checkedHash is the journal.HashRebuilds of the last complete pass. Every storage node copies
	// it from the leader and saves it, so that a new leader does not report the rebuild as unchecked.
	checkedHash atomic.Uint64
	// isRestartChecked is copied between running nodes and never saved, so a restart of all nodes clears it.
	isRestartChecked atomic.Bool
	// hasFinishedPass concerns this process. passSignal reports that it was set.
	hasFinishedPass atomic.Bool
	passSignal      chan struct{}

	// The fields below belong to checkContinuously. resumeKey is of the pass that began at passHash.
	passHash        uint64
	resumeKey       []byte
	nextRoutinePass time.Time
}

func isFirstExtentShard(shard *topology.Shard) bool {
	return shard.Contains(keys.GetExtentSpan().Start)
}

func (r *recordChecker) hasUncheckedRebuild(snapshot *topology.Snapshot) bool {
	return journal.HashRebuilds(snapshot.Shards) != r.checkedHash.Load()
}

func (r *recordChecker) checkContinuously(ctx context.Context) {
	r.nextRoutinePass = time.Now().Add(firstRecordCheckDelay)
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		delay = r.advanceCheck(ctx)
	}
}

// advanceCheck returns the delay until its next call.
func (r *recordChecker) advanceCheck(ctx context.Context) time.Duration {
	snapshot := r.config.View.Snapshot()
	hash, isLeader := journal.HashRebuilds(snapshot.Shards), slices.ContainsFunc(r.config.GetLedShards(), isFirstExtentShard)
	if hash != r.checkedHash.Load() &&
		(hash == *loadProgress[uint64](r.config.Store, checkedRebuildsName) || !isLeader && r.isCheckedByLeader(ctx, snapshot, hash)) {
		r.recordCheckedHash(hash)
	}
	isRoutine := hash == r.checkedHash.Load() && (r.isRestartChecked.Load() || r.hasFinishedPass.Load())
	if !isLeader || isRoutine && time.Now().Before(r.nextRoutinePass) {
		return scanInterval
	}
	if hash != r.passHash {
		r.passHash, r.resumeKey = hash, nil
	}
	startTime := time.Now()
	resumeKey, err := r.restoreRowsOfPage(ctx, r.resumeKey)
	if err != nil {
		r.config.Logger.Debug("cannot compare a page of records with the extent table", "error", err)
		return scanInterval
	}
	if r.resumeKey = resumeKey; len(resumeKey) == 0 {
		if !time.Now().Before(r.nextRoutinePass) {
			r.nextRoutinePass = time.Now().Add(max(r.config.ScrubPeriod, firstRecordCheckDelay))
		}
		r.recordCheckedHash(hash)
		r.hasFinishedPass.Store(true)
		notify(r.passSignal)
	}
	return time.Since(startTime) // As in a reference scan, a busy leader slows the pass.
}

func (r *recordChecker) isCheckedByLeader(ctx context.Context, snapshot *topology.Snapshot, hash uint64) bool {
	leader := r.findLeader(snapshot)
	return leader != nil && r.newWriterChecker().requestIncarnation(ctx, leader).GetCheckedRebuildHash() == hash
}

// findLeader returns the probable leader of the first shard of the extent table, or nil.
func (r *recordChecker) findLeader(snapshot *topology.Snapshot) *topology.Node {
	index := slices.IndexFunc(snapshot.Shards, isFirstExtentShard)
	if index < 0 {
		return nil
	}
	return snapshot.FindNode(r.config.View.GetLeaderHint(snapshot.Shards[index].Id))
}

func (r *recordChecker) recordCheckedHash(hash uint64) {
	if r.checkedHash.Swap(hash) != hash {
		saveProgress(r.config.Store, checkedRebuildsName, hash)
	}
}
