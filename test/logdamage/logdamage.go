// Package logdamage corrupts the log of a stopped journal store, by the format in docs/journal.md.
package logdamage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tyto-store/tyto/internal/disk"
)

// The offsets of a frame's fields.
const (
	segmentNumberOffset = 8
	payloadOffset       = 20
)

// CorruptLastFrame flips one bit in the last log frame of the store in storeDirectory of target. It
// does nothing if the log has no frame.
func CorruptLastFrame(target *disk.Disk, storeDirectory string) error {
	names, err := target.FS().List(target.Join(storeDirectory, "log"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		path := target.Join(storeDirectory, "log", name)
		content, err := target.ReadFile(path)
		if err != nil {
			return err
		}
		// The rest of a segment is zero, or has the frames of an earlier segment number.
		for offset := (len(content)/disk.Alignment - 1) * disk.Alignment; offset >= 0; offset -= disk.Alignment {
			if name == fmt.Sprintf("%016x.log", binary.LittleEndian.Uint64(content[offset+segmentNumberOffset:])) {
				return target.FlipBits(path, int64(offset+payloadOffset))
			}
		}
	}
	return nil
}
