package workload

import "github.com/tyto-store/tyto/internal/xp"
import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/sigv4"
)

const (
	retryDelay = 100 * time.Millisecond
	// retryTimeouts is how many request timeouts a setup or read-back request is retried for.
	retryTimeouts = 6
	// maxBatchWorkers bounds the concurrency of the setup and the read-back.
	maxBatchWorkers = 512
	// maxExamples bounds the wrong answers that a report describes.
	maxExamples = 20
)

// Runner executes the phases of one run: Prepare, then RunStep and ReadBack in any order, then
// Finish. Phases must not overlap. With several clients, all must call the same phases.
type Runner struct {
	config     Config
	definition *definition
	mix        mix
	start      time.Time
	bucketPath string
	pool       contentPool
	data       *dataSet
	endpoints  []*endpoint
	// group is nil unless the run has several clients.
	group *clientGroup

	workers, writers []*worker
	probes           []*probe
	shards           []*statisticsShard
	steps            []*StepReport

	mutex sync.Mutex
	// checks is guarded by mutex.
	checks Checks
}

// Run executes a whole benchmark. If ctx ends during the steps, it returns the results so far
// together with the error. The caller must call Report.Err to learn of wrong answers.
func Run(ctx context.Context, config Config, steps []Step, readBack bool) (*Report, error) {
	runner, err := NewRunner(ctx, config)
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	if err := runner.Prepare(ctx); err != nil {
		return nil, err
	}
	sequence := sequencer{config: &runner.config, runStep: func(step Step) (*StepReport, error) {
		report, err := runner.RunStep(ctx, step)
		return report, cmp.Or(err, ctx.Err())
	}}
	for index := 0; index < len(steps) && err == nil; index++ {
		err = sequence.executeStep(steps[index])
	}
	if readBack && err == nil {
		err = runner.ReadBack(ctx)
	}
	report, finishErr := runner.Finish(ctx)
	return report, cmp.Or(err, finishErr)
}

// NewRunner validates config and, with several clients, waits for the others. It sends no S3 request.
func NewRunner(ctx context.Context, config Config) (*Runner, error) {
	definition, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	r := &Runner{config: config, definition: definition, start: time.Now()}
	if r.mix, err = parseMix(config.Mix, definition); err != nil {
		return nil, err
	}
	sizes, err := parseSizes(config.Sizes)
	if err != nil {
		return nil, err
	}
	for index, text := range config.Endpoints {
		endpoint, err := parseEndpoint(index, text)
		if err != nil {
			return nil, err
		}
		r.endpoints = append(r.endpoints, endpoint)
	}
	runID := strings.ToLower(rand.Text()[:10])
	if len(config.Clients) > 1 {
		if r.group, runID, err = joinClientGroup(ctx, r, runID); err != nil {
			return nil, err
		}
	}
	r.config.Bucket = cmp.Or(config.Bucket, "bench-"+runID)
	r.bucketPath, r.pool = string(sigv4.AppendEscaped([]byte("/"), r.config.Bucket)), newContentPool(runID)
	objectCount := config.getClientShare(config.Objects)
	if definition.objects > 0 {
		objectCount = max(1, objectCount)
	}
	r.data = newDataSet(newKeySpaces(runID, config.ClientIndex, false, definition), sizes, definition, objectCount)
	if err := r.createWorkers(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Runner) createWorkers() error {
	config := &r.config
	identities, err := r.createCredentials()
	if err != nil {
		return err
	}
	// One read takes a typical response whole, and 50,000 connections to a 4 KiB object stay small.
	bufferSize := int(min(r.data.sizes(0.99), 256*kibibyte)) + 2*kibibyte
	if r.mix.list > 0 {
		bufferSize = max(bufferSize, 32*kibibyte)
	}
	connectionCount, workerCount := config.getClientShare(config.Connections), 0
	create := func(count int) []*worker {
		workers := make([]*worker, count)
		for index := range workers {
			workers[index] = &worker{run: r, index: workerCount, connection: connection{
				endpoint:    r.endpoints[(config.ClientIndex*connectionCount+workerCount)%len(r.endpoints)],
				credentials: identities[workerCount%len(identities)], timeout: config.Timeout, ordinal: workerCount / len(r.endpoints), bufferSize: bufferSize,
			}}
			workerCount++
		}
		return workers
	}
	r.workers = create(connectionCount)
	if r.definition.isHotKey && config.ClientIndex == 0 {
		r.writers = create(config.Writers)
	}
	for range config.getClientShare(config.Probes) {
		r.probes = append(r.probes, &probe{key: r.data.spaces[probeSpace].allocateKey(), workers: create(min(len(r.endpoints), maxProbeWorkers))})
	}
	for range runtime.GOMAXPROCS(0) {
		r.shards = append(r.shards, &statisticsShard{tally: newTally(len(r.endpoints))})
	}
	const reservedDescriptors = 64
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err == nil && uint64(workerCount+reservedDescriptors) > limit.Cur {
		return fmt.Errorf("%d connections exceed the open file limit of %d: raise it, or share the run between several clients", workerCount, limit.Cur)
	}
	return nil
}

// Close closes every connection.
func (r *Runner) Close() {
	workers := slices.Concat(r.workers, r.writers)
	for _, probe := range r.probes {
		workers = append(workers, probe.workers...)
	}
	for _, w := range workers {
		w.close()
	}
	if r.group != nil {
		r.group.close()
	}
}

func (r *Runner) getTime() instant { return time.Since(r.start) }

func (r *Runner) printProgress(format string, arguments ...any) {
	if r.config.Progress != nil {
		fmt.Fprintf(r.config.Progress, format+"\n", arguments...)
	}
}

func (r *Runner) addWrongAnswer(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checks.WrongAnswers++
	if len(r.checks.Examples) < maxExamples {
		r.checks.Examples = append(r.checks.Examples, err.Error())
	}
}

// GetWrongAnswers returns the number of wrong answers so far, and descriptions of the first ones.
// It may be called at any time.
func (r *Runner) GetWrongAnswers() (int64, []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checks.WrongAnswers, slices.Clone(r.checks.Examples)
}

// runBatch calls operation for each index below count, concurrently, and retries each failure through
// other endpoints. It fails if one index fails for the whole retry period.
func (r *Runner) runBatch(ctx context.Context, name string, count int, operation func(w *worker, index int) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for _, w := range r.workers[:min(len(r.workers), count, maxBatchWorkers)] {
		group.Go(func() error {
			home := w.endpoint
			defer w.moveTo(home)
			for index := int(next.Add(1) - 1); index < count && ctx.Err() == nil; index = int(next.Add(1) - 1) {
				for deadline := r.getTime() + retryTimeouts*r.config.Timeout; !operation(w, index); {
					if r.getTime() > deadline || isAuthenticationFailure(w.current.status) {
						return fmt.Errorf("%s: item %d of %d failed through %s: %s", name, index, count, w.endpoint.host, w.current.failure)
					}
					w.moveTo(r.endpoints[(w.endpoint.index+1)%len(r.endpoints)])
					if !sleep(ctx, retryDelay) {
						break
					}
				}
			}
			return ctx.Err()
		})
	}
	done := make(chan error)
	go func() { done <- group.Wait() }()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return err
		case <-ticker.C:
			r.printProgress("%s: %d of %d", name, min(count, int(next.Load())), count)
		}
	}
}

