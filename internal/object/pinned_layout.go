package object

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

const (
	// layoutWindow is how many bytes' worth of part locations a download decodes at a time.
	layoutWindow = 4 << 30
	// maxEncodedLayoutBytes bounds the encoded windows of a node's other downloads when one more starts.
	maxEncodedLayoutBytes = 256 << 20
)

// pinnedLayout has the locations of the bytes from start to end of one version, and pins their extents.
// An overwrite replaces the layout rows, so a download loads all that it needs before it responds.
type pinnedLayout struct {
	service    *Service
	start, end uint64
	// parts is the window at windowIndex. Their segments outside that window may be missing.
	parts       []*metadata.Part
	windowIndex uint64
	// encodedWindows has the parts of each window as a metadata.Object, unless there is only one window.
	encodedWindows [][]byte
	encodedBytes   int64
	// pins is in the order of end.
	pins []extentPin
}

// extentPin is needed until the download has read up to the object offset end.
type extentPin struct {
	id  extent.ID
	end uint64
}

// loadLayout calls readParts once for each window. The caller must release the result.
func (s *Service) loadLayout(start, end uint64, readParts func(offset, length uint64) ([]*metadata.Part, error)) (pinnedLayout, error) {
	layout := pinnedLayout{service: s, start: start, end: end}
	for offset := start; offset < end; offset += layoutWindow {
		length := min(layoutWindow, end-offset)
		parts, err := readParts(offset, length)
		if err == nil && end-start > layoutWindow {
			err = layout.encodeWindow(parts)
		}
		if err != nil {
			layout.release()
			return pinnedLayout{}, err
		}
		layout.parts, layout.windowIndex = parts, (offset-start)/layoutWindow
		layout.pinExtents(offset, offset+length)
	}
	return layout, nil
}

func (l *pinnedLayout) encodeWindow(parts []*metadata.Part) error {
	encoded, err := (&metadata.Object{Parts: parts}).MarshalVT()
	if err != nil {
		return err
	}
	l.encodedWindows, l.encodedBytes = append(l.encodedWindows, encoded), l.encodedBytes+int64(len(encoded))
	if otherBytes := l.service.encodedLayoutBytes.Add(int64(len(encoded))) - l.encodedBytes; otherBytes > maxEncodedLayoutBytes {
		return fmt.Errorf("the layouts of other downloads take %d bytes: %w", otherBytes, extent.ErrOverloaded)
	}
	return nil
}

// pinExtents pins each extent of l.parts that has bytes between the object offsets start and end, once.
func (l *pinnedLayout) pinExtents(start, end uint64) {
	firstIndex, isPinned := len(l.pins), make(map[extent.ID]bool)
	for _, part := range slices.Backward(l.parts) {
		for _, segment := range slices.Backward(part.Segments) {
			segmentStart, segmentEnd := part.GetSegmentBounds(segment)
			pin := extentPin{extent.ID(segment.ExtentId), segmentEnd}
			if segmentStart < end && pin.end > start && !isPinned[pin.id] {
				isPinned[pin.id], l.pins = true, append(l.pins, pin)
				l.service.reader.PinExtent(pin.id)
			}
		}
	}
	slices.Reverse(l.pins[firstIndex:])
}

// findPart returns the part that holds offset, and the object offset up to which it has its segments.
func (l *pinnedLayout) findPart(offset uint64) (*metadata.Part, uint64, error) {
	if windowIndex := (offset - l.start) / layoutWindow; windowIndex != l.windowIndex {
		window := &metadata.Object{}
		if err := window.UnmarshalVT(l.encodedWindows[windowIndex]); err != nil {
			return nil, 0, err
		}
		l.parts, l.windowIndex = window.Parts, windowIndex
	}
	index := sort.Search(len(l.parts), func(index int) bool { return l.parts[index].Offset+l.parts[index].Size > offset })
	if index == len(l.parts) || l.parts[index].Offset > offset {
		return nil, 0, fmt.Errorf("the layout has no part at offset %d", offset)
	}
	part := l.parts[index]
	return part, min(part.Offset+part.Size, l.start+(l.windowIndex+1)*layoutWindow, l.end), nil
}

// unpinExtentsBefore releases the pins that no byte from the object offset position on needs.
func (l *pinnedLayout) unpinExtentsBefore(position uint64) {
	for ; len(l.pins) > 0 && l.pins[0].end <= position; l.pins = l.pins[1:] {
		l.service.reader.UnpinExtent(l.pins[0].id)
	}
}

// release leaves the zero value, which may be released too.
func (l *pinnedLayout) release() {
	l.unpinExtentsBefore(math.MaxUint64)
	if l.encodedBytes > 0 {
		l.service.encodedLayoutBytes.Add(-l.encodedBytes)
	}
	*l = pinnedLayout{}
}
