package workload

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
)

const (
	keysPerChunk = 1 << 12
	maxKeyCount  = 1 << 28

	directoryDigits = 9
	indexDigits     = 9
	partitionDigits = 9
	// tableCount is the number of top-level prefixes over which a lake's traffic is spread.
	tableCount = 16
)

// keySpaceID selects one of a client's key spaces.
type keySpaceID uint8

const (
	dataSpace keySpaceID = iota
	manifestSpace
	probeSpace
	keySpaceCount
)

// keySpace is a growing sequence of keys named RUN/TABLE/LABEL-CLIENT-DIRECTORY/INDEX. Inside one
// directory, or with one table, the order of the names is the order of the indexes. The keys of a
// partition are named RUN/TABLE/partition-NUMBER/LABEL-CLIENT-DIRECTORY/INDEX.
type keySpace struct {
	id keySpaceID
	// prefixes holds the name up to DIRECTORY, per table.
	prefixes         []string
	keysPerDirectory int
	// isRemote marks the keys of another client, which checks the observations of them.
	isRemote bool

	partitions partitionTable

	count  atomic.Int64
	chunks [maxKeyCount / keysPerChunk]atomic.Pointer[[keysPerChunk]keyChecker]
}

func newKeySpaces(runID string, clientIndex int, isRemote bool, definition *definition) (spaces [keySpaceCount]*keySpace) {
	for id, layout := range [keySpaceCount]struct {
		label                        string
		tableCount, keysPerDirectory int
	}{
		dataSpace:     {"data", definition.tableCount, definition.keysPerDirectory},
		manifestSpace: {"manifest", 1, manifestCount},
		probeSpace:    {"probe", definition.tableCount, 1},
	} {
		space := &keySpace{id: keySpaceID(id), keysPerDirectory: layout.keysPerDirectory, isRemote: isRemote}
		for table := range layout.tableCount {
			space.prefixes = append(space.prefixes, fmt.Sprintf("%s/%x/%s-%d-", runID, table, layout.label, clientIndex))
		}
		spaces[id] = space
	}
	return spaces
}

// allocateKey returns a key that has not been used.
func (s *keySpace) allocateKey() key { return key{s, int(s.count.Add(1) - 1)} }

func (s *keySpace) getCount() int { return int(s.count.Load()) }

func (s *keySpace) getDirectoryCount() int {
	return (s.getCount() + s.keysPerDirectory - 1) / s.keysPerDirectory
}

// appendDirectory appends the name of a directory without its final slash.
func (s *keySpace) appendDirectory(buffer []byte, directory int) []byte {
	prefix := s.prefixes[directory%len(s.prefixes)]
	if partition := s.partitions.findPartition(directory * s.keysPerDirectory); partition > 0 {
		labelOffset := strings.LastIndexByte(prefix, '/')
		buffer = append(append(buffer, prefix[:labelOffset]...), "/partition-"...)
		buffer = appendPadded(buffer, partition, partitionDigits)
		prefix = prefix[labelOffset:]
	}
	return appendPadded(append(buffer, prefix...), directory, directoryDigits)
}

func appendPadded(buffer []byte, number, width int) []byte {
	var storage [20]byte
	digits := strconv.AppendInt(storage[:0], int64(number), 10)
	return append(append(buffer, "0000000000"[:width-len(digits)]...), digits...)
}

// key names one object.
type key struct {
	space *keySpace
	index int
}

func (k key) getDirectory() int { return k.index / k.space.keysPerDirectory }

func (k key) appendName(buffer []byte) []byte {
	return appendPadded(append(k.space.appendDirectory(buffer, k.getDirectory()), '/'), k.index, indexDigits)
}

func (k key) String() string { return string(k.appendName(nil)) }

func (k key) getChecker() *keyChecker {
	chunk := &k.space.chunks[k.index/keysPerChunk]
	if chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([keysPerChunk]keyChecker))
	}
	return &chunk.Load()[k.index%keysPerChunk]
}
