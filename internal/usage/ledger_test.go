package usage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const testBucketID = 7

// newReport takes "" for the ends of the object keys.
func newReport(start, end string, generation uint64, objectCount int64) *ShardReport {
	span := keys.GetObjectSpan()
	if start != "" {
		span.Start = keys.EncodeObject(testBucketID, start)
	}
	if end != "" {
		span.End = keys.EncodeObject(testBucketID, end)
	}
	return &ShardReport{StartKey: span.Start, EndKey: span.End, Generation: generation, Buckets: map[uint64]*Counts{testBucketID: {Objects: objectCount}}}
}

func TestEachRowCountsOnceThroughSplitsAndMerges(t *testing.T) {
	var summing collector
	buckets, now := []bucketQuota{{id: testBucketID, quotaObjects: 1}}, time.Now()
	_, err := summing.exchange(&ExchangeRequest{}, now)
	require.ErrorIs(t, err, metadata.ErrNotLeader)
	summing.update(buckets, now)
	for _, step := range []struct {
		name      string
		reports   []*ShardReport
		expected  int64
		isPartial bool
		age       time.Duration
	}{
		{"one shard of two", []*ShardReport{newReport("m", "", 1, 100)}, 100, true, 0},
		{"both", []*ShardReport{newReport("", "m", 1, 10), newReport("m", "", 1, 101)}, 111, false, 0},
		{"one half of a split", []*ShardReport{newReport("", "m", 1, 11), newReport("t", "", 2, 60)}, 112, false, time.Minute},
		{"both halves and a deposed leader", []*ShardReport{newReport("m", "", 1, 101), newReport("m", "t", 2, 50), newReport("t", "", 2, 60)}, 121, false, time.Minute},
		{"a merge and the absorbed shard", []*ShardReport{newReport("m", "t", 2, 50), newReport("", "t", 3, 62), newReport("t", "", 2, 60)}, 122, false, 0},
		{"a moved boundary, in part", []*ShardReport{newReport("", "x", 5, 100)}, 122, false, time.Minute},
		{"a moved boundary", []*ShardReport{newReport("", "x", 5, 100), newReport("x", "", 5, 0)}, 100, false, 0},
		{"no reports", nil, 100, false, time.Minute},
	} {
		now = now.Add(time.Minute)
		for index, report := range step.reports {
			_, err := summing.exchange(&ExchangeRequest{NodeId: uint32(index), Shards: []*ShardReport{report}}, now)
			require.NoError(t, err)
		}
		summing.update(buckets, now)
		summary, err := summing.exchange(&ExchangeRequest{NodeId: 100}, now)
		require.NoError(t, err)
		expected := &Bucket{Counts: &Counts{Objects: step.expected}, IsPartial: step.isPartial, AgeMilliseconds: step.age.Milliseconds()}
		require.Equal(t, expected, summary.Buckets[testBucketID], step.name)
	}
}

func TestPartialCountsDoNotLowerTheUsageOfAFullBucket(t *testing.T) {
	newSummary := func(objectCount int64, isPartial bool) *Summary {
		return &Summary{Buckets: map[uint64]*Bucket{testBucketID: {Counts: &Counts{Objects: objectCount}, IsPartial: isPartial}}}
	}
	full := newSummary(100, false)
	require.Equal(t, full, keepHigherCounts(newSummary(5, true), full))
	for _, received := range []*Summary{newSummary(5, false), newSummary(200, true), {}} {
		require.Equal(t, received, keepHigherCounts(received, full))
	}
}
