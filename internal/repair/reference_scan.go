package repair

import (
	"context"
	"maps"
	"sync"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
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
}

// referenceScan is the progress of one pass over all records. Its slices, except resumeKey, are parallel.
type referenceScan struct {
	replicas      []extent.Replica
	ids           []extent.ID
	referenceEnds []uint64
	resumeKey     []byte
}

// referenceScanner finds the references into extents whose frames do not identify their owners, by fencing every
// shard and reading all records (I12). One pass serves all replicas that were queued at its start.
type referenceScanner struct {
	config Config
	// scanSlot guards scan, which is nil between two passes.
	scanSlot chan struct{}
	scan     *referenceScan
	// mutex guards results.
	mutex   sync.Mutex
	results map[extent.Replica]referenceResult
}

func newReferenceScanner(config Config) *referenceScanner {
	return &referenceScanner{config: config, scanSlot: make(chan struct{}, 1), results: make(map[extent.Replica]referenceResult)}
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
// references is permanent, so that result stays for concurrent checks.
func (r *referenceScanner) takeResult(replica extent.Replica) (referenceEnd uint64, state referenceScanState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.results[replica]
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
			r.config.Logger.Warn("the scan of all records is interrupted", "replica_count", len(r.scan.replicas), "error", err)
			return
		}
		// With one request at a time, this limits a scan to half of one core in the cluster, and slows it at a busy leader.
		if !clock.Sleep(ctx, r.config.Clock.Now().Sub(startTime)) {
			return
		}
	}
}

// startScan returns false if no replica is queued.
func (r *referenceScanner) startScan() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	scan := &referenceScan{}
	for replica, result := range r.results {
		if result.state == scanQueued && len(scan.replicas) < maxScannedReplicas {
			scan.replicas, scan.ids = append(scan.replicas, replica), append(scan.ids, replica.Extent)
		}
	}
	if len(scan.replicas) > 0 {
		scan.referenceEnds, r.scan = make([]uint64, len(scan.replicas)), scan
	}
	return r.scan != nil
}

// scanPage publishes the results after the last page.
func (r *referenceScanner) scanPage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	referenceEnds, resumeKey, err := r.config.Table.FenceAndFindReferences(ctx, r.scan.ids, r.scan.resumeKey)
	if err != nil && !failpoint.IsEnabled("accept-partial-reference-scan") {
		return err
	}
	for index, end := range referenceEnds {
		r.scan.referenceEnds[index] = max(r.scan.referenceEnds[index], end)
	}
	if r.scan.resumeKey = resumeKey; len(resumeKey) > 0 {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, replica := range r.scan.replicas {
		r.results[replica] = referenceResult{scanFinished, r.scan.referenceEnds[index]}
	}
	r.config.Logger.Info("finished a scan of all records", "replica_count", len(r.scan.replicas))
	r.scan = nil
	return nil
}
