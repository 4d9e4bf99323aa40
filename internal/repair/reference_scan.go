package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
)

// maxScannedReplicas bounds the extents of one reference scan, and so the fences that it adds to each shard.
const maxScannedReplicas = 1024

type referenceScanState int

const (
	scanNotRequested referenceScanState = iota
	scanQueued
	scanFinished
)

type referenceResult struct {
	state referenceScanState
	// referenceEnd is the highest offset plus length of a segment in the extent, or 0 if there is none.
	referenceEnd uint64
	rebuildHash  uint64
}

func (r referenceResult) needsScan(rebuildHash uint64) bool {
	return r.state == scanQueued || r.state == scanFinished && r.rebuildHash != rebuildHash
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

// referenceScanner finds the references into extents whose frames do not identify their owners, by fencing every
// shard and reading all records (I12). One pass serves all replicas that were queued at its start.
type referenceScanner struct {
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

func (c *Config) getRebuildHash() uint64 { return journal.HashRebuilds(c.View.Snapshot().Shards) }

func newReferenceScanner(config Config) *referenceScanner {
	return &referenceScanner{config: config, progressName: fileScanProgressName, scanSlot: make(chan struct{}, 1), results: make(map[extent.Replica]referenceResult)}
}

func (r *referenceScanner) run(ctx context.Context) {
	for clock.Sleep(ctx, passInterval) {
		r.scanQueuedReplicas(ctx)
	}
}

func (r *referenceScanner) enqueueReplica(replica extent.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.results[replica].state == scanNotRequested && !failpoint.IsEnabled("keep-unknown-owner-forever") {
		r.results[replica] = referenceResult{state: scanQueued}
	}
}

// takeResult removes a result that reports references, because they can be deleted later. The absence of
// references holds until a rebuild, so that result stays for concurrent checks. A rebuild queues the replica again.
func (r *referenceScanner) takeResult(replica extent.Replica) (referenceEnd uint64, state referenceScanState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.results[replica]
	if result.needsScan(r.config.getRebuildHash()) {
		return 0, scanQueued
	}
	if result.referenceEnd > 0 {
		delete(r.results, replica)
	}
	return result.referenceEnd, result.state
}

// retainReplicas removes the requests and results of all other replicas.
func (r *referenceScanner) retainReplicas(replicas []extent.Replica) {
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

// scanQueuedReplicas returns when no replica is queued or a page has failed. The next call resumes at that page.
func (r *referenceScanner) scanQueuedReplicas(ctx context.Context) {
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
func (r *referenceScanner) startScan() bool {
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

func (r *referenceScanner) listQueuedReplicas() (queued []extent.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rebuildHash := r.config.getRebuildHash()
	for replica, result := range r.results {
		if result.needsScan(rebuildHash) {
			queued = append(queued, replica)
		}
	}
	return queued
}

// scanPage publishes the results after the last page.
func (r *referenceScanner) scanPage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	// A rebuild can restore references among the keys that the scan has passed, and lose their fences.
	if hash := r.config.getRebuildHash(); hash != r.scan.RebuildHash {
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
		r.results[replica] = referenceResult{scanFinished, r.scan.ReferenceEnds[index], r.scan.RebuildHash}
	}
	r.config.Logger.Info("finished a scan of all records", "replica_count", len(r.scan.Replicas))
	r.scan = nil
	return nil
}
