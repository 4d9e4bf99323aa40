package cli

import (
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages for the next heapBytes of the Go heap. Many systems
// provide them only on request, and the runtime makes none. They save the page faults of filling the
// caches, and TLB misses afterwards (journal/read-path-speed.md).
//
// The advice belongs to the address range. So it outlasts this allocation, whose pages are never
// touched, and applies to whatever the runtime later allocates there.
func adviseHugePages(heapBytes int64) {
	// A kernel without transparent huge pages refuses, which only costs speed.
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

// setTimerSlack lets the kernel end the sleeps of all threads, present and future, up to slack late.
//
// While any goroutines block in disk I/O, the runtime's monitor thread sleeps only 20 µs at a time. With
// the default slack of 50 µs, its wake-ups take 8% of a busy node's CPU (journal/read-path-speed.md).
// The cost is that it takes longer to reassign the processor of a blocked thread.
func setTimerSlack(slack time.Duration) {
	// A build with cgo refuses, which only costs speed.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
