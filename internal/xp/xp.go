// Package xp has the switches of an experiment. The generator sets them for each step, in a file that all nodes map.
package xp

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
)

// A switch is a letter.
var mask = func() *atomic.Uint64 {
	file, err := os.OpenFile(os.Getenv("XP_FILE"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || file.Truncate(4096) != nil {
		return new(atomic.Uint64)
	}
	data, _ := syscall.Mmap(int(file.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return (*atomic.Uint64)(unsafe.Pointer(&data[0]))
}()

func On(letter byte) bool { return mask.Load()>>(letter-'a')&1 != 0 }

var stepIndex int

// Select applies the next element of XP_STEPS.
func Select(isStep bool) {
	steps := strings.Split(os.Getenv("XP_STEPS"), ",")
	var value uint64
	for _, letter := range strings.Trim(steps[stepIndex%len(steps)], "-") {
		value |= 1 << (letter - 'a')
	}
	if mask.Store(value); isStep {
		stepIndex++
	}
}

var Events = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "xp_total"}, []string{"s"})

type Stage struct{ all, slow, micros prometheus.Counter }

func newStage(name string) *Stage {
	return &Stage{Events.WithLabelValues(name), Events.WithLabelValues(name + "_slow"), Events.WithLabelValues(name + "_us")}
}

var Lookup, Fetch, Disk, Round = newStage("lookup"), newStage("fetch"), newStage("disk"), newStage("round")

func (s *Stage) Observe(start time.Time) {
	elapsed := time.Since(start)
	s.all.Inc()
	s.micros.Add(float64(elapsed.Microseconds()))
	if elapsed > 6*time.Millisecond {
		s.slow.Inc()
	}
}

func GetNumber(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
