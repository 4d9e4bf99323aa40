package journal

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Segments double in size from firstSegmentBytes, so that an idle store stays small.
	firstSegmentBytes = 128 << 10
	// maxReusedBufferBytes bounds the write buffer that is kept between frames.
	maxReusedBufferBytes = 4 << 20
	// A file is zeroed in small, paced writes. At full speed that delays the log's own fsyncs, on all
	// replicas at the same moment.
	zeroingBytes = 256 << 10
	zeroingPause = 8 * time.Millisecond
)

// logWriter appends frames to the log. One goroutine uses it.
//
// An fsync of a file whose blocks are all allocated and written needs no file system transaction,
// so each segment is a reused file or one that was filled with zeros in the background.
type logWriter struct {
	files logFiles
	file  disk.File
	// active is the written part of the last segment.
	active      frameLocation
	activeLimit int64
	buffer      []byte
	// hardStates is the latest record of each replica, without entries.
	hardStates map[topology.ShardID]*LogRecord
	spare      *spareSegment
	runID      uint64
	// markSegment is called before each segment is created.
	markSegment func(number uint64)
}

func (w *logWriter) appendFrame(frame *LogFrame) (frameLocation, error) {
	payloadBytes := frame.SizeVT()
	if w.active.length+int64(getFrameLength(payloadBytes)) > getSegmentLimit(w.files.disk, w.activeLimit) {
		if err := w.startSegment(); err != nil {
			return frameLocation{}, err
		}
	}
	for _, record := range frame.Records {
		w.noteHardState(record)
	}
	return w.writeFrame(frame, payloadBytes)
}

func (w *logWriter) noteHardState(record *LogRecord) {
	if record.Term == 0 {
		delete(w.hardStates, record.ShardId)
		return
	}
	state := w.hardStates[record.ShardId]
	if state == nil {
		state = &LogRecord{ShardId: record.ShardId}
		w.hardStates[record.ShardId] = state
	}
	state.Term, state.Vote, state.Commit = record.Term, record.Vote, record.Commit
	state.IsRolledBack, state.IsDiverged = record.IsRolledBack, record.IsDiverged
	state.SupersededRebuildsHash = record.SupersededRebuildsHash
}

func (w *logWriter) writeFrame(frame *LogFrame, payloadBytes int) (frameLocation, error) {
	length := getFrameLength(payloadBytes)
	if length > len(w.buffer) || len(w.buffer) > maxReusedBufferBytes {
		w.buffer = disk.NewAlignedBuffer(length)
	}
	location := frameLocation{w.active.segment, w.active.length, int64(length)}
	if err := w.files.encodeFrame(w.buffer[:length], location.segment, frame, payloadBytes); err != nil {
		return frameLocation{}, err
	}
	if _, err := w.file.WriteAt(w.buffer[:length], location.offset); err != nil {
		return frameLocation{}, err
	}
	w.active.length += location.length
	return location, w.file.SyncData()
}

func (w *logWriter) startSegment() error {
	if err := w.closeFile(); err != nil {
		return err
	}
	header := &LogFrame{PreviousSegmentBytes: w.active.length, RunId: w.runID}
	for _, state := range w.hardStates {
		header.Records = append(header.Records, state)
	}
	w.active = frameLocation{segment: w.active.segment + 1}
	w.markSegment(w.active.segment)
	segmentPath := w.files.getSegmentPath(w.active.segment)
	var err error
	if w.activeLimit, err = w.spare.take(segmentPath); err != nil {
		return err
	}
	if w.file, err = w.files.disk.OpenFile(segmentPath, disk.ReadWrite|disk.Direct); err != nil {
		return err
	}
	if err := w.files.disk.SyncDirectory(w.files.directory); err != nil {
		return err
	}
	_, err = w.writeFrame(header, header.SizeVT())
	return err
}

func (w *logWriter) closeFile() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// spareSegment is the file that becomes the next segment. The writer takes it, and the maintenance
// goroutine supplies it.
type spareSegment struct {
	files    logFiles
	maxBytes int64
	// ready holds the size of the file while it is available.
	ready chan int64
	// taken is signalled after the file has been renamed.
	taken chan struct{}
	// nextBytes belongs to the supplier, and lastBytes to the writer.
	nextBytes, lastBytes int64
}

func newSpareSegment(files logFiles, maxBytes int64) *spareSegment {
	size := min(firstSegmentBytes, maxBytes)
	return &spareSegment{
		files: files, maxBytes: maxBytes, nextBytes: size, lastBytes: size,
		ready: make(chan int64, 1), taken: make(chan struct{}, 1),
	}
}

func (s *spareSegment) getPath() string { return path.Join(s.files.directory, "spare") }

// take moves the file to segmentPath and returns the segment's size limit. If the file is not ready,
// the writer does not wait, and its segment grows with each write.
func (s *spareSegment) take(segmentPath string) (int64, error) {
	select {
	case s.lastBytes = <-s.ready:
		defer signal(s.taken)
		return s.lastBytes, s.files.disk.FS().Rename(s.getPath(), segmentPath)
	default:
		return s.lastBytes, nil
	}
}

// supply makes the file ready. reusablePath, if not empty, is a full-sized obsolete segment.
func (s *spareSegment) supply(ctx context.Context, reusablePath string) error {
	size := getSegmentLimit(s.files.disk, s.nextBytes)
	s.nextBytes = min(2*size, s.maxBytes)
	if reusablePath != "" {
		if err := s.files.disk.FS().Rename(reusablePath, s.getPath()); err != nil {
			return err
		}
		s.ready <- s.maxBytes
		return nil
	}
	file, err := s.files.disk.OpenFile(s.getPath(), disk.Create|disk.Direct)
	if err != nil {
		return err
	}
	zeros := disk.NewAlignedBuffer(int(min(size, zeroingBytes)))
	for offset := int64(0); offset < size && err == nil; offset += int64(len(zeros)) {
		if _, err = file.WriteAt(zeros, offset); offset > 0 && !clock.Sleep(ctx, zeroingPause) {
			return file.Close()
		}
		size = getSegmentLimit(s.files.disk, size)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	s.ready <- size
	return nil
}
