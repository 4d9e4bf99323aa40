package disk

import (
	"fmt"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// findDeviceIDs identifies only the file system.
func findDeviceIDs(_ string, info fs.FileInfo) []string {
	bootID, _ := unix.Sysctl("kern.bootsessionuuid")
	return []string{fmt.Sprintf("%d@%.8s", info.Sys().(*syscall.Stat_t).Dev, bootID)}
}
