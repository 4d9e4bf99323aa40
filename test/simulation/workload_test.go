package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/test/versiontest"
)

var buckets = []string{"lake-0", "lake-1", "lake-2"}

const (
	mixedClientCount  = 5
	contendedKeyCount = 4
)

// workload is the clients of a simulation and what they have seen.
type workload struct {
	cluster  *cluster
	seed     uint64
	recorder *history.Recorder
	// versions is nil until a bucket has versioning.
	versions *versiontest.Checker
	// bodies maps the ETag of every PUT that was sent to its bytes.
	bodies  sync.Map
	clients sync.WaitGroup
	// idleUntil is the time, in Unix nanoseconds, before which no client starts a step.
	idleUntil atomic.Int64
}

func (w *workload) getClientNumber(gateway *machine) int {
	return slices.Index(w.cluster.machines, gateway)
}

func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)))
}

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// startClient repeats step, with a random pause of up to maxPause, until ctx ends.
func (w *workload) startClient(ctx context.Context, parent *rand.Rand, maxPause time.Duration, step func(*rand.Rand)) {
	random := forkRandom(parent)
	w.clients.Go(func() {
		for clock.Sleep(ctx, max(0, time.Until(time.Unix(0, w.idleUntil.Load())))+drawDuration(random, maxPause/10, maxPause)) {
			step(random)
		}
	})
}

// pickGateway avoids a machine with a stopped clock. Its goroutines still run, so requests that fail would
// make it drop the leases and extents that a stopped machine keeps.
func (w *workload) pickGateway(random *rand.Rand) *machine {
	return pick(random, w.cluster.listMachines(func(candidate *machine) bool { return candidate.clockStopCount.Load() == 0 })...)
}

// startClients runs every kind of client until ctx ends.
func (w *workload) startClients(ctx context.Context, random *rand.Rand) {
	w.startVersionClients(ctx)
	for range mixedClientCount {
		w.startClient(ctx, random, 300*time.Millisecond, func(random *rand.Rand) { w.sendMixedRequest(ctx, random) })
	}

	// Every gateway polls manifests that change rarely enough to be leased. The short timeout keeps a
	// gateway that is cut off reading from its cache.
	for _, bucket := range buckets[:2] {
		manifest := bucket + "/manifest"
		for _, gateway := range w.cluster.machines {
			w.startClient(ctx, random, 200*time.Millisecond, func(*rand.Rand) {
				ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
				defer cancel()
				_ = w.get(ctx, gateway, manifest, 0)
			})
		}
		w.startClient(ctx, random, 4*time.Second, func(random *rand.Rand) {
			_ = w.put(ctx, w.pickGateway(random), random, history.Request{Key: manifest})
		})
	}

	// Data files are written once, so the final read shows the loss of any acknowledged write.
	fileCount := 0
	w.startClient(ctx, random, 400*time.Millisecond, func(random *rand.Rand) {
		fileCount++
		key := fmt.Sprintf("%s/files/%04d", buckets[fileCount%len(buckets)], fileCount)
		_ = w.put(ctx, w.pickGateway(random), random, history.Request{Key: key, IfAbsent: true})
	})
	w.startClient(ctx, random, 400*time.Millisecond, func(random *rand.Rand) {
		number := random.IntN(60)
		key := fmt.Sprintf("%s/files/%04d", buckets[number%len(buckets)], number)
		_ = w.get(ctx, w.pickGateway(random), key, pick(random, 0, 10, 66_000))
	})

	w.startClient(ctx, random, 6*time.Second, func(random *rand.Rand) { w.overwriteHotKey(ctx, random) })
	w.startClient(ctx, random, 2*time.Second, func(random *rand.Rand) { w.raceBucketDeletion(ctx, random) })
}

