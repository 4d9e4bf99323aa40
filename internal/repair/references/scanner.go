package references

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/repair/rows"
)

// maxScannedReplicas bounds the extents of one reference scan, and so the fences that it adds to each shard.
const maxScannedReplicas = 1024

// ScanState is the progress of a Scanner on one replica.
type ScanState int

// The values of ScanState.
const (
	ScanNotRequested ScanState = iota
	ScanQueued
	ScanFinished
)

type referenceResult struct {
	state ScanState
	// referenceEnd is the highest offset plus length of a segment in the extent, or 0 if there is none.
	referenceEnd uint64
	rebuildHash  uint64
}

func (r referenceResult) needsScan(rebuildHash uint64) bool {
	return r.state == ScanQueued || r.state == ScanFinished && r.rebuildHash != rebuildHash
}

// referenceScan is the progress of one pass over all records. Its slices, except ResumeKey, are parallel.
type referenceScan struct {
	Replicas      []extent.Replica `json:"replicas"`
	ReferenceEnds []uint64         `json:"reference_ends"`
	ResumeKey     []byte           `json:"resume_key"`
	// RebuildHash is the journal.HashRebuilds before the first page.
	RebuildHash uint64 `json:"rebuild_hash"`

	savedAt time.Time
}

// Scanner finds the references into extents whose frames do not identify their owners, by fencing every
// shard and reading all records (I12). One pass serves all replicas that were queued at its start.
type Scanner struct {
	config Config
	// progressName is the name of the file that keeps scan across a restart.
	progressName string
	// scanSlot guards scan, which is nil between two passes.
	scanSlot chan struct{}
	scan     *referenceScan
	// mutex guards results.
	mutex   sync.Mutex
	results map[extent.Replica]referenceResult
}

// NewScanner returns a scanner that saves its progress in the file progressName.
func NewScanner(config Config, progressName string) *Scanner {
	return &Scanner{config: config, progressName: progressName, scanSlot: make(chan struct{}, 1), results: make(map[extent.Replica]referenceResult)}
}

// Run scans the queued replicas after each PassInterval, until ctx ends.
func (r *Scanner) Run(ctx context.Context) {
	for clock.Sleep(ctx, PassInterval) {
		r.ScanQueuedReplicas(ctx)
	}
}

// EnqueueReplica requests a scan, unless replica is queued or has a result.
func (r *Scanner) EnqueueReplica(replica extent.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.results[replica].state == ScanNotRequested && !failpoint.IsEnabled("keep-unknown-owner-forever") {
		r.results[replica] = referenceResult{state: ScanQueued}
	}
}

// TakeResult removes a result that reports references, because they can be deleted later. The absence of
// references holds until a rebuild, so that result stays for concurrent checks. A rebuild queues the replica again.
func (r *Scanner) TakeResult(replica extent.Replica) (referenceEnd uint64, state ScanState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.results[replica]
	if result.needsScan(r.config.GetRebuildHash()) {
		return 0, ScanQueued
	}
	if result.referenceEnd > 0 {
		delete(r.results, replica)
	}
	return result.referenceEnd, result.state
}

// RetainReplicas removes the requests and results of all other replicas.
func (r *Scanner) RetainReplicas(replicas []extent.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	absent := maps.Clone(r.results)
	for _, replica := range replicas {
		delete(absent, replica)
	}
	for replica := range absent {
		delete(r.results, replica)
	}
}

// ScanQueuedReplicas returns when no replica is queued or a page has failed. The next call resumes at that page.
func (r *Scanner) ScanQueuedReplicas(ctx context.Context) {
	select {
	case r.scanSlot <- struct{}{}:
		defer func() { <-r.scanSlot }()
	case <-ctx.Done():
		return
	}
	for r.scan != nil || r.startScan() {
		startTime := r.config.Clock.Now()
		if err := r.scanPage(ctx); err != nil {
			r.config.Logger.Warn("the scan of all records is interrupted", "replica_count", len(r.scan.Replicas), "error", err)
			return
		}
		// With one request at a time, this limits a scan to half of one core in the cluster, and slows it at a busy leader.
		if !clock.Sleep(ctx, r.config.Clock.Now().Sub(startTime)) {
			return
		}
	}
}

// startScan returns false if no replica is queued. It resumes a saved scan that has a queued replica.
func (r *Scanner) startScan() bool {
	queued := r.listQueuedReplicas()
	if len(queued) == 0 {
		return false
	}
	if r.scan = r.loadScan(); !slices.ContainsFunc(r.scan.Replicas, func(replica extent.Replica) bool { return slices.Contains(queued, replica) }) {
		queued = queued[:min(len(queued), maxScannedReplicas)]
		r.scan = &referenceScan{Replicas: queued, ReferenceEnds: make([]uint64, len(queued))}
	}
	r.scan.savedAt = time.Now()
	return true
}

func (r *Scanner) listQueuedReplicas() (queued []extent.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rebuildHash := r.config.GetRebuildHash()
	for replica, result := range r.results {
		if result.needsScan(rebuildHash) {
			queued = append(queued, replica)
		}
	}
	return queued
}

// scanPage publishes the results after the last page.
func (r *Scanner) scanPage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rows.TableTimeout)
	defer cancel()
	// A rebuild can restore references among the keys that the scan has passed, and lose their fences.
	if hash := r.config.GetRebuildHash(); hash != r.scan.RebuildHash {
		r.scan.RebuildHash, r.scan.ResumeKey = hash, nil
		clear(r.scan.ReferenceEnds)
	}
	var ids []extent.ID
	for _, replica := range r.scan.Replicas {
		ids = append(ids, replica.Extent)
	}
	referenceEnds, resumeKey, err := r.config.Table.FenceAndFindReferences(ctx, ids, r.scan.ResumeKey)
	if err != nil && !failpoint.IsEnabled("accept-partial-reference-scan") {
		return err
	}
	for index, end := range referenceEnds {
		r.scan.ReferenceEnds[index] = max(r.scan.ReferenceEnds[index], end)
	}
	if r.scan.ResumeKey = resumeKey; len(resumeKey) > 0 {
		if time.Since(r.scan.savedAt) >= scanSaveInterval {
			r.scan.savedAt = time.Now()
			r.saveScan(r.scan)
		}
		return nil
	}
	if len(r.loadScan().Replicas) > 0 {
		r.saveScan(&referenceScan{})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, replica := range r.scan.Replicas {
		r.results[replica] = referenceResult{ScanFinished, r.scan.ReferenceEnds[index], r.scan.RebuildHash}
	}
	r.config.Logger.Info("finished a scan of all records", "replica_count", len(r.scan.Replicas))
	r.scan = nil
	return nil
}
