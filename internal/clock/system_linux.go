package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/xp"
)

// readSuspendAwareClock bypasses the scheduler, since an ordinary system call can wake the runtime's monitor thread.
func readSuspendAwareClock() (reading unix.Timespec, err error) {
	if _, _, errno := func() (uintptr, uintptr, unix.Errno) {
		if xp.B.Load() {
			return unix.Syscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0, 0, 0, 0)
		}
		return unix.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0, 0, 0, 0)
	}(); errno != 0 {
		return reading, errno
	}
	return reading, nil
}
