// Package encoder turns the replicas of a closed extent into fragments.
//
// An attempt lists its fragments in the row, verifies the extent, and writes partial files. Only when the content is
// known to be right does each disk sync its file, read it back and give it its final name (I19). Then one
// compare-and-set switches the layout. The replicas stay listed: repair drops them after their retention,
// once the disks confirm the fragments.
// An attempt may end at any step, and another may replace it. docs/erasure-coding.md describes the rules.
package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const tableTimeout = 10 * time.Second

var (
	// ErrNotEncodable means that the row or the cluster does not allow an encoding now.
	ErrNotEncodable = errors.New("the extent cannot be encoded now")
	errSuperseded   = errors.New("another attempt has replaced this one")
)

// Step names a point of an attempt.
type Step int

// The steps of an attempt, in order.
const (
	StepListed Step = iota
	StepVerified
	StepWritten
	StepFinished
	StepSwitched
)

// Table is the part of extent.Table that an Encoder uses.
type Table interface {
	UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error
}

// Encoder is safe for concurrent use.
type Encoder struct {
	// Client is throttled.
	Client *extent.Client
	View   *topology.View
	Table  Table
	Clock  clock.Clock
	// Pacer may be nil. Each of the two reads of an extent counts as half of its bytes.
	Pacer *flow.EncodingPacer
	// Retention delays the drop of the replicas.
	Retention extent.RetentionPolicy
	// AfterStep, if not nil, lets a test inject a fault.
	AfterStep func(Step, *extent.Encoding)
}

// IsEncodable reports whether row has a length that its writer has made final (I10), and no replica that repair will complete.
func IsEncodable(snapshot *topology.Snapshot, row *extent.Row) bool {
	isClosed := row.State == extent.State_STATE_CLOSED || failpoint.IsEnabled("encode-growable-extent") && row.HasFinalLength()
	return snapshot.Supports(topology.FeatureErasureCoding) && isClosed && row.Length > 0 && !row.IsEncoded() &&
		!awaitsRepair(snapshot, row) && !row.LacksReferencedBytes() && !snapshot.DeletionHold.Covers(extent.ID(row.Id).Epoch()) &&
		(len(row.UnexaminedDisks) == 0 && !row.IsLengthUnconfirmed() || failpoint.IsEnabled("encode-growable-extent"))
}

// awaitsRepair excepts the short replicas on full disks, which only the encoding can make room for.
func awaitsRepair(snapshot *topology.Snapshot, row *extent.Row) bool {
	return slices.ContainsFunc(row.IncompleteDisks, func(id topology.DiskID) bool {
		entry, _ := snapshot.FindDisk(id)
		return !extent.IsInReserve(entry) || len(row.ListCompleteDisks()) == 0
	})
}

// Encode makes one attempt. After a nil result the row IsEncoded.
func (e *Encoder) Encode(ctx context.Context, id extent.ID) error {
	row, err := e.listFragments(ctx, id)
	if err != nil {
		return err
	}
	encoding := row.Encoding
	e.reportStep(StepListed, encoding)
	if err = e.writeFragments(ctx, row); err == nil {
		e.reportStep(StepWritten, encoding)
		err = cmp.Or(extent.ForEachFragment(encoding.Fragments, func(_ int, fragment *extent.Fragment) error {
			fragment.IsIncomplete = false
			return e.Client.FinishFragment(ctx, encoding.Set, fragment, encoding.Checksums[fragment.Index])
		})...)
	}
	if err != nil && !failpoint.IsEnabled("switch-layout-after-failure") {
		e.abandonAttempt(ctx, encoding)
		return err
	}
	e.reportStep(StepFinished, encoding)
	if err = e.updateAttempt(ctx, encoding.Set, func(row *extent.Row) {
		row.LayoutKind, row.Encoding = extent.LayoutKind_LAYOUT_KIND_ENCODED, encoding
		if !failpoint.IsEnabled("drop-replicas-without-retention") {
			row.Retention = e.Retention.NewRetention(e.View.Snapshot(), e.Clock.Wall())
		}
	}); err == nil {
		e.reportStep(StepSwitched, encoding)
	}
	return err
}

