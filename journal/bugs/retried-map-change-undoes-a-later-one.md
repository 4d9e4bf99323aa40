# The retry of a map change undid a later change

**Found by** CI, in one run of `TestCancelEndsARunningDecommission` on a slower machine.

**Symptom.** `tyto decommission --cancel` exited with 0, but the node was draining again, and the first command never ended.

**Cause.** The controller commits a change, and then waits up to 2.5 s for the nodes that it believes to be up. The caller's first attempt times out
after 1.5 s, and it sends the change again. The test had just killed a node, so every drain was sent twice. A cancellation in the first second was
sent twice too, and its retry came last. One between 1 and 1.5 s was not, so the retry of the drain came last.
On 12 processes, a kill, a drain and a cancellation 1.2 s later showed the symptom in both of two runs, and in neither of two after the fix.

The first guess was that the command's poll started the drain again, as in [an earlier bug](decommission-cancel-ignored.md). It does not.

Every change that can be reversed had the fault:

| Retry of | Undid |
|---|---|
| A drain | Its cancellation |
| A cancellation | A new drain |
| `key set-grants` | A later `set-grants`, so a key regained access after an acknowledged restriction |
| A removal | Nothing, but it could rely on a scan from before a cancellation and a new drain |

A revoked key cannot be added again, and the release of a deletion hold names its epoch.

**Fix.** The map counts the changes of each node's `draining` and of each key's grants. A request has the count that its sender read.
With another count, it succeeds only if it changes nothing, and is otherwise refused.

| Rejected | Why |
|---|---|
| A longer attempt or a shorter wait | A lost reply or a failover still causes a retry |
| Request IDs in the controller's memory | A failover loses them |
| A condition on the map's version | Splits and the changes of other nodes would refuse a command |
| Success for an outdated request, as if it had come first | After a stale read, a restriction of grants would be acknowledged and dropped |

**A gap in that fix,** found by a tester (a model): a command that changed nothing did not count. So an interrupted widening of grants on a slow node still applied after a `set-grants` that restated the
narrow ones, in 5 of 5 attempts. A drain could likewise follow a cancellation that had exited with 0. Both such commands now advance a count that is current, and their own retries stay without effect.

**Cost.** A few bytes in the map. Of two commands that change the same node or key at once, one can fail. The counts advance only once every node has protocol version 5.

**Test.** `TestRetriedMapChangeDoesNotUndoALaterOne`, `TestRetriedDrainChangeSucceedsOnlyUntilALaterOne`, `TestRestatedGrantsRefuseADelayedChange`, `TestCancellationOfNoDrainRefusesADelayedOne`.
