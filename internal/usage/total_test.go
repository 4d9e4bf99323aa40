package usage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestTotalIsPartialUntilEveryShardHasCountedMasterKeys(t *testing.T) {
	span, splitKey, now := keys.GetObjectSpan(), keys.EncodeObject(1, "m"), time.Now()
	counts := map[uint64]*Counts{1: {VersionsByMasterKey: map[uint64]int64{7: 1}}, 2: {UploadsByMasterKey: map[uint64]int64{8: 1}}}
	left := entry{&ShardReport{StartKey: span.Start, EndKey: splitKey, Buckets: counts, HasMasterKeyCounts: true}, now}
	right := entry{&ShardReport{StartKey: splitKey, EndKey: span.End, Buckets: counts}, now.Add(-time.Minute)}
	buckets := []bucketQuota{{id: 1}}
	require.True(t, ledger{left}.sumTotal(buckets, now).IsPartial, "a shard has no report")
	require.True(t, ledger{left, right}.sumTotal(buckets, now).IsPartial, "a report is of release 0.4")

	right.HasMasterKeyCounts = true
	expected := &Bucket{Counts: &Counts{VersionsByMasterKey: map[uint64]int64{7: 2}}, AgeMilliseconds: time.Minute.Milliseconds()}
	require.Equal(t, expected, ledger{left, right}.sumTotal(buckets, now), "bucket 2 is deleted")
}
