# A term gap after every recovery that cannot exclude a rollback

## Problem

A recovery that all nine voters answered drew no [term gap](divergence.md), because no voter can hold more than the most current log.
But all holders of an entry may have been rolled back, and two other parties can still know that entry:

- [A voter that joined after the backup](../bugs/raised-generation-deletes-newer-replica.md). The new history reused the lost terms, so that voter took
  a higher generation for its own removal, and deleted the only replica with the writes.
- [A delayed attempt of a lost write](../bugs/delayed-write-after-rollback.md). Its session was lost with it, so it applied again, after a newer version.

## Decision

A replica skips terms unless a majority of the voters is restored or matches its markers. That majority holds every committed entry.
Any other majority includes a replica that has drawn or adopted the gap, so the next leader starts a history with a new ID.
Restarts of processes, and reboots of up to four voters, draw none. Release 0.3 handles such a gap like any other, so no feature gates it.

Each commit request names a hash of the history IDs, and a leader with another refuses it. The gateway then learns the hash and sends
the request again, which is safe while the write is unacknowledged. The hash covers the leader's unapplied entries, because a new
leader queues proposals before it has applied its first one.

| option for the delayed write | verdict |
|---|---|
| Name the leader's term | A refusal for each gateway and shard after every election. |
| Add the gaps to the set of rebuilds | No new field. But after each reboot a gateway would need the root shard for its first write to each shard, and every reply to a read would list all gaps. |
| **A separate hash** | One refusal for each gateway and shard after a gap, a restart of the gateway, a split or a merge, and none in a cluster without gaps. Nodes of 0.3 ignore it. |

## What failed

The first version drew a gap in every such recovery. `TestRebuildFromBeforeAMergeOwnsTheMergedRange` then failed in 3 of 4 runs. The new voters of
a rebuild are neither restored nor intact, so they drew one. A shard does not merge away until all members are known to have passed its last gap,
which takes another heartbeat, and the test merges at once. The first entry after a rebuild has a history ID anyway, so no gap is drawn there.

Each of nine voters also added its gap to the highest term that it had heard, up to 304,000 terms for one reboot. A rebuild assumes that no absent voter
is 524,288 terms ahead. Now a voter adopts a gap that another has drawn.

## Cost of many reboots

| quantity | for each reboot of five or more voters at once |
|---|---|
| Terms | At most 34,816 (`TestOnlyARebootOfAMajorityAddsOneTermGap`). Rebuilds take their numbers from the term, so passing a multiple of 2^20 is harmless, but a gap that ended on one would count as a rebuild. Draws avoid that. |
| State | One gap of about 25 bytes, also in the shards that inherit it. The state is written with each applied batch and sent in each poll: 13 KB after ten years of weekly reboots. Equal lists are compared in linear time. |
| Merges | They wait until every member has the first new entry. All voters have just answered, so that is normally one heartbeat. |

The list is not truncated. Release 0.2 kept 32 gaps, and that gave [false reports](../bugs/histories-with-equal-terms.md). Without a gap, the replicas that precede it
in both histories look alike: either the lost one is deleted, or each must be reported. Joining adjacent gaps would report them, but changes the entry after
the gap, so that a member with the longer list counts as diverged. If the size ever matters, store the list apart from the applied position.
