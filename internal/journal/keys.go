package journal

import (
	"bytes"
	"encoding/binary"

	"github.com/tyto-store/tyto/internal/topology"
)

// The first byte of each database key.
const (
	identityPrefix  = 0x00 // Alone: the format version and the store ID.
	bootstrapMark   = 0x01 // Alone: present once Bootstrap has run.
	statePrefix     = 0x02 // Followed by a shard ID: its ShardState.
	localPrefix     = 0x03 // Followed by a shard ID and a shard-local key.
	tombstonePrefix = 0x04 // Followed by a shard ID: the generation that removed the replica.
	removedPrefix   = 0x05 // Followed by a shard ID: the last ShardState of a removed replica with a term gap.
	fencePrefix     = 0x0A // Followed by a shard ID and a rebuild number: a RebuildFence.
	tablePrefix     = 0x10 // Plus a Table, followed by an application key.
)

// span is the range [lower, upper) of database keys.
type span struct{ lower, upper []byte }

func (s span) isEmpty() bool { return bytes.Compare(s.lower, s.upper) >= 0 }

func makeStateKey(shard topology.ShardID) []byte {
	return binary.BigEndian.AppendUint64([]byte{statePrefix}, shard)
}

func makeTombstoneKey(shard topology.ShardID) []byte {
	return binary.BigEndian.AppendUint64([]byte{tombstonePrefix}, shard)
}

func appendLocalKey(buffer []byte, shard topology.ShardID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, localPrefix), shard), key...)
}

func appendTableKey(buffer []byte, table Table, key []byte) []byte {
	return append(append(buffer, tablePrefix+table), key...)
}

// makePrefixSpan returns the keys that start with prefix, whose first byte is below 0xFF.
func makePrefixSpan(prefix []byte) span {
	upper := bytes.Clone(prefix)
	for upper[len(upper)-1] == 0xFF {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	return span{prefix, upper}
}

// makeTableSpan returns the part of [lower, upper) that shard owns in table. An empty upper is no bound.
func makeTableSpan(shard *topology.Shard, table Table, lower, upper []byte) span {
	if bytes.Compare(lower, shard.StartKey) < 0 {
		lower = shard.StartKey
	}
	if len(upper) == 0 || len(shard.EndKey) > 0 && bytes.Compare(upper, shard.EndKey) > 0 {
		upper = shard.EndKey
	}
	buffer := appendTableKey(make([]byte, 0, len(lower)+len(upper)+2), table, lower)
	boundary := len(buffer)
	if len(upper) == 0 {
		table++
	}
	buffer = appendTableKey(buffer, table, upper)
	return span{buffer[:boundary:boundary], buffer[boundary:]}
}

// listShardSpans returns everything that a replica of shard stores, in key order.
func listShardSpans(shard *topology.Shard) []span {
	spans := []span{makePrefixSpan(makeStateKey(shard.Id)), makePrefixSpan(appendLocalKey(nil, shard.Id, nil))}
	for table := range Table(TableCount) {
		spans = append(spans, makeTableSpan(shard, table, nil, nil))
	}
	return spans
}

func haveOverlap(first, second *topology.Shard) bool {
	return first.Contains(second.StartKey) || second.Contains(first.StartKey)
}
