package disk

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

var isBlock = os.Getenv("X_BLOCK") != ""

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func blockingSyscall(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	r, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	exitsyscall()
	return r, errno
}

func (f realFile) WriteAt(data []byte, offset int64) (int, error) {
	if !isBlock || len(data) == 0 {
		return f.File.WriteAt(data, offset)
	}
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	n, errno := blockingSyscall(syscall.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset))
	if errno != 0 || int(n) != len(data) {
		return f.File.WriteAt(data, offset)
	}
	return int(n), nil
}
