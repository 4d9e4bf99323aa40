# Unreferenced bytes stay while they may be all that is left of an object

## Problem

If the journals are newer than the data disks, as after a restore from snapshots of different instants, a record can reference bytes that no disk has.
Two deletions then destroyed what was left.

1. The record has been moved by compaction, and the source frame's header or key is damaged on every replica. A liveness check cannot
   look that frame up, and a reference scan compares only locations, so the source was deleted with its intact payload.
2. The record is of an overwrite. The former version is unreferenced, so compaction or the orphan check deleted it within a minute. Both versions were gone.

A forced rebuild gives the mirror image of the second case: the record reverts to a reclaimed version, and the newer bytes are unreferenced.

## Options

| Option | Why not |
|---|---|
| Serve the former version | It is a stale read. |
| Delete nothing while any extent has lost bytes | One lost block would stop all reclamation until someone finds and rewrites its key, and the cluster would fill. |
| Always check the current version of a dead frame's key | A lookup, a row and two lengths for every dead frame, also in a healthy cluster. |
| **Check it only while some bytes are lost** | Chosen. |

## Design

`references.DeletionGuard` is asked by compaction and by the orphan check, after the frames have been proven unreferenced.

| State | Frame with a known key | Frame with an unknown owner |
|---|---|---|
| The records have not been checked since a restart of all nodes or a rebuild | Stays | Stays |
| Some extent that may be referenced is unreadable, or a leader does not answer | Stays if its key references an extent whose length two disks do not confirm | Stays |
| Otherwise | Is deleted | Is deleted |

The state costs one call to each leader of the extent table for a batch of frames, which is answered from its last scan. One retained frame keeps its whole extent.
Live frames are still moved, so the source of a lost move is still copied again. Writing or deleting the lost key ends the retention.

An extent that a reference scan has found unreferenced does not count as lost. Otherwise a damaged extent would retain itself.

## Costs and limits

- No space is freed between a restart of all nodes and the end of the record check, which reads every record once and needs every shard.
- A retained extent is read again at each attempt, about every 40 s.
- The bytes are only kept. No command turns a frame back into an object, though each frame holds its bucket ID, key and payload in clear (docs/extents.md).
- A version that compaction had deleted before the older snapshot is not there to keep.
- A worker of release 0.3 does not ask, so the rule holds once the upgrade is complete.
