package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
)

// A rebuild behind a partition gives a shard two histories, and neither has the sessions or the buckets of the other.
// So each attempt of a write names one history, and the leader of any other refuses it. The reply to a read lists its history.
// See journal/bugs/delayed-write-after-rebuild.md.

var errHistoryChanged = errors.New("an earlier attempt was sent to another rebuild of the shard")

// shardHistory is what a leader has reported of its shard. It is immutable.
type shardHistory struct {
	rebuilds journal.RebuildSet
	// hash is that of journal.Replica.GetLeaderHistory, or 0 if no leader has reported it.
	hash uint64
	// minRebuildCount is the lowest rebuildRegistry.getCount that covered all of rebuilds.
	minRebuildCount int
}

// initialHistory is that of a shard that has no term gap.
var initialHistory = &shardHistory{}

// newCommitRequest returns a request that only a leader of h accepts.
func (h *shardHistory) newCommitRequest(batch []byte) *metadata.CommitRequest {
	return &metadata.CommitRequest{Batch: batch, RebuildsHash: h.rebuilds.Hash(), HistoryHash: max(journal.InitialHistoryHash, h.hash)}
}

// rebuildRegistry numbers the rebuilds of all shards from 1, in the order in which the client learns of them.
type rebuildRegistry struct {
	mutex      sync.Mutex
	numberByID map[uint64]int
	// count is the highest number, for readers without the mutex. A new cluster incarnation also takes one.
	count atomic.Int64
}

func (r *rebuildRegistry) getCount() int { return int(r.count.Load()) }

// addRebuilds returns the highest number of rebuilds, or 0 if it is empty.
func (r *rebuildRegistry) addRebuilds(rebuilds journal.RebuildSet) (highestNumber int) {
	if len(rebuilds) == 0 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range rebuilds {
		if r.numberByID[id] == 0 {
			r.numberByID[id] = int(r.count.Add(1))
		}
		highestNumber = max(highestNumber, r.numberByID[id])
	}
	return highestNumber
}

func (r *rebuildRegistry) addHistory(reported *metadata.ShardRebuilds) *shardHistory {
	return &shardHistory{rebuilds: slices.Clone(reported.Ids), hash: reported.HistoryHash, minRebuildCount: r.addRebuilds(reported.Ids)}
}

// mayUseHistory is false unless rebuilds descends from the history of every attempt with an unknown outcome. Otherwise it may be
// superseded by one in which such an attempt applies after the acknowledgment (I2).
func (w *write) mayUseHistory(rebuilds journal.RebuildSet) bool {
	return !w.mayBeApplied || rebuilds.Includes(w.history.rebuilds)
}

// selectHistory sets w.history for an attempt on route. It returns false if confirmBucket must precede the attempt.
func (c *Client) selectHistory(w *write, route *routing.Route) bool {
	if history := getRouteState(route).history.Load(); history != nil && w.mayUseHistory(history.rebuilds) {
		w.history = history
	}
	w.minBucketRebuildCount = max(w.history.minRebuildCount, int(c.buckets.minRebuildCount.Load()))
	if w.needsBucketConfirmation() {
		w.bucketRebuildCount = max(w.bucketRebuildCount, c.buckets.getRebuildCount(w.bucket))
	}
	return !w.needsBucketConfirmation()
}

// needsBucketConfirmation is true if the client read w.bucket before it knew of w.history. The root shard may have been
// rebuilt too, and no shard refuses a bucket whose creation that has lost. Or the rebuild has lost the marker
// of a change of its configuration.
func (w *write) needsBucketConfirmation() bool {
	return w.bucket != nil && w.bucketRebuildCount < w.minBucketRebuildCount
}

// confirmBucket reads w.bucket again. If the root shard lacks it or has another configuration, the commands without a final status are refused.
func (c *Client) confirmBucket(ctx context.Context, w *write) error {
	current, err := c.refreshBucket(ctx, w.bucket.Name)
	switch {
	case err != nil && !errors.Is(err, metadata.ErrNoSuchBucket):
		return err
	case err == nil && hasSameConfiguration(current, w.bucket):
		w.bucketRebuildCount = w.minBucketRebuildCount
	case w.mayBeApplied:
		return metadata.ErrBucketReplaced
	default:
		for index, status := range w.statuses {
			if status.NeedsOtherLeader() {
				w.statuses[index] = metadata.Status_STATUS_BUCKET_CLOSED
			}
		}
	}
	return nil
}

// confirmAbsence takes the outcome of a read in bucket that reports rows as absent, as a shard also does for a bucket that
// its history never had. If the client has learned of a rebuild since it read bucket, it reads the bucket again.
// It returns readErr if the ID and the configuration are current, and otherwise ErrBucketClosed.
func (c *Client) confirmAbsence(ctx context.Context, bucket *metadata.Bucket, readErr error) error {
	if count := c.rebuilds.getCount(); count == 0 || c.buckets.getRebuildCount(bucket) >= count ||
		errors.Is(readErr, metadata.ErrUnavailable) || errors.Is(readErr, metadata.ErrBucketClosed) {
		return readErr
	}
	current, err := c.refreshBucket(ctx, bucket.Name)
	switch {
	case err != nil:
		return err
	case !hasSameConfiguration(current, bucket):
		return metadata.ErrBucketClosed
	}
	return readErr
}
