package server

import (
	"strings"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
)

// These bound a recordTable to about 40 MB.
const (
	recordSlotCount      = 1 << 16
	maxStampedRecordSize = 512
)

// stampedRecord is a record that a leader read from storage. It is immutable. Like a gateway's copy,
// it is current only while coherence.Leader confirms its stamp, so no write needs to remove it.
type stampedRecord struct {
	bucketID uint64
	key      string
	record   []byte
	stamp    coherence.Stamp
}

// recordTable is a direct-mapped cache for all shards that a node leads. It lets the first reads of a
// key by all gateways share one read from storage.
type recordTable [recordSlotCount]atomic.Pointer[stampedRecord]

// add keeps record, which must not be modified afterwards.
func (t *recordTable) add(hash uint64, item *metadata.LookupItem, record []byte, stamp coherence.Stamp) {
	if len(item.Key)+len(record) <= maxStampedRecordSize {
		t[hash%recordSlotCount].Store(&stampedRecord{bucketID: item.BucketId, key: strings.Clone(item.Key), record: record, stamp: stamp})
	}
}

// find returns some version of the item's record, or nil.
func (t *recordTable) find(hash uint64, item *metadata.LookupItem) *stampedRecord {
	if found := t[hash%recordSlotCount].Load(); found != nil && found.bucketID == item.BucketId && found.key == item.Key {
		return found
	}
	return nil
}