// abandonAttempt removes encoding from its row, and its partial files. After an error a later attempt replaces it, and the
// orphan checks remove the files.
func (e *Encoder) abandonAttempt(ctx context.Context, encoding *extent.Encoding) {
	_ = e.updateAttempt(ctx, encoding.Set, func(row *extent.Row) { row.Encoding = nil })
	extent.ForEachFragment(encoding.Fragments, func(_ int, fragment *extent.Fragment) error {
		return e.Client.DeleteFragmentFile(ctx, fragment.Disk, &extent.FragmentFile{Set: encoding.Set, Index: fragment.Index, IsPartial: true})
	})
}

func (e *Encoder) reportStep(step Step, encoding *extent.Encoding) {
	if e.AfterStep != nil {
		e.AfterStep(step, encoding)
	}
}

// HasPlacement reports whether enough disks are reachable and have space for the fragments of row.
func (e *Encoder) HasPlacement(row *extent.Row) bool { return e.planEncoding(row) != nil }

// returnsSpace reports whether a fragment of row on a disk precedes a larger deletion there, or completes a rewrite that has used the reserve.
func returnsSpace(row *extent.Row, id topology.DiskID) bool {
	return row.IsExpanded || slices.Contains(row.ListCompleteDisks(), id)
}

// planEncoding returns nil without a disk for every fragment.
func (e *Encoder) planEncoding(row *extent.Row) *extent.Encoding {
	snapshot := e.View.Snapshot()
	fragmentsPerZone := extent.GetFragmentsPerZone(snapshot)
	if fragmentsPerZone == 0 {
		return nil
	}
	set := extent.NewFragmentSet(row, fragmentsPerZone)
	fragments := set.ChooseFragments(snapshot, nil, nil, func(_ *topology.Node, entry *topology.Disk) int {
		getReserve := disk.GetEncodingReserve
		if returnsSpace(row, entry.Id) {
			getReserve = disk.GetJournalReserve
		}
		isKnown := entry.State == topology.DiskState_DISK_STATE_FULL || entry.AvailableBytes > 0
		switch {
		case !e.Client.IsReachable(entry.Id), isKnown && entry.AvailableBytes <= getReserve(entry.TotalBytes)+set.GetFileLength():
			return -1
		case extent.IsInReserve(entry):
			return 2
		case e.Client.LacksCPU(entry.Id):
			return 1
		default:
			return 0
		}
	})
	if len(fragments) < set.GetFragmentCount() {
		return nil
	}
	return &extent.Encoding{Set: set, Fragments: fragments, StartTime: e.Clock.Wall().Unix()}
}

// listFragments returns the row with a new attempt. The disks would take unlisted files for orphans.
func (e *Encoder) listFragments(ctx context.Context, id extent.ID) (listed *extent.Row, err error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	err = e.Table.UpdateExtent(ctx, id, func(row *extent.Row) (*extent.Row, error) {
		encoding := e.planEncoding(row)
		if encoding == nil || !IsEncodable(e.View.Snapshot(), row) {
			return nil, ErrNotEncodable
		}
		row.LayoutKind, row.Encoding = extent.LayoutKind_LAYOUT_KIND_REPLICATED, encoding
		listed = row.CloneVT()
		return row, nil
	})
	return listed, err
}

// updateAttempt applies update if the row still has the unfinished attempt set, for the same length.
func (e *Encoder) updateAttempt(ctx context.Context, set *extent.FragmentSet, update func(*extent.Row)) error {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	return e.Table.UpdateExtent(ctx, extent.ID(set.ExtentId), func(row *extent.Row) (*extent.Row, error) {
		if (row.IsEncoded() || !set.EqualVT(row.Encoding.GetSet()) || row.Length != set.Length) && !failpoint.IsEnabled("switch-superseded-attempt") {
			return nil, errSuperseded
		}
		update(row)
		return row, nil
	})
}

