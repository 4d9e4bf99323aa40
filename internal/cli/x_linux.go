package cli

import (
	"fmt"
	"os"
	"strings"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

func experiment(cache int64) {
	if os.Getenv("X_THP") != "" {
		_ = unix.Madvise(make([]byte, cache*3/2), unix.MADV_HUGEPAGE)
		debug.FreeOSMemory()
	}
	if os.Getenv("X_TEXT") != "" {
		maps, _ := os.ReadFile("/proc/self/maps")
		for _, line := range strings.Split(string(maps), "\n")[:2] {
			var start, end uintptr
			fmt.Sscanf(line, "%x-%x", &start, &end)
			_, _, e1 := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			_, _, e2 := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
			fmt.Fprintln(os.Stderr, "collapse", line, e1, e2)
		}
	}
	if d, err := time.ParseDuration(os.Getenv("X_SLACK")); err == nil {
		setTimerSlack(d)
	}
}
