package references

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	checkedRebuildsName = "checked-rebuilds"
	// firstRecordCheckDelay keeps the routine pass of a process out of the catch-up that follows its start.
	firstRecordCheckDelay = time.Minute
)

// CheckState is what a node knows about the last comparison of the records with the extents.
type CheckState struct {
	RebuildHash      uint64
	IsRestartChecked bool
}

// RecordCheckerConfig configures a RecordChecker.
type RecordCheckerConfig struct {
	Config
	Period time.Duration
	// GetLedShards returns the shards of the extent table that the node leads.
	GetLedShards func() []*topology.Shard
	// RestoreBucketRows gives a bucket to the records that have none, and returns the names of those buckets.
	RestoreBucketRows func(ctx context.Context) ([]string, error)
	// RequestState returns the CheckState of peer, or nil if that does not answer.
	RequestState func(ctx context.Context, peer *topology.Node) *CheckState
	// CountUnconfirmedExtents returns the number of extents of failed writers whose lengths have not been compared with the
	// records. With checkLengths, the leaders first compare every replica with its row.
	CountUnconfirmedExtents func(ctx context.Context, checkLengths bool) (uint64, error)
}

// RecordChecker restores missing rows without a scrub. The leader of the first shard of the extent table
// makes a pass over all records after each rebuild and each restart of all nodes, and otherwise once in each RecordCheckerConfig.Period.
type RecordChecker struct {
	config RecordCheckerConfig
	// checkedHash is the journal.HashRebuilds of the last complete pass. Every storage node copies
	// it from the leader and saves it, so that a new leader does not report the rebuild as unchecked.
	checkedHash atomic.Uint64
	// isRestartChecked is copied between running nodes and never saved, so a restart of all nodes clears it.
	isRestartChecked atomic.Bool
	// hasFinishedPass concerns this process. passSignal reports that it was set.
	hasFinishedPass atomic.Bool
	passSignal      chan struct{}

	// The fields below belong to CheckContinuously. resumeKey is of the pass that began at passHash.
	passHash        uint64
	resumeKey       []byte
	nextRoutinePass time.Time
}

// NewRecordChecker returns a checker that counts the last restart as unchecked. The caller runs CheckContinuously and WaitForRestartCheck.
func NewRecordChecker(config RecordCheckerConfig) *RecordChecker {
	return &RecordChecker{config: config, passSignal: make(chan struct{}, 1)}
}

// GetState returns the answer to a peer's RequestState.
func (r *RecordChecker) GetState() CheckState {
	return CheckState{RebuildHash: r.checkedHash.Load(), IsRestartChecked: r.isRestartChecked.Load()}
}

// IsFirstExtentShard reports whether the leader of shard makes the passes.
func IsFirstExtentShard(shard *topology.Shard) bool {
	return shard.Contains(keys.GetExtentSpan().Start)
}

// HasUncheckedRebuild reports whether snapshot has a rebuild that no complete pass has followed.
func (r *RecordChecker) HasUncheckedRebuild(snapshot *topology.Snapshot) bool {
	return journal.HashRebuilds(snapshot.Shards) != r.checkedHash.Load()
}

// CheckContinuously calls AdvanceCheck until ctx ends.
func (r *RecordChecker) CheckContinuously(ctx context.Context) {
	r.nextRoutinePass = time.Now().Add(firstRecordCheckDelay)
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		delay = r.AdvanceCheck(ctx)
	}
}

// AdvanceCheck examines the next page if a pass is due, and returns the delay until its next call.
func (r *RecordChecker) AdvanceCheck(ctx context.Context) time.Duration {
	snapshot := r.config.View.Snapshot()
	hash, isLeader := journal.HashRebuilds(snapshot.Shards), slices.ContainsFunc(r.config.GetLedShards(), IsFirstExtentShard)
	if hash != r.checkedHash.Load() &&
		(hash == *loadProgress[uint64](r.config.Store, checkedRebuildsName) || !isLeader && r.isCheckedByLeader(ctx, snapshot, hash)) {
		r.recordCheckedHash(hash)
	}
	isRoutine := hash == r.checkedHash.Load() && (r.isRestartChecked.Load() || r.hasFinishedPass.Load())
	if !isLeader || isRoutine && time.Now().Before(r.nextRoutinePass) {
		return pollInterval
	}
	if hash != r.passHash {
		r.passHash, r.resumeKey = hash, nil
	}
	startTime := time.Now()
	resumeKey, err := r.checkPage(ctx)
	if err != nil {
		r.config.Logger.Debug("cannot compare a page of records with the extent table", "error", err)
		return pollInterval
	}
	if r.resumeKey = resumeKey; len(resumeKey) == 0 {
		if !time.Now().Before(r.nextRoutinePass) {
			r.nextRoutinePass = time.Now().Add(max(r.config.Period, firstRecordCheckDelay))
		}
		r.recordCheckedHash(hash)
		r.hasFinishedPass.Store(true)
		flow.Notify(r.passSignal)
	}
	return time.Since(startTime) // As in a reference scan, a busy leader slows the pass.
}

// checkPage starts a pass with the buckets, so that the losses that the pass finds have names.
func (r *RecordChecker) checkPage(ctx context.Context) (resumeKey []byte, err error) {
	if len(r.resumeKey) == 0 {
		names, err := r.config.RestoreBucketRows(ctx)
		for _, name := range names {
			r.config.Logger.Warn("created a bucket for the records of a bucket whose row is lost", "bucket", name)
		}
		if err != nil {
			return nil, err
		}
	}
	return r.restoreRowsOfPage(ctx, r.resumeKey)
}

func (r *RecordChecker) isCheckedByLeader(ctx context.Context, snapshot *topology.Snapshot, hash uint64) bool {
	leader := r.findLeader(snapshot)
	if leader == nil {
		return false
	}
	state := r.config.RequestState(ctx, leader)
	return state != nil && state.RebuildHash == hash
}

// findLeader returns the probable leader of the first shard of the extent table, or nil.
func (r *RecordChecker) findLeader(snapshot *topology.Snapshot) *topology.Node {
	index := slices.IndexFunc(snapshot.Shards, IsFirstExtentShard)
	if index < 0 {
		return nil
	}
	return snapshot.FindNode(r.config.View.GetLeaderHint(snapshot.Shards[index].Id))
}

func (r *RecordChecker) recordCheckedHash(hash uint64) {
	if r.checkedHash.Swap(hash) != hash {
		saveProgress(r.config.Store, checkedRebuildsName, hash)
	}
}