// sendMixedRequest sends any kind of request for one of a few contended keys.
func (w *workload) sendMixedRequest(ctx context.Context, random *rand.Rand) {
	gateway, bucket := w.pickGateway(random), pick(random, buckets...)
	key := fmt.Sprint(bucket, "/keys/", random.IntN(contendedKeyCount))
	switch random.IntN(10) {
	case 0, 1:
		_ = w.put(ctx, gateway, random, history.Request{Key: key})
	case 2, 3:
		etag, err := w.head(ctx, gateway, key)
		if err == nil && clock.Sleep(ctx, drawDuration(random, 0, 300*time.Millisecond)) {
			_ = w.put(ctx, w.pickGateway(random), random, history.Request{Key: key, IfMatch: etag, IfAbsent: etag == ""})
		}
	case 4:
		_ = w.put(ctx, gateway, random, history.Request{Key: key, IfAbsent: true})
	case 5:
		etag := ""
		if random.IntN(2) == 0 {
			etag, _ = w.head(ctx, w.pickGateway(random), key)
		}
		_ = w.delete(ctx, gateway, key, etag)
	case 6:
		_ = w.list(ctx, gateway, bucket+pick(random, "/", "/keys/"), pick(random, "", key), pick(random, 2, 1000))
	default:
		_ = w.get(ctx, gateway, key, pick(random, 0, 0, 50))
	}
}

// overwriteHotKey overwrites one key in a burst, while several readers on one gateway share validations.
func (w *workload) overwriteHotKey(ctx context.Context, random *rand.Rand) {
	key, writer, reader := buckets[0]+"/hot", w.pickGateway(random), w.pickGateway(random)
	var clients sync.WaitGroup
	for clientIndex := range 5 {
		random := forkRandom(random)
		clients.Go(func() {
			var err error
			for count := 0; err == nil && count < 15; count++ {
				if clientIndex < 2 {
					err = w.put(ctx, writer, random, history.Request{Key: key})
				} else {
					time.Sleep(drawDuration(random, 0, 8*w.cluster.settings.NetworkDelay))
					err = w.get(ctx, reader, key, 0)
				}
			}
		})
	}
	clients.Wait()
}

// raceBucketDeletion checks I13: of a PUT and a concurrent DeleteBucket, at most one succeeds.
func (w *workload) raceBucketDeletion(ctx context.Context, random *rand.Rand) {
	bucket := fmt.Sprint("temporary-", random.Uint32())
	writer, deleter, reader := w.pickGateway(random), w.pickGateway(random), w.pickGateway(random)
	if call(writer, func(objects *object.Service) error { return objects.CreateBucket(ctx, bucket) }) != nil {
		return
	}
	var putErr, deleteErr error
	var requests sync.WaitGroup
	requests.Go(func() {
		putErr = call(writer, func(objects *object.Service) error {
			_, err := objects.PutObject(ctx, object.PutInput{Bucket: bucket, Key: "key", Payload: object.Payload{Data: []byte("x"), Size: 1}})
			return err
		})
	})
	time.Sleep(drawDuration(random, 0, 16*w.cluster.settings.NetworkDelay))
	deleteErr = call(deleter, func(objects *object.Service) error { return objects.DeleteBucket(ctx, bucket) })
	requests.Wait()
	readErr := call(reader, func(objects *object.Service) error {
		_, err := objects.HeadObject(ctx, object.GetInput{Bucket: bucket, Key: "key"})
		return err
	})
	isObjectLost := putErr == nil && (deleteErr == nil || isClientError(readErr))
	isBucketBack := deleteErr == nil && (readErr == nil || errors.Is(readErr, object.ErrNoSuchKey))
	if isObjectLost || isBucketBack {
		w.cluster.t.Errorf("bucket %s: PutObject: %v; concurrent DeleteBucket: %v; later HeadObject: %v", bucket, putErr, deleteErr, readErr)
	}
}

// listWrittenKeys returns every key that a PUT was sent for.
func (w *workload) listWrittenKeys() (keys []string) {
	for _, operation := range w.recorder.Operations() {
		if operation.Request.Kind == history.Put {
			keys = append(keys, operation.Request.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