// writeFragments writes the partial files, and sets the checksums of row.Encoding. The data fragments start within frames,
// so they are read unverified, and compared by checksum with a verified scan of the extent.
func (e *Encoder) writeFragments(ctx context.Context, row *extent.Row) error {
	encoding, set := row.Encoding, row.Encoding.Set
	code, err := set.GetCode()
	if err != nil {
		return err
	}
	disks := e.Client.SortByDistance(e.View.SelfID(), topology.FilterDisks(row.ListCompleteDisks(), e.Client.IsReachable))
	expected, sourceIndex, err := e.scanExtent(ctx, set, disks)
	if err != nil {
		return err
	}
	e.reportStep(StepVerified, encoding)
	source := e.Client.OpenSources(extent.ID(row.Id), disks[sourceIndex:][:1])[0]
	encoding.Checksums = make([]uint32, set.GetFragmentCount())
	contents := make([][]byte, set.GetFragmentCount())
	for offset, end := uint64(0), set.GetContentLength(); offset < end; offset += uint64(len(contents[0])) {
		length := int(min(extent.GetWindowSize(source.GetWindowSize()), end-offset))
		if err := e.Pacer.Wait(ctx, int(set.DataCount)*length/2); err != nil {
			return err
		}
		if err := cmp.Or(extent.ForEachFragment(encoding.Fragments, func(_ int, fragment *extent.Fragment) error {
			contents[fragment.Index] = slices.Grow(contents[fragment.Index][:0], length)[:length]
			return readPadded(ctx, source, contents[fragment.Index], uint64(fragment.Index)*end+offset, set.Length)
		})...); err != nil {
			return fmt.Errorf("read the replica on disk %d: %w", disks[sourceIndex], err)
		}
		if err := code.Encode(contents); err != nil {
			return err
		}
		if err := cmp.Or(extent.ForEachFragment(encoding.Fragments, func(_ int, fragment *extent.Fragment) error {
			encoding.Checksums[fragment.Index] = extent.UpdateChecksum(encoding.Checksums[fragment.Index], contents[fragment.Index])
			return e.Client.WriteFragment(ctx, set, fragment, offset, contents[fragment.Index], returnsSpace(row, fragment.Disk))
		})...); err != nil {
			return fmt.Errorf("write the fragments at offset %d: %w", offset, err)
		}
	}
	if !slices.Equal(expected, encoding.Checksums[:set.DataCount]) && !failpoint.IsEnabled("encode-unverified-bytes") {
		return fmt.Errorf("the replica on disk %d differs from the verified extent: %w", disks[sourceIndex], extent.ErrCorrupt)
	}
	return nil
}

// readPadded fills buffer from offset of source, with zeros from extentLength on.
func readPadded(ctx context.Context, source *extent.ScanSource, buffer []byte, offset, extentLength uint64) (err error) {
	var data []byte
	if offset < extentLength {
		data, err = source.Read(ctx, offset, int(min(uint64(len(buffer)), extentLength-offset)))
	}
	clear(buffer[copy(buffer, data):])
	return err
}

// scanExtent verifies every unit of the extent (I11). It returns the checksums that the data fragments must have, and
// the index of the first of disks in which it has found no damage.
func (e *Encoder) scanExtent(ctx context.Context, set *extent.FragmentSet, disks []topology.DiskID) (checksums []uint32, sourceIndex int, err error) {
	checksums = make([]uint32, set.DataCount)
	offset, contentLength := uint64(0), set.GetContentLength()
	addBytes := func(data []byte, _ int) error {
		for len(data) > 0 {
			index, count := offset/contentLength, min(uint64(len(data)), contentLength-offset%contentLength)
			checksums[index], data, offset = extent.UpdateChecksum(checksums[index], data[:count]), data[count:], offset+count
		}
		return nil
	}
	id := extent.ID(set.ExtentId)
	scanner := &extent.Scanner{ID: id, Sources: e.Client.OpenSources(id, disks), Limit: set.Length, OnUnit: addBytes}
	defer scanner.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for scanner.Offset < set.Length {
		frameOffset := scanner.Offset
		if _, err := scanner.ScanFrame(ctx, false); err != nil {
			return nil, 0, err
		}
		if err := e.Pacer.Wait(ctx, int(scanner.Offset-frameOffset)/2); err != nil {
			return nil, 0, err
		}
	}
	if sourceIndex = slices.IndexFunc(scanner.Sources, func(source *extent.ScanSource) bool { return !source.HasDamage }); sourceIndex < 0 {
		return nil, 0, fmt.Errorf("every replica of extent %v is damaged: %w", id, extent.ErrCorrupt)
	}
	return checksums, sourceIndex, addBytes(make([]byte, uint64(set.DataCount)*contentLength-set.Length), 0)
}
