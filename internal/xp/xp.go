// Package xp alternates experiments by wall clock, in step on all nodes of a machine.
package xp

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var A, B, C, D, E atomic.Bool
var zero int32
var Requests, Slow, Micros atomic.Int64

func Observe(d time.Duration, isGet bool) {
	Requests.Add(1)
	if isGet {
		Micros.Add(d.Microseconds())
		if d > 10*time.Millisecond {
			Slow.Add(1)
		}
	}
}

func Run(slack func(time.Duration)) {
	if p := os.Getenv("XP_HEAP"); p != "" {
		runtime.MemProfileRate = 32 << 10
		for i := 0; ; i++ {
			for _, err := os.Stat(fmt.Sprint(p, "/go", i)); err != nil; _, err = os.Stat(fmt.Sprint(p, "/go", i)) {
				time.Sleep(200 * time.Millisecond)
			}
			runtime.GC()
			f, _ := os.Create(fmt.Sprint(p, "/h", i, ".", os.Getpid()))
			pprof.Lookup("allocs").WriteTo(f, 0)
			f.Close()
		}
	}
	variants := strings.Split(os.Getenv("XP"), ",")
	out, err := os.OpenFile(os.Getenv("XP_OUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return
	}
	const period = 230
	cycles, lastCycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}, uint64(0)
	isBatch := false
	var last syscall.Rusage
	procs, lastSlack := runtime.GOMAXPROCS(0), time.Duration(500)
	for {
		n := time.Now().UnixMilli() / period
		round, count := n/int64(len(variants)), int64(len(variants))
		v := variants[(n+int64(uint64(round)*0x9e3779b97f4a7c15>>40))%count]
		has := func(w string) bool { return strings.Contains(v, w) }
		for i, f := range []*atomic.Bool{&A, &B, &C, &D, &E} {
			f.Store(has(string(rune('A' + i))))
		}
		if has("p1") {
			runtime.GOMAXPROCS(1)
		} else if has("p3") {
			runtime.GOMAXPROCS(3)
		} else {
			runtime.GOMAXPROCS(procs)
		}
		if has("batch") != isBatch {
			isBatch = !isBatch
			policy := uintptr(0)
			if isBatch {
				policy = 3
			}
			syscall.AllThreadsSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, policy, uintptr(unsafe.Pointer(&zero)))
		}
		s := time.Duration(500)
		if _, t, ok := strings.Cut(v, "slack"); ok {
			fmt.Sscan(t, &s)
		}
		if s != lastSlack {
			slack(s * time.Microsecond)
			lastSlack = s
		}
		if has("mon") {
			s = 3000
		}
		tasks, _ := os.ReadDir("/proc/self/task")
		os.WriteFile("/proc/"+tasks[1].Name()+"/timerslack_ns", []byte(fmt.Sprint(int(s*1000))), 0)
		time.Sleep(time.Until(time.UnixMilli((n + 1) * period)))
		metrics.Read(cycles)
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		fmt.Fprintln(out, n*period, v, (u.Utime.Nano()+u.Stime.Nano()-last.Utime.Nano()-last.Stime.Nano())/1000, u.Nvcsw-last.Nvcsw, u.Nivcsw-last.Nivcsw, Requests.Swap(0), Slow.Swap(0), Micros.Swap(0), cycles[0].Value.Uint64()-lastCycles)
		lastCycles = cycles[0].Value.Uint64()
		last = u
	}
}