func isAuthenticationFailure(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

func (w *worker) moveTo(destination *endpoint) {
	if w.endpoint != destination {
		w.close()
		w.endpoint = destination
	}
}

// sleep reports whether the whole duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Prepare creates the bucket and writes the initial objects.
func (r *Runner) Prepare(ctx context.Context) error {
	xp.Select(false)
	data, isFirstClient := r.data, r.config.ClientIndex == 0
	if isFirstClient {
		if err := r.runBatch(ctx, "create bucket", 1, func(w *worker, _ int) bool {
			return w.createBucket() && (!r.config.Encrypts || w.enableEncryption())
		}); err != nil {
			return err
		}
	}
	if err := r.group.waitForAll(ctx); err != nil {
		return err
	}
	manifests := data.spaces[manifestSpace]
	if isFirstClient || !r.definition.isHotKey {
		manifests.count.Store(int64(r.definition.manifests))
	}
	err := r.runBatch(ctx, "write objects", len(data.slots)+manifests.getCount(), func(w *worker, index int) bool {
		if index < len(data.slots) {
			return w.putFile(data.getSlotKey(index), condition{})
		}
		return w.putManifest(key{manifests, index - len(data.slots)}, condition{})
	})
	if err == nil && r.definition.hasDeletedRuns {
		err = r.runBatch(ctx, "delete runs of keys", len(data.slots), func(w *worker, index int) bool {
			k := data.getSlotKey(index)
			return !data.isInDeletedRun(k) || w.deleteObject(k)
		})
	}
	if err != nil {
		return err
	}
	return r.group.startCrossChecks()
}

// ReadBack reads every key whole and lists every directory. A lost write counts as a wrong answer,
// and an object that stays unreadable is an error.
func (r *Runner) ReadBack(ctx context.Context) error {
	for _, space := range r.data.spaces {
		count := space.getCount()
		err := r.runBatch(ctx, "read back", count+space.getDirectoryCount(), func(w *worker, index int) bool {
			if index < count {
				return w.readObject(key{space, index}, readOptions{})
			}
			return w.listDirectory(space, index-count)
		})
		if err != nil {
			return err
		}
		r.mutex.Lock()
		r.checks.KeysReadBack += int64(count)
		r.mutex.Unlock()
	}
	return nil
}

// Finish returns the report of all clients. If they cannot be reached, it returns this client's
// report together with the error.
func (r *Runner) Finish(ctx context.Context) (*Report, error) {
	err := errors.Join(r.group.stopCrossChecks(), r.group.waitForAll(ctx))
	r.mutex.Lock()
	own := r.checks
	r.mutex.Unlock()
	clients, gatherErr := gather(ctx, r.group, own)
	return buildReport(&r.config, r.steps, clients), cmp.Or(err, gatherErr)
}
