// Package xp alternates experiments by wall clock, in step on all nodes of a machine.
package xp

import (
	"encoding/json"
	"math"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var flags atomic.Uint32

// Has reports whether the current variant has the letter.
func Has(letter byte) bool { return flags.Load()>>(letter-'A')&1 != 0 }

const (
	Get = iota
	QueueWait
	Call
	Round
	Probe
	Other
	metricCount
)

var histograms [metricCount][128]atomic.Int32

// Observe adds a sample.
func Observe(metric int, d time.Duration) {
	histograms[metric][min(127, max(0, int(8*math.Log2(max(1, float64(d)/2e4)))))].Add(1)
}

func readTimes() (run, wait int64) {
	var usage syscall.Rusage
	syscall.Getrusage(0, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano(), 0
}

var attr struct {
	size, policy              uint32
	flags                     uint64
	nice, priority            uint32
	runtime, deadline, period uint64
}

// Run switches the variants of XP, and logs each period to XP_OUT.
func Run() {
	variants := strings.Split(os.Getenv("XP"), ",")
	out, err := os.OpenFile(os.Getenv("XP_OUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return
	}
	const period = 430
	procs, isLeader := runtime.GOMAXPROCS(0), false
	for {
		n := time.Now().UnixMilli() / period
		round, count := n/int64(len(variants)), int64(len(variants))
		v := variants[(n+int64(uint64(round)*0x9e3779b97f4a7c15>>40))%count]
		var bits uint32
		for _, c := range v {
			if c >= 'A' && c <= 'Z' {
				bits |= 1 << (c - 'A')
			}
		}
		flags.Store(bits)
		if Has('P') && isLeader {
			runtime.GOMAXPROCS(4)
		} else {
			runtime.GOMAXPROCS(procs)
		}
		if Has('K') != (attr.runtime != 0) {
			if attr.size, attr.runtime = 48, 0; Has('K') {
				attr.runtime = 100_000
			}
			syscall.AllThreadsSyscall(314, 0, uintptr(unsafe.Pointer(&attr)), 0)
		}
		time.Sleep(time.Until(time.UnixMilli(n*period + 80)))
		for m := range histograms {
			for i := range histograms[m] {
				histograms[m][i].Store(0)
			}
		}
		run, wait := readTimes()
		time.Sleep(time.Until(time.UnixMilli((n + 1) * period)))
		var h [metricCount][128]int32
		var calls int32
		for m := range histograms {
			for i := range histograms[m] {
				if h[m][i] = histograms[m][i].Load(); m == Round {
					calls += h[m][i]
				}
			}
		}
		if !Has('N') {
			isLeader = calls > 100
		}
		run2, wait2 := readTimes()
		line, _ := json.Marshal([]any{n * period, v, isLeader, run2 - run, wait2 - wait, h})
		out.Write(append(line, '\n'))
	}
}
