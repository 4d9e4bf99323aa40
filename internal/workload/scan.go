package workload

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
)

const (
	// scanPartSize is the part size of Trino's writer.
	scanPartSize = 16 * mebibyte
	// recentRangeCount is how many of an engine's ranges can be repeated: about those of nine queries.
	recentRangeCount = 1024
)

// engineProfile describes the ranged GETs of one query engine, as recorded in nine TPC-H queries on Parquet files.
type engineProfile struct {
	// requestCount is the recorded number of GETs, and the engine's weight.
	requestCount int
	// lengths is the quantile function of the range lengths. It is log-linear between its points.
	lengths []quantilePoint
	// repeatShare of the GETs repeat an earlier range, and suffixShare of the others end the file.
	repeatShare, suffixShare float64
	sendsIfMatch             bool
}

type quantilePoint struct{ quantile, length float64 }

// engineProfiles has DuckDB, Trino and ClickHouse. The points are the recorded p10, p50, p90 and maximum, and the shares
// up to 64 KiB and 1 MiB. The minimum and any other point are fitted to the recorded mean.
var engineProfiles = [...]engineProfile{
	{requestCount: 1689, repeatShare: 0.43, lengths: []quantilePoint{
		{0, 16e3}, {0.1, 47e3}, {0.16, 64 * kibibyte}, {0.5, 195e3}, {0.9, 832e3}, {0.99, mebibyte}, {1, 4.1e6},
	}},
	{requestCount: 481, repeatShare: 0.62, suffixShare: 0.21, lengths: []quantilePoint{
		{0, 256}, {0.1, 1.9e3}, {0.5, 49e3}, {0.6, 64 * kibibyte}, {0.77, mebibyte}, {0.9, 3.1e6}, {1, 8.4e6},
	}},
	{requestCount: 191, repeatShare: 0.33, sendsIfMatch: true, lengths: []quantilePoint{
		{0, 16e3}, {0.07, 64 * kibibyte}, {0.1, 492e3}, {0.13, mebibyte}, {0.5, 15.6e6}, {0.9, 18e6}, {1, 32e6},
	}},
}

func (p *engineProfile) computeLength(quantile float64) int64 {
	index := 1
	for quantile > p.lengths[index].quantile {
		index++
	}
	lower, upper := p.lengths[index-1], p.lengths[index]
	return int64(lower.length * math.Pow(upper.length/lower.length, (quantile-lower.quantile)/(upper.quantile-lower.quantile)))
}

// fileRange is one GET of the scan workload.
type fileRange struct {
	file    key
	options readOptions
}

// rangeHistory holds recent ranges of each engine. All connections share it, so a repeat usually reaches another endpoint.
type rangeHistory [len(engineProfiles)]struct {
	count  atomic.Uint64
	ranges [recentRangeCount]atomic.Pointer[fileRange]
}

func drawEngineIndex() (index int) {
	total := 0
	for _, profile := range engineProfiles {
		total += profile.requestCount
	}
	for draw := rand.IntN(total); draw >= engineProfiles[index].requestCount; index++ {
		draw -= engineProfiles[index].requestCount
	}
	return index
}

// drawRange returns a range of up to length bytes at a random offset of a random file.
func (d *dataSet) drawRange(length int64, isSuffix bool) fileRange {
	file := d.drawUniformFile()
	size := d.sizes.getSize(file.index)
	// A range of the whole file would always be a repeat.
	options := readOptions{length: min(length, size-size/16), isSuffix: isSuffix}
	if options.offset = size - options.length; !isSuffix {
		options.offset = rand.Int64N(options.offset + 1)
	}
	return fileRange{file, options}
}

// drawEngineRange returns the next range of one of engineProfiles.
func (d *dataSet) drawEngineRange(engineIndex int) fileRange {
	profile, history := &engineProfiles[engineIndex], &d.recentRanges[engineIndex]
	if count := history.count.Load(); count > 0 && rand.Float64() < profile.repeatShare {
		if repeated := history.ranges[rand.Uint64N(min(count, recentRangeCount))].Load(); repeated != nil {
			return *repeated
		}
	}
	// The suffix ranges are footers, which are among the shorter half.
	quantile := rand.Float64()
	drawn := d.drawRange(profile.computeLength(quantile), quantile < 0.5 && rand.Float64() < 2*profile.suffixShare)
	history.ranges[(history.count.Add(1)-1)%recentRangeCount].Store(&drawn)
	return drawn
}

// getScannedRange reads the footer of a file that was just written, or else an engine's range.
func (w *worker) getScannedRange() {
	data := w.run.data
	select {
	case k := <-w.endpoint.followUps:
		size := data.sizes.getSize(k.index)
		length := min(size, footerSize)
		options := readOptions{offset: size - length, length: length, isSuffix: true}
		if k.space.isRemote {
			options = readOptions{length: length} // The write ID of another client's object is taken from its first bytes.
		}
		w.readObject(k, options)
	default:
		engineIndex := drawEngineIndex()
		drawn := data.drawEngineRange(engineIndex)
		if engineProfiles[engineIndex].sendsIfMatch {
			drawn.options.ifMatch, _ = drawn.file.getChecker().getLatestETag()
		}
		w.readObject(drawn.file, drawn.options)
	}
}

// getPointRange reads as a vector search does: Lance's median range is 256 B.
func (w *worker) getPointRange() {
	drawn := w.run.data.drawRange(256, false)
	w.readObject(drawn.file, drawn.options)
}

func (w *worker) putScannedFile() {
	if k := w.run.data.spaces[dataSpace].allocateKey(); w.putFile(k, condition{}) {
		w.requestFollowUp(k)
	}
}
