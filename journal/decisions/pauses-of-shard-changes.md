# Pauses of splits and moves

## Problem

On 120 machines, keys had gaps of 1 to 4 s without a fault, while shards split and moved. A lake moves to new prefixes all the time, so that happens beside the full load.
The first suspect was that a snapshot's ingestion stalls all shards of its store. **It was the smallest of three causes found.** The model shows gaps of over 1 s, and none of 4 s.
In a later run, the steps with a p99 of seconds each had one starved client.

## A split into eight parts

`go test ./internal/metadata/client -run ShardChangeModel -v -change-model-runs 6` runs the real stores and gateways in virtual time. Each link draws a log-normal delay every 10 ms, and a disk operation
takes 1 to 3 ms, except on Pebble's manifest. Each part gets a GET and a PUT every 20 ms. The figures are the longest request of a part in ms: the median and the maximum over the parts of 6 runs.

| | round trip 3 ms: GET | PUT | round trip 30 ms: GET | PUT |
|---|---|---|---|---|
| No change | 19, 23 | 25, 31 | 173, 231 | 193, 216 |
| A voter moves | 20, 33 | 25, 34 | 188, 212 | 167, 193 |
| The leader moves, before | 38, 51 | 27, 38 | 334, 363 | 222, 252 |
| The leader moves, with 1 | 32, 53 | 27, 40 | 318, 365 | 228, 274 |
| Split, before | 95, 185 | 99, 184 | **820, 1,182** | 614, 1,094 |
| With 1 and 2 | 61, 96 | 79, 120 | 641, 1,082 | 642, 1,013 |
| With 3 too | 59, 77 | 76, 133 | 429, 660 | 296, 365 |
| With 4 too | 59, 81 | 75, 111 | **316, 427** | 301, 346 |

1. **Quorum reads continue until the leader has flushed the split.** They had stopped with the leases, for a commit and a flush. In the leader's term no follower learns of the commit before the leader has applied it (I16),
   so the new shard has no replica yet. A later term fails the read's proof. But those reads hand out stamps, which the old leader would go on validating for keys that it has given away. So the stamps end a second time
   when the handle closes; without that, `TestRecordReadDuringASplitIsNotValidatedByTheOldLeader` gets a stale read. Followers also go on confirming read rounds while they reopen the shard.
2. **The split names the new shard's first candidate,** which skips the pre-vote. The voters open the shard at different times, and campaigned 25 ms apart. So a campaign could reach too few of them or meet another, and
   was repeated after 200 ms or more. A store now keeps the candidate's request until it has opened the shard.
3. **All seven splits are proposed in one message, and applied with one flush.** They had run in series, 50 ms apart. Each made the gateways' routes stale, and a gateway needs two or three round trips to correct one,
   so the low keys could starve for the whole series. They are still seven entries, which release 0.4 applies one by one. A leader that applies only some of them stays suspended.
4. **A misrouted lookup is answered with the shard of a requested key.** The hint described the start of the gateway's route, so the gateway learned the eight parts one round trip at a time.
   The model first missed that, because it read by the query that listings use. So did the test of the stamps, whose mutant survived.

The first version of 2 took the successors in turn. Two tests of recovery then failed, because they assume that the voter of rank 0 leads the new shard. In one, bytes in flight from another leader reached a zone that was to lack them, and the value was right.
The candidate is now the healthy voter of lowest rank, which spreads the leaders as well.

What remains is the followers' flush, the election, and the first read round. **Hints that name the candidate or the successor before it has won gained nothing,** and were dropped. They were expected to save
one or two round trips. At 30 ms the median of the longest GET was 328 ms in a split and 318 in a move, against 316 and 318 (10 runs).

## Stalls of a whole store

Both were measured on one virtual disk with ext4 and four cores of a busy machine, in three alternating runs. The figure is the longest write to the database by another shard. By the code, reads and the store's mutex wait for neither.

| | before | now | test and flag |
|---|---|---|---|
| Eight durable writes at once, with 90,000 unflushed rows | **82 to 249 ms** | under 0.3 ms | `FlushStall`, `-flush-stall-runs 4` |
| A snapshot of 2,000 rows, beside 3,000 rows a second: the medians of 20 | 6 to 12 ms | 0.1 to 1.5 ms | `SnapshotStall`, `-stall-snapshots 20` |
| The maxima | 14 to 28 ms | 1.5 to 5.4 ms | |

**Concurrent flushes stopped all writes.** Pebble stops them when its queued memtables reach four times the memtable size, and it counts an almost empty one in full. Each split, removal and snapshot forced a flush, which queues one.
So when the parts of a split left their common voters, the fourth removal blocked every shard until the first flush had ended, which takes the longer the less CPU a machine has. Callers now share the next flush.

**An ingestion no longer flushes.** A snapshot's file reached from the shard's descriptor to its last table, across the rows of other shards, so it always overlapped the memtable. The [flush ahead of it](new-bucket.md#a-move-stalled-the-other-shards-of-its-target)
had only made the blocking one short. The receiver now cuts such a file into one table for each span, and omits the spans that are empty on both sides. Writes wait only for the sync of the manifest.

| option | why not |
|---|---|
| The sender cuts the files | Ten calls in series instead of one, or a new protocol version. |
| Small snapshots as one batch | Later commits wait until its rows are in the memtable. Several batches would not be atomic. |
| Pebble's ingestion behind the memtables | Not durable without a write-ahead log. |

The cost is that the receiver decodes and encodes the files that cross a span, usually the first and the last, and syncs three or four files for a small shard instead of one.
