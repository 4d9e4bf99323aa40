# Elections, leases and restart recovery

## Problem

A shard must serve again within 1.5 s of losing its leader, never serve two leases at once, and survive a
disk that returns with older contents. The Raft library counts ticks, draws its timeouts from `crypto/rand`,
and panics when a follower's log is shorter than its leader believes.

## Departures from the starting design

The alternatives here were rejected by reading the library's source, and were not built.

- **The library is never ticked.** The store keeps every deadline on its own clock and calls `Campaign` and
  `ForgetLeader` itself. Voters campaign in an order that depends on the shard, 25 ms apart, which avoids
  split votes and spreads the first leaders: six shards get six nodes, 2.07 s after the start.
- **The lease does not use `ReadIndex`.** A heartbeat carries its send time and the response echoes it.
  Quorum reads use the same rounds.
- **One resignation message replaces the library's transfer.** It names a successor and says whether the
  leases have ended. It also serves a leader that has lost its majority. Without it, a leader that can send
  but not receive would keep its followers waiting, and they would then wait out a lease that had
  already expired.
- **A follower that has lost entries causes a transfer.** The library never lowers a match index within a
  term. Removing and adding the follower in the local configuration would reset it, but is unsafe with an
  even number of voters and impossible during a joint change.
- **An entry is applied without waiting for the local fsync.** Only acknowledgments wait. A leader with a
  stalled disk goes on committing until it hands over.

In virtual time, a killed, partitioned or deaf leader, a failed disk and a killed zone each cost less than
1.1 s, and a planned transfer less than 20 ms. The lease of 800 ms is the limit, not the election.

## What failed

- **Rejections looped.** A rolled-back follower rejects the append at its recorded match index, and the
  library answers each rejection with the same append. The first seeded run never ended, because virtual time
  could not advance. The leader now drops these rejections.
- **A restart undid a voter replacement.** A commit index is normally stored only with the next entries. With
  a zone down, a replacement succeeded, all six survivors lost power 0.4 s later, and four of six shards
  never elected again: they were back in the joint configuration, whose outgoing half had five live voters.
  A process-level test found it. The commit of a membership change is now synced before it is applied.
- **Pebble spins after a disk fails.** Hiding write errors from it lets the database close, but it still
  retries a compaction whose reads fail, without a pause. One seed in 100 hung on that. Reads of a failed
  store now sleep for 5 ms. A `Fatalf` that never returns is kept only for Pebble's own invariants, because
  such a database can never be closed.

## Checks

Each of 22 rules was removed once (I1, the steps of I3, the parts of I4, the fsync before an acknowledgment,
and the split and merge rules), and a test failed each time. The tombstone rule had no test until then.

## A replaced durability test

The first process-level test of a zone and a journal disk killed every node, removed both, restarted the rest
and expected service. It failed, and must: each of the five remaining voters has only four others to poll (I3).
Its replacement loses the zone and the disk under load, and restarts the survivors after the voter is replaced.

An independent review found the replacement **not as strict** by itself. It is stricter in that the disk is a
leader's and writes are in flight. But its restart comes after a sixth voter has received a snapshot, so it never
reads from five crashed journals alone. The promise test reaches that state only in some seeds.

`TestAcknowledgedWritesSurviveCrashWithLossOfZoneAndJournalDisk` restores the original faults. It expects 503 for
every request, runs `tyto recover --confirm` without accepting data loss, and reads every key back. It passed in
its first run. The two tests together check the durability that the original did. Recovery without an operator
from this one state is not provided, and `docs/guarantees.md` lists it as a limit.

Writing the test exposed two defects. `tyto recover --dir` looked for a node in contact with the controller, so it
could not run once the root shard was lost; the other tests call the admin API directly. And `tyto status`
did not mention `tyto recover`.
