# A link delay that had ended made the next failover take 4.7 s

**Found by** a tester (a model), in 4 of 4 runs. One zone's messages were delayed by 1.2 s for 6 s. A second after that had ended, another zone was paused, and requests through the third got 503.

**Cause.** A store whose round trips rise extends its election timeout by up to 4 s, so that a shortage of CPU causes no elections. The extension halved only every 7 s, whatever the round trips did.
The voters of the healed zone refused pre-votes for that long.

**Fix.** The slow decay applies only while the round trips are still raised, where it bridges the dips of an overload. Once they are normal, the extension halves in two ticks.

That alone passed a test with a gap of 2.5 s, and the tester's script still took 4.7 s. With a gap of one second, the leader's last heartbeat had set the deadlines under the full extension, and nothing renewed them.
The deadlines now shrink with the extension, and a round trip that falls sharply makes the store ping all voters at once.

**Rejected.** A cap of 2 s would weaken the protection during an overload, and still miss the promised 0.8 s. Telling a shortage of CPU from a slow link by the process's own scheduling delays would keep the bug on any busy machine.

**Cost.** A tester (a model) delayed all links between zones by 600 ms for one second in every three. Ten bursts deposed 28 to 40 leaders, against 0 to 2 in release 0.4, because the extension is gone after each gap. No request failed.
Bursts of CPU overload showed no such effect. Keeping the slow decay for the leader's own check, and shortening only the followers' deadlines, has not been tried.

**Test.** `TestFailoverAfterALinkDelayHasEnded`, which fails with the failpoint `keep-margin-after-overload`. `TestOverloadedStoresKeepTheirLeaders` is unchanged.
