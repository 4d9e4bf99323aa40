package object

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestRangesOfALongLayoutShareOneReadOfIt(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const partSize, partCount = 1 << 20, 130
		putVersion := func(data []byte) layoutKey {
			f.put("part", data)
			return layoutKey{writeID: string(f.putRepeatedPart("key", "part", partCount).WriteId)}
		}
		requireRange := func(data []byte, offset int64) {
			f.Helper()
			f.requireBytes(GetInput{Key: "key", Range: Range{Kind: RangeBounded, First: offset, Last: offset + 9999}}, bytes.Repeat(data, 2)[offset%partSize:][:10_000])
		}
		getCached := func(key layoutKey) cachedLayout {
			layout, found := f.reader.layouts.GetIfPresent(key)
			require.True(f, found)
			return layout
		}
		data := generateBytes(partSize)
		key := putVersion(data)
		requireRange(data, 5)
		first := getCached(key)
		for _, offset := range []int64{partSize - 1, cachedLayoutWindow - 10_000, cachedLayoutWindow - 1, cachedLayoutWindow, partCount*partSize - 10_000} {
			requireRange(data, offset)
		}
		require.Same(f, first.parts[0], getCached(key).parts[0])

		// The cached location is outdated, as after a move whose source has been deleted.
		first.parts[0].Segments[0].ExtentId = uint64(extent.NewID(1))
		requireRange(data, 500_000)
		time.Sleep(cachedLayoutLifetime)
		requireRange(data, 5)
		require.NotSame(f, first.parts[0], getCached(key).parts[0])

		newer := bytes.Repeat([]byte("new!"), partSize/4)
		putVersion(newer)
		requireRange(newer, 5)
	})
}
