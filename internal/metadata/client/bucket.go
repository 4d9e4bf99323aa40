package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	maxCachedBuckets = 4096
	// A request that finds its bucket being closed polls this often. If it reads the same row this many
	// times, it cancels the attempt, whose gateway may have died.
	closurePollInterval = 20 * time.Millisecond
	closurePollCount    = 25
	// A reopened bucket gets at least the epoch times this as its generation, which passes the floor of
	// any shard in one step, or a few.
	generationsPerEpoch = 1 << 16
)

// bucketCache needs no coherence: a shard refuses an entry that is out of date (I13).
type bucketCache struct {
	// mutex serializes replacements of byName, an immutable map.
	mutex  sync.Mutex
	byName atomic.Pointer[map[string]cachedBucket]
	// minRebuildCount is the lowest cachedBucket.rebuildCount that the cache and the writes accept.
	minRebuildCount atomic.Int64
}

type cachedBucket struct {
	bucket *metadata.Bucket
	// rebuildCount is rebuildRegistry.getCount from before the root shard confirmed bucket.
	rebuildCount int
}

func (c *bucketCache) findEntry(name string) cachedBucket {
	if byName := c.byName.Load(); byName != nil {
		return (*byName)[name]
	}
	return cachedBucket{}
}

func (c *bucketCache) find(name string) *metadata.Bucket { return c.findEntry(name).bucket }

// getRebuildCount returns 0 unless the cache has the ID and the configuration of bucket.
func (c *bucketCache) getRebuildCount(bucket *metadata.Bucket) int {
	if entry := c.findEntry(bucket.Name); hasSameConfiguration(entry.bucket, bucket) {
		return entry.rebuildCount
	}
	return 0
}

// set removes the entry if bucket is nil.
func (c *bucketCache) set(name string, bucket *metadata.Bucket, rebuildCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if rebuildCount < int(c.minRebuildCount.Load()) {
		bucket = nil
	}
	if entry := c.findEntry(name); entry.bucket.EqualVT(bucket) && entry.rebuildCount >= rebuildCount {
		return
	}
	byName := make(map[string]cachedBucket)
	if previous := c.byName.Load(); previous != nil {
		maps.Copy(byName, *previous)
	}
	delete(byName, name)
	for other := range byName {
		if len(byName) < maxCachedBuckets {
			break
		}
		delete(byName, other)
	}
	if bucket != nil {
		byName[bucket.Name] = cachedBucket{bucket, rebuildCount}
	}
	c.byName.Store(&byName)
}

// ForgetBuckets empties the cache of buckets.
func (c *Client) ForgetBuckets() {
	c.buckets.mutex.Lock()
	defer c.buckets.mutex.Unlock()
	c.buckets.byName.Store(nil)
}

// InvalidateBuckets is ForgetBuckets for a new cluster incarnation, whose root shard may lack any bucket. It also
// covers the buckets that requests in progress have read or are reading.
func (c *Client) InvalidateBuckets() {
	c.buckets.minRebuildCount.Store(c.rebuilds.count.Add(1))
	c.ForgetBuckets()
}

// ForgetRoutes discards what the client has learned about shards and their leaders.
func (c *Client) ForgetRoutes() { c.router.Reset() }

func isBeingClosed(bucket *metadata.Bucket) bool { return bucket.Generation%2 == 1 }

// CreateBucket returns ErrBucketExists if the name is taken. Like every *Bucket that the client
// returns, the result must not be modified.
func (c *Client) CreateBucket(ctx context.Context, name string) (*metadata.Bucket, error) {
	return c.CreateConfiguredBucket(ctx, name, nil)
}

// CreateConfiguredBucket is CreateBucket with a configuration, which has the requirements of UpdateBucketConfiguration unless it is empty.
func (c *Client) CreateConfiguredBucket(ctx context.Context, name string, configuration []byte) (*metadata.Bucket, error) {
	if len(configuration) > 0 {
		if err := cmp.Or(c.checkConfigurationSupport(name), checkConfigurationSize(configuration)); err != nil {
			return nil, err
		}
	}
	return c.createBucket(ctx, name, rand.Uint64(), configuration)
}

