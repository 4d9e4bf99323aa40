package state

import (
	"encoding/binary"
)

// The first bytes of the shard-local keys. Each is followed by a 64-bit ID. Development builds have left an unused row under 'w'.
const (
	revocationPrefix   = 'r'
	sessionPrefix      = 's'
	closedBucketPrefix = 'b'
	fencePrefix        = 'f'
	counterPrefix      = 'c'
	requestPrefix      = 'q'
	tombstonePrefix    = 't'
	versionedPrefix    = 'v'
)

// The IDs under counterPrefix.
const (
	sessionFloorCounter = iota
	fenceWatermarkCounter
	bucketFloorCounter
	tombstoneFloorCounter
	timeBoundCounter
)

func encodeLocalKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), id)
}
