# What a commit costs, and how entries are batched

The rule for the delay between entries has [changed since](small-writes.md#messages-at-a-low-rate), and [again](journal-messages.md).

## Problem

One shard must take 40,000 commands a second with nine replicas. The cost of an entry does not depend
much on its size: 16 to 32 messages, nine fsyncs and the wake-ups around them.

All figures are from `BenchmarkOneShard` (nine replicas in one process, one virtual disk, memory network,
200-byte commands, CPU summed over the replicas). Other jobs kept the machine at a load of 12 to 85, so
message counts are reliable and CPU differences under 10% are not.

## Each measure by itself

One run each at 40,000 commands a second, four or five variants at the same time.

| variant | CPU µs per command | messages per command | commands per entry |
|---|---|---|---|
| default (two runs) | 47.9, 46.9 | 0.068, 0.072 | 263, 249 |
| no pacing, only the limit of 16 pending entries | 57.3 | 0.724 | 22 |
| batch delay of 1 ms instead of 5 | 53.9 | 0.192 | 87 |
| empty appends after each commit are sent | 46.1 | 0.127 | 267 |
| followers apply every entry at once | 47.8 | 0.073 | 247 |
| no file boundaries in Pebble | 52.1 | 0.070 | 255 |
| tables written in 4 KiB calls | 48.3 | 0.072 | 250 |
| growing log files, not zeroed or reused | 46.9 | 0.070 | 255 |

At this rate Pebble's nine applies dominate. Pacing and the file boundaries show in the CPU. Dropping
the empty appends halves the messages, and shows in nothing else on a memory network. Lazy applying cannot
gain here, because one entry nearly reaches its 64 KiB threshold; it was not measured at lower rates.
Zeroed files save no measurable CPU at 160 fsyncs a second per node. Their runs' mean latency was 62 ms
against 77 ms, on a disk that the parallel runs saturated.

## The first pacing rule was too timid

The delay between entries grows with the number of commands that recent entries held, so that a single
client never waits. The first slope was 0.4 ms per command. At 2,000 commands a second the delay never
grew, and the cluster used more CPU than at 40,000:

| slope | CPU µs per command | messages per command | median latency |
|---|---|---|---|
| 0.4 ms | 1,511 | 9.0 | 1.4 ms |
| 2 ms (chosen) | 597 | 1.6 | 5.0 ms |

The cost is up to 5 ms for each write once a few clients write at the same time, against a limit of 50 ms.

## The tail came from zeroing, not from flushes

p99 was about 50 ms. The first guess was that nine replicas with equal memtables flush at the same
moment. Random memtable sizes gave 45, 46 and 52 ms against 45, 52 and 66, and were dropped. A timeline
then showed that the slow commits followed the start of a segment: every node zeroed its next 16 MiB file at
full speed, at the same moment. Zeroing 256 KiB every 8 ms gave 16.7, 16.9 and 18.7 ms against 47, 50 and
52, in alternating runs.

## File boundaries

Every flush contains the applied index and the shard-local rows, so every file overlapped every earlier
one, and compaction rewrote ascending keys. The first fix, which is the one in the table, ended files
wherever the table or the first key byte changed. The CPU time of the package's tests rose to 123 s,
which is how its flaw was found: a range deletion is cut at each boundary too, so deleting one shard wrote
up to 2,048 files. With four fixed boundaries the tests take 47 s.

## Compactions after splits

Nine nodes that took twelve buckets in turn spent 10% and 23% of their CPU in Pebble's compactions, in one second of each of two runs. Their log showed why. Each split
flushes the memtable, and Pebble compacted level 0 whenever two flushes overlapped. So about 100 KB of new rows rewrote the whole level below: 4 MB there, and up to 256 MiB.

Nine nodes on four shared cores took six buckets of 100 B objects, with 20 GETs for 8 PUTs and `--shard-split-load 5000`, which made about 50 shards in 26 s. Two values are two runs.

| overlapping flushes before a compaction | one node's flushes, MB | its compactions, MB | compactions, share of all CPU | Pebble's point reads, share |
|---|---|---|---|---|
| 2, Pebble's default | 8; 9 | 68; 72 | 13.8%; 13.6% | 7.0%; 6.1% |
| 4 | 10 | 43 | 8.2% | 9.3% |
| **6** | 9; 9 | 22; 24 | 5.0%; 4.8% | 9.3%; 6.7% |

The price is up to four more files for a read or a listing to consult. A point read skips them by their Bloom filters. The cost for listings alone was not measured.
