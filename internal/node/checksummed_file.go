package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tyto-store/tyto/internal/disk"
)

var errChecksumMismatch = errors.New("checksum mismatch")

// writeChecksummedFile atomically writes content followed by its CRC-32.
func writeChecksummedFile(target *disk.Disk, name string, content []byte) error {
	return target.WriteFileAtomic(target.Join(name), binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE(content)))
}

func readChecksummedFile(source *disk.Disk, name string) ([]byte, error) {
	stored, err := source.ReadFile(source.Join(name))
	if err != nil {
		return nil, err
	}
	length := len(stored) - crc32.Size
	if length <= 0 || crc32.ChecksumIEEE(stored[:length]) != binary.BigEndian.Uint32(stored[length:]) {
		return nil, fmt.Errorf("file %s on disk %s: %w", name, source.Path(), errChecksumMismatch)
	}
	return stored[:length], nil
}
