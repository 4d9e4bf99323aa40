package keys

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawKey(t *rapid.T, label string) string {
	return string(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 3, '/', 0xff}), 0, 5).Draw(t, label))
}

func TestObjectKeysPreserveOrderAndPrefixes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bucketID, left, right := rapid.Uint64().Draw(t, "bucket"), drawKey(t, "left"), drawKey(t, "right")
		encodedLeft, encodedRight := EncodeObject(bucketID, left), EncodeObject(bucketID, right)
		require.Equal(t, strings.Compare(left, right), bytes.Compare(encodedLeft, encodedRight))
		require.Equal(t, strings.HasPrefix(left, right), GetPrefixSpan(encodedRight).Contains(encodedLeft))
		require.Equal(t, left, string(DecodeObject(encodedLeft)))
		actualID, isObjectKey := GetBucketID(encodedLeft)
		require.True(t, isObjectKey)
		require.Equal(t, bucketID, actualID)
	})
}

func TestNoSplitKeySeparatesTheRowsOfAnObject(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		objectKey, uploadID := EncodeObject(0, drawKey(t, "key")), []byte(drawKey(t, "upload"))
		left := Span{End: EncodeObject(0, drawKey(t, "split"))}
		for _, row := range [][]byte{EncodeUpload(objectKey, uploadID), EncodePart(objectKey, uploadID, 7), EncodeLayout(objectKey, 7)} {
			require.Equal(t, left.Contains(objectKey), left.Contains(row))
			require.True(t, GetRowSpan(objectKey).Contains(row))
			require.Equal(t, objectKey, TrimSuffix(row))
		}
	})
}

func TestConsecutiveExtentIDsSpreadOverShards(t *testing.T) {
	firstShard, count := Span{End: GetInitialSplits()[1]}, 0
	for id := range uint64(1000) {
		require.True(t, GetExtentSpan().Contains(EncodeExtent(id)))
		if firstShard.Contains(EncodeExtent(id)) {
			count++
		}
	}
	require.InDelta(t, 500, count, 50)
}

func TestIntersectionContainsTheCommonKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawSpan := func() Span { return Span{[]byte(drawKey(t, "start")), []byte(drawKey(t, "end"))} }
		left, right, key := drawSpan(), drawSpan(), []byte(drawKey(t, "key"))
		require.Equal(t, left.Contains(key) && right.Contains(key), left.Intersect(right).Contains(key))
	})
}
