package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEngineRangesMatchTheRecordedQueries(t *testing.T) {
	const drawCount = 50_000
	recordedBytes := [...]float64{561e6, 423e6, 2317e6}
	definition := definitions["scan"]
	data := newDataSet(newKeySpaces("run", 0, false, definition), computeParquetSize, definition, 450)
	for index, profile := range engineProfiles {
		var totalLength, suffixCount int64
		distinct := map[fileRange]bool{}
		for range drawCount {
			drawn := data.drawEngineRange(index)
			require.LessOrEqual(t, drawn.options.offset+drawn.options.length, data.sizes.getSize(drawn.file.index))
			totalLength, distinct[drawn] = totalLength+drawn.options.length, true
			if drawn.options.isSuffix {
				suffixCount++
			}
		}
		require.InEpsilon(t, recordedBytes[index]/float64(profile.requestCount), totalLength/drawCount, 0.15, "mean length of engine %d", index)
		require.InDelta(t, profile.repeatShare, 1-float64(len(distinct))/drawCount, 0.02, "repeats of engine %d", index)
		require.InDelta(t, profile.suffixShare, float64(suffixCount)/drawCount, 0.03, "suffix ranges of engine %d", index)
	}
}
