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
// makes a pass over all records after each rebuild, and otherwise once in each Config.ScrubPeriod.
type recordChecker struct {
	*Service
	// checkedHash is the journal.HashRebuilds of the last complete pass. Every storage node copies
	// it from the leader and saves it, so that a new leader does not report the rebuild as unchecked.
	checkedHash atomic.Uint64

	// The fields below belong to checkContinuously. resumeKey is of the pass that began at passHash.
	passHash        uint64
	resumeKey       []byte
	nextRoutinePass time.Time
}

func isFirstExtentShard(shard *topology.Shard) bool {
	return shard.Contains(keys.GetExtentSpan().Start)
}

func (r *recordChecker) hasUncheckedRebuild(snapshot *topology.Snapshot) bool {
	return snapshot.HasProtocolVersion(referencedExtentsVersion) && journal.HashRebuilds(snapshot.Shards) != r.checkedHash.Load()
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
	if !snapshot.HasProtocolVersion(referencedExtentsVersion) {
		return scanInterval
	}
	hash, isLeader := journal.HashRebuilds(snapshot.Shards), slices.ContainsFunc(r.config.GetLedShards(), isFirstExtentShard)
	if hash != r.checkedHash.Load() &&
		(hash == *loadProgress[uint64](r.config.Store, checkedRebuildsName) || !isLeader && r.isCheckedByLeader(ctx, snapshot, hash)) {
		r.recordCheckedHash(hash)
	}
	if !isLeader || hash == r.checkedHash.Load() && time.Now().Before(r.nextRoutinePass) {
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
		r.nextRoutinePass = time.Now().Add(max(r.config.ScrubPeriod, firstRecordCheckDelay))
		r.recordCheckedHash(hash)
	}
	return time.Since(startTime) // As in a reference scan, a busy leader slows the pass.
}

func (r *recordChecker) isCheckedByLeader(ctx context.Context, snapshot *topology.Snapshot, hash uint64) bool {
	index := slices.IndexFunc(snapshot.Shards, isFirstExtentShard)
	if index < 0 {
		return false
	}
	leader := snapshot.FindNode(r.config.View.GetLeaderHint(snapshot.Shards[index].Id))
	return leader != nil && r.newWriterChecker().requestIncarnation(ctx, leader).GetCheckedRebuildHash() == hash
}

func (r *recordChecker) recordCheckedHash(hash uint64) {
	if r.checkedHash.Swap(hash) != hash {
		saveProgress(r.config.Store, checkedRebuildsName, hash)
	}
}
