package extent

import (
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// ErrUnknownFormat means that a row has a format version or a layout that this build lacks. Its extent is left unchanged.
var ErrUnknownFormat = errors.New("the row of the extent has an unknown format")

// Layout says which file each disk holds of one extent, and what a set of those files is worth. Its methods do no I/O.
// A parameter named disks is a set of disks whose files are taken to be intact. For CountCopies, IsFullyPlaced and
// OpenSources it is a subset of Row.ListDataDisks. The other methods concern the replicas in Row.Disks.
type Layout interface {
	// GetDiskCount returns the number of disks at full redundancy, and GetMaxDisksPerZone the most that count in one zone.
	GetDiskCount() int
	GetMaxDisksPerZone() int
	// GetFileLength returns the length of a complete file on disk, for an extent of extentLength.
	GetFileLength(disk topology.DiskID, extentLength uint64) uint64
	// CountCopies returns the fewest devices among disks whose loss makes a byte unreadable, or 0 if one already is.
	CountCopies(snapshot *topology.Snapshot, disks []topology.DiskID) int
	// IsFullyPlaced reports whether disks survive the loss of a zone and any two other disks.
	IsFullyPlaced(snapshot *topology.Snapshot, disks []topology.DiskID) bool
	// ChooseRepairDisk returns the cheapest disk that brings existing closer to IsFullyPlaced, or 0.
	ChooseRepairDisk(snapshot *topology.Snapshot, existing []topology.DiskID, cost topology.DiskCost) topology.DiskID
	// ListReplicas returns those of disks whose files have the extent's bytes at the extent's own offsets.
	ListReplicas(disks []topology.DiskID) []topology.DiskID
	// OpenSources returns sources of the extent's bytes that read from disks, and prefer the first.
	OpenSources(client *Client, id ID, disks []topology.DiskID) []*ScanSource
	// NeedsFile reports whether row forbids the deletion of the file on disk (I12).
	NeedsFile(row *Row, disk topology.DiskID) bool
}

// GetLayout returns the layout of the extent. If CheckFormat fails, that supplies no byte and needs every file.
func (r *Row) GetLayout() Layout {
	if r.GetFormatVersion() <= RowFormatVersion && r.GetLayoutKind() == LayoutKind_LAYOUT_KIND_REPLICATED || failpoint.IsEnabled("ignore-row-format") {
		return &Replicated
	}
	if r.GetFormatVersion() > RowFormatVersion || r.GetLayoutKind() != LayoutKind_LAYOUT_KIND_ENCODED || r.GetEncoding().GetSet().CheckFormat() != nil {
		return unknownLayout{}
	}
	if r.IsEncoded() {
		return encodedLayout{&Replicated, r.Encoding}
	}
	return &Replicated
}

// CheckFormat returns ErrUnknownFormat unless this build can interpret the row.
func (r *Row) CheckFormat() error {
	if _, isUnknown := r.GetLayout().(unknownLayout); isUnknown {
		return fmt.Errorf("%w: extent %v has format version %d and layout %d", ErrUnknownFormat, ID(r.Id), r.FormatVersion, r.LayoutKind)
	}
	return nil
}

type unknownLayout struct{}

func (unknownLayout) GetDiskCount() int                                        { return 0 }
func (unknownLayout) GetMaxDisksPerZone() int                                  { return 0 }
func (unknownLayout) GetFileLength(topology.DiskID, uint64) uint64             { return 0 }
func (unknownLayout) CountCopies(*topology.Snapshot, []topology.DiskID) int    { return 0 }
func (unknownLayout) IsFullyPlaced(*topology.Snapshot, []topology.DiskID) bool { return false }
func (unknownLayout) ListReplicas([]topology.DiskID) []topology.DiskID         { return nil }
func (unknownLayout) OpenSources(*Client, ID, []topology.DiskID) []*ScanSource { return nil }
func (unknownLayout) NeedsFile(*Row, topology.DiskID) bool                     { return true }

func (unknownLayout) ChooseRepairDisk(*topology.Snapshot, []topology.DiskID, topology.DiskCost) topology.DiskID {
	return 0
}
