package metadata

import (
	"bytes"
	"crypto/md5"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
)

// Nearly every read of a hot key finds a version that its gateway has not seen. To save it the round
// trip to an extent, the writer offers the body to the leader, which returns it with the record. This
// is only a cache: the bytes are durable in extents, and the reader verifies them.
const (
	maxOfferedBodySize = 32 << 10
	// bodySlotCount exceeds the versions that are between offer and overwrite at any moment.
	bodySlotCount = 1024
	// A gateway offers a body if it wrote the same key less than offerWindow ago.
	offerWindow = 100 * time.Millisecond
)

var offerBodyMethod = rpc.NewMethod[BodyOffer, rpc.Empty](0x0382, rpc.ClassMetadata)

// bodyTable is a leader's direct-mapped cache of offered bodies.
type bodyTable [bodySlotCount]atomic.Pointer[BodyOffer]

func (t *bodyTable) findSlot(writeID []byte) *atomic.Pointer[BodyOffer] {
	return &t[xxhash.Sum64(writeID)%bodySlotCount]
}

func (t *bodyTable) add(offer *BodyOffer) {
	if len(offer.Body) <= maxOfferedBodySize {
		t.findSlot(offer.WriteId).Store(offer)
	}
}

// find returns the body of a stored record, or nil.
func (t *bodyTable) find(record []byte) []byte {
	var object Object
	if decodeRecord(record, &object) != nil {
		return nil
	}
	if offer := t.findSlot(object.WriteId).Load(); bytes.Equal(offer.GetWriteId(), object.WriteId) {
		return offer.GetBody()
	}
	return nil
}

// recentWrites is a gateway's direct-mapped record of the keys that it wrote last.
type recentWrites [bodySlotCount]struct {
	hash atomic.Uint64
	time atomic.Int64
}

// add records a write and reports whether the key had another within offerWindow.
func (r *recentWrites) add(hash uint64, now clock.Instant) (isRepeated bool) {
	slot := &r[hash%bodySlotCount]
	previousHash, previousTime := slot.hash.Swap(hash), clock.Instant(slot.time.Swap(int64(now)))
	return previousHash == hash && now.Sub(previousTime) < offerWindow
}

// OfferBody speeds up the reads of a key that is overwritten rapidly, and does nothing for other keys.
// Call it just before PutObject, with the whole body of a single PUT.
func (c *Client) OfferBody(bucket *Bucket, key string, writeID, body []byte) {
	if len(body) > 0 && len(body) <= maxOfferedBodySize && c.lookups.recentWrites.add(coherence.HashKey(bucket.Id, key), c.clock.Now()) {
		address := c.router.Find(keys.EncodeObject(bucket.Id, key)).GetAddress()
		// Without the offer, readers fetch the body from an extent.
		_ = offerBodyMethod.Send(c.transport, address, &BodyOffer{WriteId: writeID, Body: body})
	}
}

// cacheBody adds a body from a lookup reply to the block cache if it has the object's MD5 (I11).
func (c *lookupClient) cacheBody(object *Object, body []byte) {
	if len(body) > maxOfferedBodySize || uint64(len(body)) != object.Size || len(object.WriteId) != len(extent.WriteID{}) {
		return
	}
	if digest := md5.Sum(body); bytes.Equal(digest[:], object.Md5) {
		c.blocks.Put(extent.WriteID(object.WriteId), 0, bytes.Clone(body))
		c.bodyCount.Inc()
	}
}
