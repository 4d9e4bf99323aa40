// Package xp switches experiments in all nodes of a machine by the wall clock, and logs their effects.
package xp

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const Period = 310 * time.Millisecond

var (
	mask       atomic.Uint32
	mutex      sync.Mutex
	output     *bufio.Writer
	histogram  [64]atomic.Int32
	Writes     atomic.Int64
	SetRuntime = func(lazy, pause uint32) {}
)

func On(letter byte) bool { return mask.Load()&(1<<(letter-'a')) != 0 }

// Record logs every slow interval, and a sample of the others.
func Record(kind byte, start time.Time, peer uint32) {
	duration := time.Since(start)
	if kind == 'G' {
		histogram[min(63, duration/(500*time.Microsecond))].Add(1)
	}
	if output != nil && (duration > 5*time.Millisecond || rand.Uint32()%32 == 0) {
		mutex.Lock()
		fmt.Fprintf(output, "%c %d %d %d\n", kind, start.UnixMicro(), duration.Microseconds(), peer)
		mutex.Unlock()
	}
}

var Self atomic.Uint32
var started = time.Now()

func Start() {
	directory := os.Getenv("XP_DIR")
	if directory == "" {
		return
	}
	variants := strings.Split(os.Getenv("XP"), ",")
	file, _ := os.Create(fmt.Sprintf("%s/%d.xp", directory, os.Getpid()))
	output = bufio.NewWriterSize(file, 1<<16)
	log, _ := os.Readlink("/proc/self/fd/2")
	fmt.Fprintf(output, "S %d %s\n", started.UnixMicro(), log)
	go func() {
		var last unix.Rusage
		var cores float64
		name, threads := "-", runtime.GOMAXPROCS(0)
		for {
			index := time.Now().UnixNano()/int64(Period) + 1
			time.Sleep(time.Until(time.Unix(0, index*int64(Period))))
			var usage unix.Rusage
			_ = unix.Getrusage(0, &usage)
			mutex.Lock()
			fmt.Fprintf(output, "P %d %s %d %d %d %d %d", (index-1)*Period.Microseconds(), name, Self.Load(),
				(usage.Utime.Nano()+usage.Stime.Nano()-last.Utime.Nano()-last.Stime.Nano())/1000, usage.Nvcsw+usage.Nivcsw-last.Nvcsw-last.Nivcsw, usage.Minflt-last.Minflt, Writes.Swap(0))
			for i := range histogram {
				fmt.Fprintf(output, " %d", histogram[i].Swap(0))
			}
			fmt.Fprintln(output)
			output.Flush()
			mutex.Unlock()
			cores += (float64(usage.Utime.Nano()+usage.Stime.Nano()-last.Utime.Nano()-last.Stime.Nano())/float64(Period) - cores) / 4
			last, name = usage, variants[rand.New(rand.NewPCG(uint64(index)/uint64(len(variants)), 1)).Perm(len(variants))[int(index)%len(variants)]]
			var next uint32
			for _, letter := range name {
				if letter >= 'a' {
					next |= 1 << (letter - 'a')
				}
			}
			changed := mask.Swap(next) ^ next
			var lazy, pause uint32
			if On('w') || On('v') && cores > 0.75 {
				lazy = 1
			}
			if On('p') {
				pause = 100
			}
			SetRuntime(lazy, pause)
			target := threads
			if On('a') {
				target = min(4, 1+int(cores/0.75))
			} else if On('g') && cores > 0.75 {
				target = 4
			}
			if target != runtime.GOMAXPROCS(0) {
				runtime.GOMAXPROCS(target)
			}
			if changed&(1<<('s'-'a')|1<<('b'-'a')) != 0 {
				attribute := unix.SchedAttr{}
				if On('s') {
					attribute.Runtime = 300000
				}
				if On('b') {
					attribute.Policy = unix.SCHED_BATCH
				}
				tasks, _ := os.ReadDir("/proc/self/task")
				for _, task := range tasks {
					id, _ := strconv.Atoi(task.Name())
					_ = unix.SchedSetAttr(id, &attribute, 0)
				}
			}
		}
	}()
}
