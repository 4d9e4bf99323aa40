package journal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

// The log is a sequence of numbered segment files, each a sequence of frames. A frame starts at a
// multiple of disk.Alignment, so no write touches a block that is already synced:
//
//	checksum uint32 | version uint32 | segment number uint64 | payload length uint32 | LogFrame | padding
//
// The CRC32C covers the rest of the header and the payload. It is seeded from the store's random ID,
// so that bytes chosen by a client cannot pass for a frame. The segment number tells the frames of a
// reused file from its old ones. A segment's first frame holds every replica's hard state.
const (
	logFormatVersion = 1
	frameHeaderBytes = 20
	logDirectory     = "log"
	segmentSuffix    = ".log"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frameLocation is shared by the entries of one frame, and is zero until the frame is synced.
type frameLocation struct {
	segment        uint64
	offset, length int64
}

func (l *frameLocation) isWritten() bool { return l.segment != 0 }

// logFiles names, encodes and reads the files of one log. It is immutable.
type logFiles struct {
	disk      *disk.Disk
	directory string
	store     topology.StoreID
}

func (f logFiles) getSegmentPath(segment uint64) string {
	return path.Join(f.directory, fmt.Sprintf("%016x%s", segment, segmentSuffix))
}

func (f logFiles) computeChecksum(data []byte) uint32 {
	return crc32.Update(uint32(f.store), castagnoli, data)
}

func getFrameLength(payloadBytes int) int {
	return (frameHeaderBytes + payloadBytes + disk.Alignment - 1) &^ (disk.Alignment - 1)
}

// encodeFrame fills buffer, whose length is getFrameLength(payloadBytes).
func (f logFiles) encodeFrame(buffer []byte, segment uint64, frame *LogFrame, payloadBytes int) error {
	end := frameHeaderBytes + payloadBytes
	if _, err := frame.MarshalToSizedBufferVT(buffer[frameHeaderBytes:end]); err != nil {
		return err
	}
	clear(buffer[end:])
	binary.LittleEndian.PutUint32(buffer[4:], logFormatVersion)
	binary.LittleEndian.PutUint64(buffer[8:], segment)
	binary.LittleEndian.PutUint32(buffer[16:], uint32(payloadBytes))
	binary.LittleEndian.PutUint32(buffer, f.computeChecksum(buffer[4:end]))
	return nil
}

// decodeFrame returns the frame at the start of data and its padded length, or a nil frame if no
// frame of segment starts there. The frame aliases data.
func (f logFiles) decodeFrame(data []byte, segment uint64) (*LogFrame, int64, error) {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data[8:]) != segment {
		return nil, 0, nil
	}
	payloadBytes := int(binary.LittleEndian.Uint32(data[16:]))
	end := frameHeaderBytes + payloadBytes
	if getFrameLength(payloadBytes) > len(data) || binary.LittleEndian.Uint32(data) != f.computeChecksum(data[4:end]) {
		return nil, 0, nil
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != logFormatVersion {
		return nil, 0, fmt.Errorf("journal: log segment %d has format version %d, expected %d", segment, version, logFormatVersion)
	}
	frame := &LogFrame{}
	if err := frame.UnmarshalVTUnsafe(data[frameHeaderBytes:end]); err != nil {
		return nil, 0, fmt.Errorf("%w: log segment %d: %w", ErrCorrupt, segment, err)
	}
	return frame, int64(getFrameLength(payloadBytes)), nil
}

// visitFrames visits the frames of data, which starts at offset of segment, until the first invalid
// one, and returns their total length.
func (f logFiles) visitFrames(data []byte, segment uint64, offset int64, visit func(*LogFrame, frameLocation)) (int64, error) {
	var validBytes int64
	for {
		frame, length, err := f.decodeFrame(data[validBytes:], segment)
		if frame == nil {
			return validBytes, err
		}
		visit(frame, frameLocation{segment, offset + validBytes, length})
		validBytes += length
	}
}

// readFrames visits the frames of a synced part of a segment. It bypasses the page cache.
func (f logFiles) readFrames(part frameLocation, visit func(*LogFrame, frameLocation)) error {
	file, err := f.disk.OpenFile(f.getSegmentPath(part.segment), disk.Direct)
	if err != nil {
		return classifyError(err)
	}
	defer file.Close()
	data := disk.NewAlignedBuffer(int(part.length))
	count, err := file.ReadAt(data, part.offset)
	if err != nil && f.disk.Err() != nil {
		return err
	}
	validBytes, err := f.visitFrames(data[:count], part.segment, part.offset, visit)
	if err == nil && validBytes != part.length {
		err = fmt.Errorf("%w: log segment %d has an invalid frame at offset %d", ErrCorrupt, part.segment, part.offset+validBytes)
	}
	return err
}
