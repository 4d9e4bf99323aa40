# Naming the objects behind a loss

## Problem

The status counted unrecoverable extents and named diverged nodes. To learn which objects to write again, an operator had to run `tyto inspect` on every key.
No index leads from an extent to its objects, because that would cost every write.

## Options

Only the last of each table was built, so the others have no numbers.

| finding the objects of an extent | verdict |
|---|---|
| Read the owners' keys from the extent's frames | The frames are what is lost. |
| Let the reference scan of repair return keys | It fences, it decides deletions (I12), and it does not run for a damaged block. A report should not change that code path. |
| Name every object in an unrecoverable extent | An extent packs thousands of objects, and one bad block loses one. An operator would delete intact ones. |
| **Scan the records without a fence, and verify each segment in those extents** | It changes nothing. A page first returns the extents that it references, so a request carries only the few lost ones, however many there are. |

| when to search | verdict |
|---|---|
| In each status request | A search reads every record, and the console asks once a second. |
| Continuously, on the leaders of the extent table | It needs a stored result, and each leader would scan all records. |
| **On the node that is asked, in the background, while the status reports a loss** | A healthy cluster pays nothing. Several nodes that are asked each search; each pauses for half of the time. |

| who sees keys | verdict |
|---|---|
| Every console user | That password is for dashboards, and could not read an object's name before. |
| Only `admin` | A browser would keep the password that creates access keys. |
| **A third user, `console-keys`** | It is read-only like `console`. |

## What the first design missed

- The status already leaked keys to the console's user: a shard's boundary is an object key in hex. Both boundaries now end after the bucket ID for that user, and the error of a search is hidden too.
- A segment that is damaged in every replica can be readable, because a GET takes each block from any replica. So a segment that fails whole is verified again by blocks.
- The first check of fragments counted the intact ones, as `tyto inspect` does. That would name an object whose own data fragment is intact while too many others are lost, so the search decodes as a GET does.
- A disk that does not answer proves nothing, so such an object is `unverified`, not `lost`.

## A run on real processes

Nine nodes on four shared cores held 30,136 objects of 1 KiB. While they were stopped, one extent was deleted on every disk, and another was overwritten in the same places on all five.

| `tyto lost` | objects | against a GET of every key afterwards |
|---|---|---|
| Right after `tyto scrub`; it took 6.5 s | 4,173 | 15 unreadable ones were missing, and 65 listed ones were readable |
| A minute later, twice | 4,123 | The same keys |

- The 15 were in the overwritten extent, which counts as unrecoverable only once a repair has failed. The command now exits with 1 while further extents are unreadable.
- The 65 looked like wrong verdicts. The three that were examined had a second copy in another extent, as after a hedged append, and their records had since been moved. The manual now says to list again before deleting.
- Each `tyto status --dir` asks another node, so it always began a search and printed no object. The first request now waits up to a second.

## Divergence

Two histories have no common record of what happened since they parted. The search lists a key if a diverged replica has a version and the cluster has an older one or none.
So a key that the cluster has deleted since is listed too. A deletion that only the diverged side has looks like a later PUT on the serving side, and is not listed.

After a forced recovery the diverged stores are closed, and their last writes are only in the log. The first version could not read them.

| reading an excluded store | verdict |
|---|---|
| Open it as a store | It would send Raft messages, and change the only copy of that history. |
| List the keys of the commands in its log | A conditional PUT that lost its race is in the log too, and every table format has those. |
| **Apply the log to a batch that is never committed** | The state machine decides, as it would have. A split that is only in the log is skipped, so the later writes of its right half are missed. |
