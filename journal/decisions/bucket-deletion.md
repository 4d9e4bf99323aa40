# Deleting a bucket: closed markers instead of open markers

## Problem

Gateways cache bucket IDs so that the root shard is on no request's path. DeleteBucket must still lose no
acknowledged object, and a cached ID must give no answer after the bucket is gone (I13).

## Options

This was reasoned out before the code; only the second was built.

1. **Open markers**, as in the starting design: a shard serves a bucket only while it holds its marker.
   Every shard then needs an "open" command before its first request. And a delayed "open" must not undo
   a deletion, so the shard has to remember closed buckets as well.
2. **Closed markers only** (chosen). Since those are needed anyway, they can do the whole job. A request
   carries the bucket's generation, and a shard refuses it if it was closed for that generation or a later
   one. CreateBucket is one root commit, and cancelling a deletion is one root commit and touches no shard.

The cost is the same in both: a marker per deleted bucket and shard stays for good, 18 bytes and a map
entry. A workload that deletes millions of buckets would need a way to prune them; `known-faults.md` adds one.

## A first version that merges would have broken

It let the close command check that the range is empty and report success. But deduplication keeps only a
status, so the client would not learn which range was checked. And a merge takes the higher of two markers,
so "closed" can come to cover keys that nobody checked. Now closing only sets the marker, and a separate
read verifies marker and emptiness together and says where to continue. Extent fences work the same way.

## A PUT cannot simply follow a new bucket of the same name

Frames name their owner by bucket ID. If a PUT with a stale ID were committed under the new ID, compaction
would look for the record under the old one, find nothing, and delete live bytes. So such a commit returns
`ErrBucketReplaced`, and the bytes are written again.

## Checks

`TestI13DeletionThatRacesAPutLosesNoObject` shifts a PUT across a deletion in 60 steps of 0.5 ms. It fails
when the marker is ignored, and when the check for emptiness is removed.
