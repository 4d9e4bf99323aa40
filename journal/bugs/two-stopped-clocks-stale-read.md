# Two stopped clocks gave stale reads

**Found by** an independent tester of the core (a model). The manual listed it as an assumption, which the requirements do not allow.

**Symptom.** A gateway and a leader in another zone were paused with their clocks stopped, and the key was overwritten. After they resumed,
14 to 31 of 60 reads returned the old version.

**Cause.** A lease counted if two clocks called it valid, and equal stops cancel. A clock that runs over 2% slow has the same effect.

## Options

| Option | Result |
|---|---|
| Take the time from a majority | Rejected by reasoning. It does not cover a slow clock, and each read pays a round to a majority anyway |
| Make `quorum` the default | Chosen. That round proves freshness with no clock at all |
| Change the default alone | Not enough. The leader's mode decided, so during an upgrade a new gateway would take leases from an old leader and its roster |

**Fix.** `quorum` is the default. A gateway in that mode asks for a quorum in every read, which `b42705b` honours, and ignores rosters.
`lease` and `validate` remain for operators who accept their assumptions, and their tests name those modes.

**Tests.** `TestDefaultModeGivesNoStaleAnswerWhenClocksStopInTwoZones` failed 3 of 3 runs before, with nodes in either mode. The mutant
`accept-lease-in-quorum-mode` is the third option. `TestQuorumReadsOfAHotKeyDoNotGrowWithReaders` shows that a hot manifest still costs one request per
gateway every 2 ms, with 500 readers and with 5,000.

## Cost

Every read waits for a round from the leader to a majority, and all reads of a shard go to its leader.
Against `b42705b`, the peak of `mixed` fell by 20%, that of `hot-key` by 20%, and the median GET at 20,000/s rose from 0.9 to 2.2 ms on loopback.
[One machine with leases](../measurements/one-machine-with-leases.md#coherence-modes) has the table. The same build (5821b85) in `lease` mode was within the release's range, so the other fixes on the request path, the
journal's marker, the key lease and the disks' identity check among them, together cost nothing that three runs can show. They were not measured one by one. Nothing was measured on separate machines.
