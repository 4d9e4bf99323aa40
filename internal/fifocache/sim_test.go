package fifocache

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/maypok86/otter/v2"
)

type simKey struct{ a, b, c uint64 }
type simCache struct {
	get func(simKey) bool
	set func(simKey)
}

// One gateway's view of mixed. The files are replaced by new ones every phaseLength operations.
func runTrace(c simCache, fileCount, phaseLength, total int) (missShare float64, ns float64) {
	cdf := make([]float64, fileCount)
	sum := 0.0
	for i := range cdf {
		sum += math.Pow(float64(i+1), -0.99)
		cdf[i] = sum
	}
	r := rand.New(rand.NewPCG(1, 2))
	type op struct{ k simKey; kind int }
	ops := make([]op, total)
	for i := range ops {
		switch x := r.IntN(88); {
		case x < 8:
			ops[i] = op{simKey{1, uint64(i), 0}, 0}
		case x < 22:
			ops[i] = op{simKey{1, uint64(i), 0}, 1}
		default:
			ops[i] = op{simKey{2 + uint64(i/phaseLength), uint64(sort.SearchFloat64s(cdf, r.Float64()*sum)), 0}, 2}
		}
	}
	misses, reads := 0, 0
	start := time.Now()
	for i, o := range ops {
		hit := o.kind != 0 && c.get(o.k)
		if !hit {
			c.set(o.k)
		}
		if o.kind != 0 && (hit || i%2 == 0) {
			c.get(o.k)
		}
		if o.kind == 2 && i > total/3 {
			reads++
			if !hit {
				misses++
			}
		}
	}
	return 100 * float64(misses) / float64(reads), float64(time.Since(start)) / float64(total)
}

func TestSim(t *testing.T) {
	const size = 10400
	newOtter := func(capacity int64) simCache {
		c := otter.Must(&otter.Options[simKey, []byte]{MaximumWeight: uint64(capacity), Weigher: func(simKey, []byte) uint32 { return size }, Executor: func(f func()) { f() }})
		return simCache{func(k simKey) bool { _, ok := c.GetIfPresent(k); return ok }, func(k simKey) { c.SetIfAbsent(k, nil) }}
	}
	newOwn := func(capacity int64) simCache {
		c := New[simKey](Options[[]byte]{CapacityBytes: capacity, GetSize: func([]byte) int { return size }})
		return simCache{func(k simKey) bool { _, ok := c.Get(k); return ok }, func(k simKey) { c.Set(k, nil) }}
	}
	row := func(name string, f func(int64) simCache) {
		fmt.Printf("%-28s", name)
		for _, s := range [][4]int{{192, 200000, 1e9, 1200000}, {768, 100000, 1e9, 1500000}, {768, 10000, 33000, 900000}, {192, 200000, 150000, 900000}, {192, 20000, 100000, 900000}} {
			m, ns := runTrace(f(int64(s[0])<<20), s[1], s[2], s[3])
			fmt.Printf("  %5.1f%% %4.0fns", m, ns)
		}
		fmt.Println()
	}
	row("otter", newOtter)
	for _, v := range [][6]int64{{10, 10, 0, 0, 3, 1}, {5, 5, 0, 0, 3, 1}, {10, 2, 1, 1, 3, 1}, {20, 2, 1, 2, 3, 1}, {20, 2, 1, 4, 3, 1}, {20, 2, 1, 4, 7, 1}, {10, 10, 0, 0, 7, 1}, {10, 10, 0, 0, 3, 2}} {
		MinProbationDivisor, MaxProbationDivisor, Gain, LossGain, MaxReadCount, GhostFactor = v[0], v[1], v[2], v[3], uint8(v[4]), int(v[5])
		row(fmt.Sprint(v), newOwn)
	}
}
