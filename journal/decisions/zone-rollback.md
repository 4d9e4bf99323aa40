# Recovery after a whole zone is rolled back

## Problem

Zone c is down, and a write commits on a and b. Zone a returns from snapshots, together with c, while b runs. Each of the six
took the fifth-lowest of any five reports as its floor, so they vouched for each other, elected a leader and served the old
version. The argument for that rule, that any five others include a holder, assumes that the five have lost nothing.

`TestRolledBackZoneAndLaggingZoneKeepAcknowledgedWrites` shows it. So does `TestCorruptLastFrameInOneZoneLosesNoWrite`, with one flipped
bit in each of three logs. The seeded faults had missed it because they rolled back one store, after all had caught up.

No rule can be both safe and available here. Six restarted voters cannot tell whether the silent zone is dead and they are
complete, or it holds a write that three of them have lost. The first case must recover unattended. So the aim is that
no reachable holder is ignored, and that [a loss is noticed](divergence.md).

## Options

Only the last was built.

| option | verdict |
|---|---|
| Wait for all nine | Safe, but a restart with a zone down never ends. |
| The highest of the first five reports, or of those that arrive within 2 s | Five can answer before any holder does, and a holder may start seconds later. |
| Require the highest applied position | A write is acknowledged when only its leader has applied it, and that leader may be rolled back. |
| Count by zones, assuming that at most one is rolled back | Saves the wait if exactly one voter is missing, but loses a write with a zone and one more disk rolled back. |
| **Trust only restored voters, and otherwise take the most current reachable log after waiting for the silent ones** | Needs no knowledge of zones. A restart of up to four voters, or of all nine, waits no longer than before. |

The cost is the absence timeout, whenever fewer than five voters stayed up and one is missing. In virtual time, six restarted
voters have a leader after 17.1 to 17.3 s, of which 15 s are the timeout. That value is a choice: it covers nodes that
start seconds apart, and is paid only after an outage of the whole shard. Elections without a restart use none of this.

## What "reachable" had to include

Each row has a failpoint and a test that fails with it.

| case | rule |
|---|---|
| Zone a starts long before c, and b shortly after c | The timeout counts only while five voters answer. |
| A holder's store takes longer than the timeout to open | It answers polls meanwhile. |
| Holders can send but not receive | Polls describe the sender. |
| Holders reach only the lagging zone, which has no floor if it never restarted | Reports relay the highest log that the sender has seen. One hop only, so a position cannot circulate after its holder has died. |
| All of b's voters were replaced, and a and c know only the old ones | A newer tombstone counts as silence, during which the successors' polls arrive. |
| The holder of the highest log dies with an uncommitted suffix | Its log expires from the floor. What it had applied does not. |
| A holder returns after the timeout, before any election | The floor is provisional until a leader has verified the log. The first version only ever lowered it. |

## What remains

A holder that is heard but cannot be elected blocks the shard, although its suffix may be uncommitted. Copying its log without
electing it would end that, and was not built.

## Checks

`spec/recovery.pml` has no violation in 390,328 states, and a counterexample with the former rule. `TestSeededFaultsWithZoneRollbacks`
rolls back a zone behind splits, merges and replacements while another lags.

## Two waits in series

Simulation seed 202372, the one failure in 3,120, was not serving 30 s after its faults had stopped. A zone was lost, the other six
nodes had restarted, and two of them had missed a split. They could take the new shard only after the parent had outwaited the lost zone, 16 s,
and the new shard's own 15 s began only then, because silence counts from the first quorum of answers. Each further missed split would add 15 s.

Silence is a property of a store and not of a shard. A store now remembers whom a recovery has outwaited, until that store sends anything or for
15 s. Another replica then waits only 4 s for it, which lets the voters relay a log that only they can reach
(`TestAbsentZoneIsOutwaitedOnceForAParentAndItsChild`).

The price, found in review: a holder that has been absent for over 15 s and returns 8 s after the parent's election is now too late for the child, and
reports a divergence or, for its last commits, logs one. The second full wait would have kept its write.
