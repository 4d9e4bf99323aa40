# A delayed attempt of a write applies again after a rollback

**Found by** a developer (a model), from the code of [the fix for rebuilds](delayed-write-after-rebuild.md). It was not shown on real processes.

**Symptom.** Eight voters acknowledge a deletion while the ninth is cut off. They reboot with older journals, and the shard resumes without the deletion, as documented.
The ninth then leads, acknowledges a PUT, and receives a copy of the deletion's request. It deletes the new version, in 8 of 8 runs.
After `tyto recover --assume-intact-disks`, the same request is refused, because that is a rebuild and changes the hash.

**Cause.** The rollback loses the session that recorded the write. A recovery in which all nine voters answer leaves no trace in the shard's state.

**Limit of the test.** It sends the request again itself. With a gateway's own attempt in a blocked connection, the bug did not occur in one run,
probably because a connection that owes an answer is closed after 3 s.

| considered | why it was not built at first |
|---|---|
| Add the term gaps of recoveries to the hash | This recovery has no gap. |
| Name the leader's term in each request, and refuse an older one | It should work. But a route forgets its term at each change of its shard, so every cluster would get refusals and retries in plain operation. There was no time to test that. |

**Fix.** That recovery now [draws a term gap, and requests name the history](../decisions/rollback-term-gaps.md).

**Tests.** `TestDelayedWriteIsRefusedAfterARebuildFromRolledBackDisks`, `TestDelayedWriteIsRefusedAfterARollbackOfAllItsJournals`.
