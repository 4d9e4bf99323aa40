# "Extent has 3 files": a torn first batch, not a missing copy

## Symptom

`TestNodeReturnsWithOlderCopyOfItsDisks/copied_while_running:_false` once failed on release 0.3 after two minutes with `extent … has 3 files`,
although the status was healthy and a scrub had passed. Its logs were not kept. If repair had left an extent short of copies, that would be a loss of redundancy that nothing reports.

## Search

The test ran on 0.3 with five clusters on four cores, and with a log line for every change of a row and every step of compaction.

| Variant | Runs | Failures | Wait for five files |
|---|---|---|---|
| Unchanged | 30 | 0 | 12 to 46 s |
| The second kill follows within 150 ms of the node's reading frames for compaction | 11 | 1 | 13 to 42 s, or forever |

The first guess was a slow deletion. Every run has a dozen extents with three or four files: the first batch of an extent whose fourth disk was on the killed node, or that lost to a standby.
Their writers close them with length 0, compaction deletes the rows, and the orphan check deletes the files. That accounts for the usual wait, but never came near two minutes.

## Cause

The failed run left one file of exactly 32 KiB, which is the smallest piece of a background transfer. Its row was sealed with length 0, its writer was the killed node,
and the reference scan had found no record in it.

1. The first kill leaves sealed extents, which always qualify for compaction. So about 10 s after its restart, the node evacuates some. That is when the test kills it again, and why only this variant failed.
2. Compaction sends a batch in throttled pieces, unlike a PUT. The kill leaves a part of a new extent's first batch on up to four write disks. With three, the message is the original one.
3. The seal finds no complete batch, and records length 0. Repair rightly copies nothing: no byte was acknowledged, and no record was moved.
4. An empty sealed extent is kept until its epoch has ended, up to 23 minutes, so that one watermark fences it in every shard (I14).

The test demanded that every file with bytes gets five copies or disappears within two minutes. The system does not promise that for bytes that it never acknowledged.
The original failure cannot be examined, so this is the one cause that was found for its message, and not a proof that it had no other.

## Options

| Option | Why not |
|---|---|
| Copy the torn bytes | They have no verified frame, and nothing can reference them. |
| Delete such an extent before its epoch ends | It takes a fence in every shard, to free at most four times 4 MiB for each crash some minutes earlier. |
| Lengthen the timeout | It would hide slow repairs. |
| **Exempt exactly these files** | Chosen. |

## Change

`checkFileCounts` still requires five files for every extent, within the same time, unless each of its files verifies up to its end and ends before the first batch does. One file with a
complete batch, or one damaged file, makes the count apply. The status must also be healthy afterwards, which covers an acknowledged batch that was truncated everywhere.

`TestTornFirstBatchOfARelocationGetsNoCopiesAndIsDeletedAfterItsRow` produces the state deterministically, and shows that the files are removed in the end.
