package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const alignmentProbeName = "alignment-probe"

// CheckAlignment fails the disk, and returns Err, if it refuses direct I/O in units of Alignment. A write to a larger
// sector would rewrite synced bytes, which a power loss could then destroy (journal/decisions/large-sectors.md).
//
// It tries a write, because some file systems report their preferred alignment as STATX_DIOALIGN, and old kernels none.
// If that write is impossible, as on a full disk, the first refused transfer fails the disk instead.
func (d *Disk) CheckAlignment() error {
	_ = d.runDetached(func() error {
		probe, err := d.OpenFile(d.Join(alignmentProbeName), ReadWrite|Direct)
		if err != nil {
			return err
		}
		// The name goes first, because a failed disk refuses the removal.
		if err = d.FS().Remove(d.Join(alignmentProbeName)); err == nil {
			_, err = probe.WriteAt(NewAlignedBuffer(Alignment), Alignment)
		}
		return errors.Join(err, probe.Close())
	})
	return d.Err()
}

// transferDirect runs inside the gate, and adds the required alignment to EINVAL.
func (f *file) transferDirect(kind operationKind, length int, offset int64, operation func() (int, error)) (count int, err error) {
	sectorSize := f.disk.injectedSectorSize.Load()
	if sectorSize != 0 && (offset%sectorSize != 0 || int64(length)%sectorSize != 0) {
		err = syscall.EINVAL
	} else if count, err = operation(); !errors.Is(err, syscall.EINVAL) {
		return count, err
	}
	if kind&readsData != 0 && count%Alignment != 0 {
		return count, io.EOF // ReadAt continues at the unaligned end of a truncated file, which some file systems refuse.
	}
	if f.Fd() != vfs.InvalidFd {
		sectorSize = cmp.Or(sectorSize, getDirectAlignment(f.Fd()))
	}
	requirement := "a larger alignment"
	if sectorSize > Alignment {
		requirement = fmt.Sprintf("an alignment of %d bytes", sectorSize)
	}
	return count, fmt.Errorf("direct I/O of %d bytes at offset %d needs %s, but Tyto supports only sectors of up to %d bytes: %w",
		length, offset, requirement, Alignment, err)
}
