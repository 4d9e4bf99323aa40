// Package coherence decides when a gateway may serve a cached object record. It holds both sides of
// the protocol as state machines without I/O, goroutines or timers; package metadata connects them to
// the network and the journal.
//
// A record is served with one of two proofs:
//
//   - A validation: the shard leader confirmed the record after the read arrived. A Queue batches
//     and shares validations, and Leader answers most of them without reading storage.
//   - A key lease: the leader promised to invalidate the record before it proposes a write to the
//     key. A key lease counts only while the gateway's short session lease with that leader is valid.
//
// The invariants, which docs/consistency.md explains and spec/ models:
//
//   - I5: a read shares only a validation that is sent after the read arrived.
//   - I6: a session lease never outlasts the leader lease that granted it.
//   - I7: a write is proposed only after each holder of the key has acknowledged its invalidation, or
//     the session lease that it held has expired. No lease is granted while a write is in progress.
//   - I8: a gateway uses a renewal only after all earlier invalidations, and ignores a grant that an
//     invalidation has overtaken.
package coherence
