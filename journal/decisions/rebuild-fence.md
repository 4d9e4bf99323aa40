# Fencing a shard before its rebuild

## Problem

`tyto recover --confirm` chose an origin, rebuilt it, and sent the result to the other four survivors one after another.
Until its turn, each was still a voter of the old membership. With a returning zone they formed a majority and acknowledged
writes, which the snapshots then overwrote. `TestZoneThatReturnsDuringARebuildLosesNoWrite` reproduced that.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Survey again before or after the rebuild | Narrows the race and does not close it. |
| Waive restart recovery on the five, and let Raft elect | No second protocol for this case, but the shard stays at five of nine, and fewer survivors still need a rebuild. |
| A fence that expires, or that the command withdraws | Nobody can know that an unreachable origin has not finished. |
| **A durable, numbered fence that only a rebuild ends** | Chosen. It is the first phase of Paxos, with the new membership as the value. |

## What the fence alone did not cover

- **A second rebuild.** The origin and four spare stores can be a majority of the new voters, while eight old voters
  are on the other side of a partition. So a fence records its new voters, and a later rebuild also fences a majority of them.
- **Half of an even membership** holds every write, but both halves could be rebuilt. It now needs `--accept-data-loss`.
- **An origin that dies.** Returning voters deleted their replicas as soon as they saw its state, which could leave a write on
  that one disk. They now wait until the new voters have committed an entry. So do merges that the origin applied from its log.
- **A command that dies** leaves fenced voters, so they repeat the rebuild themselves.
- **A rebuild from a minority** cannot fence the majority. The rebuilt state records a term gap, so that former voters with
  later committed entries count as diverged and keep them. A survey reports two groups that have not met.
- **A zone that is rolled back loses its fences.** Fenced voters do not answer polls, so the old membership recovered after the absence
  timeout, although an absent origin might have finished. A fenced voter's polls now give the start of the rebuild as its position, which
  becomes the others' floor. If no fenced voter was reachable either, the origin's return made the excluded voters passive while the rolled-back
  ones refused its state, and the shard had no leader again. A result that has committed nothing no longer stops a replica that contradicts it.
  `rebuild_rollback_test.go` has both cases.
- **Voters of protocol version 1 that return after the fences** cannot be fenced, which kept an interrupted rebuild from resuming
  with all nodes up. It now treats them as unreachable, if that loses no write.
- **A frozen shard that is absorbed during its rebuild**, on the offer of a returning voter, had a higher generation than its successor.
  Its replicas stayed, and kept the neighbor's replicas on the same stores from ever applying the merge. The merge entry and the
  tombstone now end it by its ID. `rebuild_stall_test.go` has these two cases.

## Wrong guesses and failures

- A fenced replica first answered polls whose state it ignored. Two such replicas then polled each other without a pause.
- The first test for two groups required that neither leader be a member of the other's group. The new leader is usually a
  member of the old group.
- The test that found the fault no longer fails with `rebuild-without-fence`, since restart recovery was rewritten; the likely
  reason is that its floor now includes the origin's position. `TestRebuildChoosesItsOriginAfterTheFence` cuts the origin off
  from the returning voters, and does fail.

`go test ./internal/journal -run SeededFaultsDuringRebuilds -seed-count 60` runs commands that die at random among returns,
restarts and partitions.