func (c *Client) createBucket(ctx context.Context, name string, id uint64, configuration []byte) (*metadata.Bucket, error) {
	for {
		row, err := c.Read(ctx, &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Table: uint32(metadata.MainTable), Key: keys.EncodeBucket(name)})
		if err != nil {
			return nil, err
		}
		if len(row.Value) > 0 {
			return nil, metadata.ErrBucketExists
		}
		// Every version from the floor's second would have a shared date, and never get a 304 for its own.
		if delay := time.UnixMilli(row.TimeFloor).Truncate(time.Second).Add(time.Second).Sub(c.clock.Wall()); delay > 0 && delay <= time.Second {
			clock.Sleep(ctx, delay)
		}
		bucket := &metadata.Bucket{Name: strings.Clone(name), Id: id, CreatedTime: c.clock.Wall().UnixMilli(), TimeFloor: row.TimeFloor, Configuration: configuration}
		command := table.NewSwap(keys.EncodeBucket(name), 0, bucket)
		command.TimeFloor = bucket.TimeFloor
		rebuildCount := c.rebuilds.getCount()
		if err := c.Commit(ctx, command); errors.Is(err, metadata.ErrConflict) {
			continue
		} else if err != nil {
			return nil, err
		}
		c.buckets.set(name, bucket, rebuildCount)
		return bucket, nil
	}
}

// ListBuckets returns all buckets in the order of their names.
func (c *Client) ListBuckets(ctx context.Context) (buckets []*metadata.Bucket, err error) {
	err = table.ScanRows(ctx, c, keys.GetPrefixSpan(keys.EncodeBucket("")), func(payload []byte, _ uint64) error {
		bucket := &metadata.Bucket{}
		buckets = append(buckets, bucket)
		return bucket.UnmarshalVT(payload)
	})
	return buckets, err
}

// ResolveBucket returns the cached bucket if there is one. That bucket may have been deleted, in
// which case the shards refuse it.
func (c *Client) ResolveBucket(ctx context.Context, name string) (*metadata.Bucket, error) {
	if bucket := c.buckets.find(name); bucket != nil {
		return bucket, nil
	}
	return c.refreshBucket(ctx, name)
}

// GetBucket returns the current bucket. For a cached one it does not need the root shard.
func (c *Client) GetBucket(ctx context.Context, name string) (current *metadata.Bucket, err error) {
	if c.buckets.find(name) == nil {
		return c.refreshBucket(ctx, name)
	}
	err = c.runInBucket(ctx, name, func(bucket *metadata.Bucket) error {
		_, err := c.Read(ctx, newRead(bucket, metadata.Query_QUERY_BUCKET_IS_OPEN, ""))
		if err = c.confirmAbsence(ctx, bucket, err); err == nil {
			current = bucket
		}
		return err
	})
	return current, err
}

func newRead(bucket *metadata.Bucket, query metadata.Query, key string) *metadata.ReadRequest {
	return &metadata.ReadRequest{Query: query, Key: keys.EncodeObject(bucket.Id, key), BucketGeneration: bucket.Generation}
}

func newCommand(bucket *metadata.Bucket, operation metadata.Operation, key string) *metadata.Command {
	command := &metadata.Command{Operation: operation, Key: keys.EncodeObject(bucket.Id, key)}
	setBucketFields(command, bucket)
	return command
}

// setBucketFields precedes each attempt of a client's write. Every field that depends on bucket.Configuration belongs
// here, so that a write that a shard has refused is repeated under the new configuration.
func setBucketFields(command *metadata.Command, bucket *metadata.Bucket) {
	command.BucketGeneration, command.TimeFloor = bucket.Generation, bucket.TimeFloor
	setVersioningFields(command, bucket)
}

func (c *Client) readBucketRow(ctx context.Context, name string) (*metadata.Bucket, uint64, error) {
	payload, version, err := table.GetRow(ctx, c, metadata.MainTable, keys.EncodeBucket(name))
	if err != nil {
		return nil, 0, err
	}
	if version == 0 {
		c.buckets.set(name, nil, 0)
		return nil, 0, metadata.ErrNoSuchBucket
	}
	bucket := &metadata.Bucket{}
	return bucket, version, bucket.UnmarshalVT(payload)
}

