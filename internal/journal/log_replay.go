package journal

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

// replayLog returns the log of each shard in states, the valid part of each segment, and the run ID of the last.
// Entries that are already applied stay on disk. Records of other shards belong to removed replicas.
//
// Only one frame is unsynced at a time, so only the last one can be torn, and damage elsewhere is
// ErrCorrupt. Damage to the last frame, or a lost last segment, silently shortens the log (I3).
func replayLog(files logFiles, states map[topology.ShardID]*ShardState) (logs map[topology.ShardID]*shardLog, segments []frameLocation, runID uint64, err error) {
	numbers, err := listSegments(files)
	if err != nil {
		return nil, nil, 0, err
	}
	logs = make(map[topology.ShardID]*shardLog)
	for shard := range states {
		logs[shard] = &shardLog{}
	}
	for index, number := range numbers {
		var previousBytes int64
		validBytes, err := replaySegment(files, number, func(frame *LogFrame, location frameLocation) {
			if location.offset == 0 {
				previousBytes, runID = frame.PreviousSegmentBytes, frame.RunId
			}
			for _, record := range frame.Records {
				if log := logs[record.ShardId]; log != nil {
					log.replayRecord(record, &location, states[record.ShardId].AppliedIndex)
				}
			}
		})
		if err != nil {
			return nil, nil, 0, err
		}
		if validBytes == 0 && index == len(numbers)-1 {
			return logs, segments, runID, files.disk.FS().Remove(files.getSegmentPath(number))
		}
		if validBytes == 0 {
			return nil, nil, 0, fmt.Errorf("%w: log segment %d has no valid frame, and is not the last", ErrCorrupt, number)
		}
		if index > 0 && segments[index-1] != (frameLocation{segment: number - 1, length: previousBytes}) {
			return nil, nil, 0, fmt.Errorf("%w: log segment %d follows %d bytes of segment %d, expected %d bytes of segment %d",
				ErrCorrupt, number, segments[index-1].length, segments[index-1].segment, previousBytes, number-1)
		}
		segments = append(segments, frameLocation{segment: number, length: validBytes})
	}
	return logs, segments, runID, nil
}

// listSegments also deletes the other files. After a rollback, their old frames could carry the number
// of a future segment.
func listSegments(files logFiles) ([]uint64, error) {
	if err := files.disk.MakeDirectory(files.directory); err != nil {
		return nil, err
	}
	names, err := files.disk.FS().List(files.directory)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, parseErr := strconv.ParseUint(digits, 16, 64); isSegment && parseErr == nil {
			numbers = append(numbers, number)
		} else {
			err = errors.Join(err, files.disk.FS().Remove(path.Join(files.directory, name)))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func replaySegment(files logFiles, number uint64, visit func(*LogFrame, frameLocation)) (int64, error) {
	// A killed process can leave a complete frame unsynced, and the replay makes the replica rely on it.
	file, err := files.disk.OpenFile(files.getSegmentPath(number), disk.ReadWrite)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return 0, err
	}
	data, err := files.disk.ReadFile(files.getSegmentPath(number))
	if err != nil {
		return 0, err
	}
	validBytes, err := files.visitFrames(data, number, 0, visit)
	if err != nil {
		return 0, err
	}
	for offset := validBytes + disk.Alignment; offset < int64(len(data)); offset += disk.Alignment {
		if frame, _, _ := files.decodeFrame(data[offset:], number); frame != nil {
			return 0, fmt.Errorf("%w: log segment %d has an invalid frame at offset %d before a valid one at %d",
				ErrCorrupt, number, validBytes, offset)
		}
	}
	return validBytes, nil
}

func (l *shardLog) replayRecord(record *LogRecord, location *frameLocation, appliedIndex uint64) {
	if record.IsReset {
		*l = shardLog{}
	}
	l.term, l.vote, l.commit = record.Term, record.Vote, record.Commit
	l.isRolledBack, l.isDiverged = record.IsRolledBack, record.IsDiverged
	l.supersededRebuildsHash = record.SupersededRebuildsHash
	for _, entry := range record.Entries {
		if entry.Index > appliedIndex {
			entry.Data = bytes.Clone(entry.Data)
		}
		l.appendEntry(entry.convertToRaft(), location)
		if entry.Index <= appliedIndex {
			l.getSlot(entry.Index).entry = nil
		}
	}
}
