# Deleting a replica needs a proof

## Problem

Scrub deleted every file that the extent table did not list. A row and the records that reference its bytes are in different
shards, so the loss of one shard of the table destroyed objects whose records and five copies were intact.
`TestReplicasOfAReferencedExtentOutliveTheirRow` showed it. Reading every path that deletes found more of the kind:

| Row | What deleted referenced bytes |
|---|---|
| Missing | Scrub, all copies |
| Older list of disks | Scrub, every copy that had moved. Repair, when it dropped a sixth copy on the word of a row whose other copies were gone |
| Older length | Compaction proved the shorter length dead, and deleted whole files |
| Open again | If the copies had moved, scrub deleted them, and the seal found an empty extent |

A seal and the cut of a last batch change only the row. No path truncates a file.

## Options

| Option | Verdict |
|---|---|
| Restore every missing row, and leave the proof to compaction | After a zone outage, each extent that was compacted meanwhile would return with one or two copies. Repair would urgently copy garbage, and the status would be unhealthy. Not built. |
| A tombstone for each deleted row | Tombstones revert too, need their own collection, and do not exist for the release's orphans. Not built. |
| The node with the file fences the owners' shards and asks them; it restores the row only for a live frame | Chosen. Garbage costs one scan of headers and keys, and no write to the table. |

A deletion now carries the length that its sender has proven. Files with an unacknowledged last batch are longer than their rows, so
compaction's deletion is refused for them. The store remembers the proven length, and the next pass reads only the tail.
A node of the release sends no length, so an upgraded disk refuses its deletions and makes the proof itself. A disk that still
runs the release deletes as before.

A restored row is empty and sealed, with all copies unexamined. That reuses the code for [late replicas](late-replicas.md), and needs no new field.

## Wrong guesses

- The first version asked for a live tail to be examined in every pass. A tail that is referenced but corrupt cannot lengthen the extent, so
  the disk became unexamined every 30 s. `TestCorruptReplicaThatReturnsFirstDoesNotEndTheWait` failed in 17 of 30 runs. A listed tail is now
  checked once for each length and process.
- It also remembered the length of a refused drop. That proof is about other copies and can stop being true, so only deletions without a row are remembered.

## Frames with an unknown owner

If no copy verifies a frame's header or key, its shard is unknown, and only a scan of all records could prove it dead. The first version
kept such files only if four copies contained the frame, and took it for a torn write beyond a final length. Readers need neither header
nor key, so that deleted readable objects: `TestFrameWithAnUnknownOwnerIsKeptOnAnyNumberOfCopies` failed in five of its six cases, once with
all five copies. An unreadable sector looks the same as damage, so one transient read error was enough to delete the last copy.

Now a file is deleted only if each of its frames is proven dead or is truncated in every copy. That alone leaked garbage whose only
remaining copy has a damaged header or key, so a [scan of all records](reference-scan.md) now decides those files.
Three tests that expected the deletion of unparsable bytes now use a
truncated header or a damaged payload.