// advanceGeneration starts or cancels a closure of bucket, and updates it.
func (c *Client) advanceGeneration(ctx context.Context, bucket *metadata.Bucket, version uint64) (newVersion uint64, err error) {
	bucket.Generation++
	command := table.NewSwap(keys.EncodeBucket(bucket.Name), version, bucket)
	return command.NewVersion, c.Commit(ctx, command)
}

// refreshBucket reads the bucket from the root shard, once no closure of it is in progress.
func (c *Client) refreshBucket(ctx context.Context, name string) (*metadata.Bucket, error) {
	var lastVersion uint64
	for pollCount := 0; ; pollCount++ {
		rebuildCount := c.rebuilds.getCount()
		bucket, version, err := c.readBucketRow(ctx, name)
		if err != nil {
			return nil, err
		}
		if !isBeingClosed(bucket) {
			c.buckets.set(name, bucket, rebuildCount)
			return bucket, nil
		}
		if version != lastVersion {
			lastVersion, pollCount = version, 0
		}
		if pollCount < closurePollCount {
			clock.Sleep(ctx, closurePollInterval)
		} else if _, err := c.advanceGeneration(ctx, bucket, version); err != nil && !errors.Is(err, metadata.ErrConflict) {
			return nil, fmt.Errorf("%w: cancel the closure of bucket %q: %s", metadata.ErrUnavailable, name, err.Error())
		}
	}
}

// getEpochGeneration returns the first generation of the current epoch, which is even.
func (c *Client) getEpochGeneration() uint64 {
	return uint64(c.view.Snapshot().Epoch) * generationsPerEpoch
}

// reopenBucket is like refreshBucket, after a shard has refused the given bucket. If the root shard still
// has that generation, the cause is the shard's floor, or a closure that a rebuild of the root
// shard has lost. Then it raises the generation.
func (c *Client) reopenBucket(ctx context.Context, refused *metadata.Bucket) (*metadata.Bucket, error) {
	bucket, version, err := c.readBucketRow(ctx, refused.Name)
	if err != nil {
		return nil, err
	}
	if bucket.EqualVT(refused) {
		bucket.Generation = max(bucket.Generation+2, c.getEpochGeneration())
		if err := c.Commit(ctx, table.NewSwap(keys.EncodeBucket(bucket.Name), version, bucket)); err != nil && !errors.Is(err, metadata.ErrConflict) {
			return nil, fmt.Errorf("%w: reopen bucket %q: %s", metadata.ErrUnavailable, bucket.Name, err.Error())
		}
	}
	return c.refreshBucket(ctx, refused.Name)
}

// runInBucket runs operation with the cached bucket, and again with a fresh one while a shard
// refuses it.
func (c *Client) runInBucket(ctx context.Context, name string, operation func(*metadata.Bucket) error) error {
	bucket, err := c.ResolveBucket(ctx, name)
	for err == nil {
		if err = operation(bucket); !errors.Is(err, metadata.ErrBucketClosed) {
			break
		}
		bucket, err = c.reopenBucket(ctx, bucket)
	}
	return err
}

// commitInBucket commits a command whose frames name bucket.Id as their owner.
func (c *Client) commitInBucket(ctx context.Context, bucket *metadata.Bucket, command *metadata.Command, body *Body, isEncrypted bool) (storedTime int64, err error) {
	for {
		if storedTime, err := c.commitVersion(ctx, bucket, command, body); !errors.Is(err, metadata.ErrBucketClosed) {
			return storedTime, err
		}
		current, err := c.reopenBucket(ctx, bucket)
		if err != nil {
			return 0, err
		}
		if current.Id != bucket.Id {
			return 0, metadata.ErrBucketReplaced
		}
		if !isEncrypted && current.EncryptsByDefault() && !failpoint.IsEnabled("commit-plaintext-under-default") {
			return 0, metadata.ErrEncryptionRequired
		}
		bucket = current
		setBucketFields(command, bucket)
	}
}
