package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/dustin/go-humanize"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	smallSizes   = "small"
	fullSizes    = "full"
	parquetSizes = "parquet"

	// minObjectSize leaves room for the stamp that makes every body unique.
	minObjectSize = stampSize
	maxObjectSize = 5 << 30

	zipfExponent = 0.99
)

// sizeDistribution maps a quantile in (0, 1) to an object size.
type sizeDistribution func(quantile float64) int64

func computeSmallSize(quantile float64) int64 { return int64((4 + 12*quantile) * kibibyte) }

// computeFullSize is log-normal with a median of 32 KiB and a sigma of 1.9.
func computeFullSize(quantile float64) int64 {
	size := 32 * kibibyte * math.Exp(1.9*math.Sqrt2*math.Erfinv(2*quantile-1))
	return int64(min(max(size, 4*kibibyte), 64*mebibyte))
}

func computeParquetSize(quantile float64) int64 { return int64(12e6 + 60e6*quantile) }

func parseSizes(text string) (sizeDistribution, error) {
	switch text {
	case smallSizes:
		return computeSmallSize, nil
	case fullSizes:
		return computeFullSize, nil
	case parquetSizes:
		return computeParquetSize, nil
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size < minObjectSize || size > maxObjectSize {
		return nil, fmt.Errorf("sizes %q: expected %s, %s, %s or a size from %d B to 5 GiB", text, smallSizes, fullSizes, parquetSizes, minObjectSize)
	}
	return func(float64) int64 { return int64(size) }, nil
}

// getSize returns the size of the object with the given index. The quantiles are a low-discrepancy
// sequence and are the same in every run: with random sizes, the few hottest keys would decide a
// run's byte rate.
func (d sizeDistribution) getSize(index int) int64 {
	_, quantile := math.Modf(0.5 + float64(index)*math.Phi)
	return d(quantile)
}

// zipf draws indexes below count with Zipf-distributed popularity in constant time, by the method
// of Gray et al., "Quickly Generating Billion-Record Synthetic Databases". The standard library's
// generator needs an exponent above 1.
type zipf struct {
	count          int
	zeta, zeta2    float64
	tailProportion float64
}

func newZipf(count int) *zipf {
	z := &zipf{count: count, zeta2: 1 + math.Pow(0.5, zipfExponent)}
	for rank := 1; rank <= count; rank++ {
		z.zeta += math.Pow(float64(rank), -zipfExponent)
	}
	z.tailProportion = (1 - math.Pow(2/float64(count), 1-zipfExponent)) / (1 - z.zeta2/z.zeta)
	return z
}

// drawIndex returns an index. Popular indexes are scattered, so they share no directory or extent.
func (z *zipf) drawIndex() int {
	// A prime above every count makes the multiplication a permutation.
	const scatterPrime = 2654435761
	uniform, rank := rand.Float64(), 0
	if weight := uniform * z.zeta; weight >= z.zeta2 {
		rank = int(float64(z.count) * math.Pow(z.tailProportion*(uniform-1)+1, 1/(1-zipfExponent)))
	} else if weight >= 1 {
		rank = 1
	}
	return int(uint64(rank) * scatterPrime % uint64(z.count))
}
