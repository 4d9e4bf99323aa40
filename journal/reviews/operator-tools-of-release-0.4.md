# Independent test of the operator's tools and the stored bytes of release 0.4

A tester (a model) ran 8b3806e7.

## Finds

| Name | Effect | Runs; control |
|---|---|---|
| `restore-across-voter-moves-forks-shards` | Two leaders of one shard, stale reads, and loss of writes acknowledged after the restore | 3 of 3, and 2 of 3 with growth alone; control absent |
| `restore-leaves-undeletable-lost-objects` | "Data is lost" for keys that no request can address | 2 of 2; control absent |
| `restore-across-split-needs-forced-recovery` | Unchanged objects give 503 until `--accept-data-loss`. docs/guarantees.md admits it; the procedure does not | 2 of 2; control absent |
| `lost-omits-diverged-self-copy` | `tyto lost` exits with 0 and omits a lost write | 3 of 3; control absent |

The first three need a restore from snapshots of different instants, and the last a forced recovery. I found nothing that takes only plain use or an ordinary fault.

## Tried without a further find

Each run compared the bytes of every object that was written before the first snapshot. Where a split was lost, that comparison followed a forced recovery.

| Test | Runs |
|---|---|
| One snapshot for each node or disk, in random order over 35 to 80 s, under load, with splits. Two runs added merges, versions, encryption, encoding and deleted keys, and one of those growth | 4, on 9, 12, 12 and 18 nodes |
| The node with the newest snapshot starts after the cluster has served and taken writes; a split or a merge lies between the snapshots | 3. It was reported as diverged, and no answer was wrong |
| A backup that stops, copies and starts each node, for longer than `--voter-grace-period` | 2, on 12 and 15 nodes |
| "To keep the history of the named nodes" after a forced recovery, with the code 2+4 and deletions on both sides | 1. Every object was readable, and the scrub passed |
| Reading: the repair, orphan checks and scrub of fragments; seals; retention; lost moves; moves in content, layout and segment rows; decommission; `tyto restore`; `tyto lost` | I found no way to delete referenced bytes |

I ran no load with random kills, pauses and partitions, and no upgrade. Earlier testers had done both without a find.

## Seen, and not followed

- In 2 of the runs with voter moves between the snapshots, the status still said "rolled back to before it had its voters" at the end, after 20 to 30 s, with shards at 6 of 9 voters. One was the backup of stopped nodes, on 15 nodes.
  The restore procedure does not mention this state. I did not try the action that the status names.
- In that run, a shard first waited for its later voters, and then served with an earlier membership. That may be a second way to the fork.

## Leads not tried

- The fork with the voter moves that precede a merge, or that follow a split. In a large cluster they need no growth and no decommission.
- A bucket that is deleted between the snapshots, or whose row a forced recovery loses, should leave the same undeletable records. If their bytes survive, they should take space for good, with no report.
- The root shard is older than an object shard, and PutBucketVersioning lies between them. Versions should be hidden, and `tyto lost` should call them uploads.
- `tyto lost` omits a lost PutObjectTagging, and every diverged version that is not current (internal/loss/divergence.go).
- `checkLossesAreKnown` (internal/admin/lost_objects.go) compares two counts. An unrecoverable extent that still lists a complete copy can hide an unreadable one, and the exit code is then 0.
- Snapshots that span the end of an epoch, or of a retention.
- `tyto decommission` does not check whether the node has diverged.
- An encoding that finds damage in every replica reports none of them (`scanExtent`, internal/extent/encoder/encoder.go), so it should fail until a read or a scrub does.
