// Package journal replicates ordered key ranges, called shards, with one Raft group each.
//
// A Store holds the replicas of one node. They share one log, with one fsync per group commit, and
// one Pebble database without a write-ahead log: after a crash the lost writes are applied again
// from the Raft log. The package orders opaque commands and proves reads; the Application gives
// them meaning. docs/journal.md describes the protocol, the timing and the formats.
//
// One mutex per store guards all Raft state. No I/O and no application code runs under it, so
// messages are handled on the goroutine that received them. One goroutine writes the log, and one
// per replica applies entries.
package journal
