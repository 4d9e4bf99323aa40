# Returning a journal store to the journal disk

## Problem

After a journal disk failed, the node opened a store on a data disk and kept it there, even once the disk was
replaced. Its log syncs then queued behind object bytes for good.

## Options

Only the second was built, and its duration was not measured on a large store.

| Option | Verdict |
|---|---|
| Open an empty store on the journal disk, and let the shards replace the voters | No new code for data, but each shard loses a voter meanwhile. If all nodes restart with new journal disks, they all give up their stores together. |
| **Copy the closed store at start, with its identity** | The voters are only late, as after a long restart. Replacing a disk needs a restart anyway. |

The copy runs after the node has started, because a liveness probe would otherwise kill a long copy every time.
It is synced under a temporary name and renamed with a higher sequence number, so a crash leaves the old store or
a complete new one. The old directory is deleted before the copy opens (see store-replacement.md).
