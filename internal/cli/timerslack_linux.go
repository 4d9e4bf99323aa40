package cli

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTimerSlack lets the kernel end the sleeps of all threads, present and future, up to slack late.
//
// While any goroutines block in disk I/O, the runtime's monitor thread sleeps only 20 µs at a time. With
// the default slack of 50 µs, its wake-ups take 8% of a busy node's CPU (journal/measurements/read-path-speed.md).
// The cost is that it takes longer to reassign the processor of a blocked thread.
func setTimerSlack(slack time.Duration) {
	// A build with cgo refuses, which only costs speed.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
