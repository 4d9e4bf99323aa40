package usage

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// entry is a report, and when its shard was counted. Its EndKey is never empty.
type entry struct {
	*ShardReport
	countTime time.Time
}

func compareStartKeys(left, right entry) int { return bytes.Compare(left.StartKey, right.StartKey) }

// ledger is disjoint entries in the order of their keys, so no row counts twice.
type ledger []entry

// selectNewest returns a ledger of reports. Of two that overlap, it keeps the newer.
func selectNewest(reports []entry) (selected ledger) {
	slices.SortFunc(reports, compareStartKeys)
	for _, report := range reports {
		if len(selected) == 0 || bytes.Compare(selected[len(selected)-1].EndKey, report.StartKey) <= 0 {
			selected = append(selected, report)
		} else if last := &selected[len(selected)-1]; cmp.Or(cmp.Compare(report.Generation, last.Generation), cmp.Compare(report.Term, last.Term)) > 0 {
			*last = report
		}
	}
	return selected
}

// covers reports whether l has no gap in span.
func (l ledger) covers(span keys.Span) bool {
	for _, covering := range l {
		if bytes.Compare(covering.StartKey, span.Start) > 0 {
			break
		}
		span = span.Intersect(keys.Span{Start: covering.EndKey})
	}
	return span.IsEmpty()
}

// merge replaces entries of l by those of recent, wherever these cover them entirely. So the counts from before a split
// stay until both halves have been counted.
func (l ledger) merge(recent ledger) (merged ledger) {
	for len(l) > 0 || len(recent) > 0 {
		oldCount, recentCount := countOverlapping(l, recent)
		if oldCount == 0 || recent[:recentCount].covers(keys.Span{Start: l[0].StartKey, End: l[oldCount-1].EndKey}) ||
			recentCount > 0 && failpoint.IsEnabled("replace-uncovered-counts") {
			merged = append(merged, recent[:recentCount]...)
		} else {
			merged = append(merged, l[:oldCount]...)
		}
		l, recent = l[oldCount:], recent[recentCount:]
	}
	return merged
}

// countOverlapping returns how many leading entries of each ledger are connected by overlaps to the first of all.
func countOverlapping(left, right ledger) (leftCount, rightCount int) {
	var endKey []byte
	for leftCount < len(left) || rightCount < len(right) {
		next, count := right[rightCount:], &rightCount
		if len(next) == 0 || leftCount < len(left) && compareStartKeys(left[leftCount], next[0]) <= 0 {
			next, count = left[leftCount:], &leftCount
		}
		if endKey != nil && bytes.Compare(next[0].StartKey, endKey) >= 0 {
			break
		}
		if *count++; bytes.Compare(next[0].EndKey, endKey) > 0 {
			endKey = next[0].EndKey
		}
	}
	return leftCount, rightCount
}

// sumBucket adds up the entries of one bucket.
func (l ledger) sumBucket(id uint64, now time.Time) *Bucket {
	span := keys.GetBucketContentSpan(id)
	l = l[sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].EndKey, span.Start) > 0 }):]
	l = l[:sort.Search(len(l), func(index int) bool { return !span.IsBeforeEnd(l[index].StartKey) })]
	bucket := &Bucket{Counts: &Counts{}, IsPartial: !l.covers(span)}
	for _, part := range l {
		if counts := part.Buckets[id]; counts != nil {
			bucket.Counts.add(counts)
		}
		bucket.AgeMilliseconds = max(bucket.AgeMilliseconds, now.Sub(part.countTime).Milliseconds())
	}
	return bucket
}

// sumTotal adds up buckets. It is partial unless each has been counted with the uses of master keys.
func (l ledger) sumTotal(buckets []bucketQuota, now time.Time) *Bucket {
	total := &Bucket{Counts: &Counts{}}
	total.IsPartial = slices.ContainsFunc(l, func(part entry) bool { return !part.HasMasterKeyCounts })
	for _, bucket := range buckets {
		sum := l.sumBucket(bucket.id, now)
		total.Counts.add(sum.Counts)
		total.IsPartial, total.AgeMilliseconds = total.IsPartial || sum.IsPartial, max(total.AgeMilliseconds, sum.AgeMilliseconds)
	}
	return total
}
