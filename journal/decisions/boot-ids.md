# Binding votes and acknowledgments to boots

## Problem

A replica stays passive for 2 s after a start, and a leader or candidate counted no response older than that. The age came from the
receiver's clock. If a hypervisor stops that clock, the receiver can count a response whose sender has since been rolled back
and has recovered from voters that did not have the entry yet. The entry is then committed on four disks, or a term has two leaders.
This was found by reading. `TestI3LeaderWithAStoppedClockCountsNoAcknowledgmentOfAnEarlierBoot` and its counterpart for votes reproduce it.

## Options

| option | verdict |
|---|---|
| Each response carries only its sender's boot ID | The leader may never hear from the new boot. `WITHOUT_I3_BOOT_VECTOR` in `spec/boot_ids.pml` gives the counterexample. |
| Confirm each commit with another round | One more round trip for every write. Not built. |
| Vectors of random boot IDs | A mismatch does not say which side is outdated, so old knowledge would depose healthy leaders. Not built. |
| **Vectors of ordered boot IDs**, known as crash vectors | Every majority includes a voter that answered the new boot's poll, and its response voids the old one. |

A rolled-back disk cannot count boots. A boot ID starts from the wall clock, and a replica that is told of a higher one raises its
own and polls again. An ID that is raised after recovery is announced once, without waiting for a quorum. Its successor is certain to be
higher only if a reporter heard that announcement or the wall clock has caught up.

A follower sends its vector only until a heartbeat echoes the digest. In the steady state, a response and a heartbeat each grow by 10 bytes.
The library cannot lower a match index, so a leader that has counted a void acknowledgment resigns. The age limit stays,
because voters of protocol version 1 have no boot IDs.

## The other uses of time in I3

The restart wait, the absence timeout and the expiry of a floor only last longer on a stopped clock. A pause with a running
clock could have ended the absence timeout without a single poll, so it restarts whenever five voters have not answered within 2 s.

## Checks

`spec/boot_ids.pml` has no violation in 505,817 states. It also shows that a recovering replica must discard the report
of a voter that restarts afterwards, which matters only when several voters restart together.
