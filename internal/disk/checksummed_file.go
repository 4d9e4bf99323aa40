package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// ErrChecksumMismatch means that a checksummed file is corrupt.
var ErrChecksumMismatch = errors.New("checksum mismatch")

// WriteChecksummedFile is WriteFileAtomic for content followed by its CRC-32.
func (d *Disk) WriteChecksummedFile(path string, content []byte) error {
	stored := binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE(content))
	return d.runDetached(func() error { return d.WriteFileAtomic(path, stored) })
}

// ReadChecksummedFile returns the content that WriteChecksummedFile stored. It bypasses the page cache.
func (d *Disk) ReadChecksummedFile(path string) ([]byte, error) {
	return runDetachedWithResult(d, func() ([]byte, error) { return d.readChecksummedFile(path) })
}

func (d *Disk) readChecksummedFile(path string) ([]byte, error) {
	source, err := d.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	source.DropCache(0, 0)
	stored, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	length := len(stored) - crc32.Size
	if length <= 0 || crc32.ChecksumIEEE(stored[:length]) != binary.BigEndian.Uint32(stored[length:]) {
		return nil, fmt.Errorf("file %s: %w", path, ErrChecksumMismatch)
	}
	return stored[:length], nil
}
