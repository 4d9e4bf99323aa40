package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSuspendAwareClock bypasses the scheduler, since an ordinary system call can wake the runtime's monitor thread.
func readSuspendAwareClock() (reading unix.Timespec, err error) {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		return reading, errno
	}
	return reading, nil
}
