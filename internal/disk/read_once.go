package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// TryReadAt fills buffer from the file at path through the page cache, without read-ahead, in one pass through the gate and four
// system calls. After false, the caller uses OpenFile and ReadAt, which report the cause.
//
// It does not check that the disk is still mounted, so the caller must verify the bytes.
func (d *Disk) TryReadAt(path string, buffer []byte, offset int64) (isFilled bool) {
	if d.backend != vfs.Default || d.rateLimit.Load() != nil {
		return false
	}
	err := d.run(transfers, func() error {
		isFilled = readOnce(path, buffer, offset)
		return nil
	})
	return isFilled && err == nil
}
