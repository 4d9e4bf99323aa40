package cli

import (
	"fmt"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages for the next heapBytes of the Go heap.
//
// That saves about a tenth of a busy node's CPU, in page faults and TLB misses. It is off by default because
// a hypervisor that backs memory on first use stalls a thread for about 25 ms per huge page while the heap
// grows. Turn it on where the machine's memory is reserved; see journal/measurements/read-path-speed.md.
//
// The advice belongs to the address range. So it outlasts this allocation, and applies to whatever the
// runtime later allocates there.
func adviseHugePages(heapBytes int64) error {
	defer debug.FreeOSMemory()
	heap := make([]byte, heapBytes)
	// The runtime aligns to 8 KiB, and the kernel's pages may be larger.
	start := -uintptr(unsafe.Pointer(&heap[0])) % uintptr(os.Getpagesize())
	if err := unix.Madvise(heap[start:], unix.MADV_HUGEPAGE); err != nil {
		return fmt.Errorf("the kernel refused transparent huge pages: %w", err)
	}
	return nil
}
