# A returning node deleted bytes before it had found its divergence

**Found by** a developer (a model), from a lead.

**Symptom.** A node that returned with a diverged replica accepted deletions from its first 100 ms on. On nine processes, `tyto scrub` at the return of
a diverged zone deleted 20 of its 24 copies of objects that only its history had. A resumption after SIGSTOP deleted none in one run.

**Cause.** [The refusal](diverged-node-deletes-its-bytes.md) began with the report, some seconds after a start or a pause. It never began if the store could not be opened.

**Fix.** A node deletes a replica only while each of its journal replicas has followed a leader within 2 s. Contacts in the 2 s after a pause do not count,
because heartbeats may be queued, and a leader that was paused too still sends some. A node whose store is closed refuses too.

**Cost.** A node frees no space while one of its shards has no leader, or for some seconds after a start, a pause or a split. The orphan check deletes those replicas in a later pass.
The same run with the fix deleted nothing.

**Tests.** `TestReturningNodeDeletesNoReplicaBeforeItFindsItsDivergence`, `TestHistoryIsConfirmedOnlyByARecentLeader`.

## What remains

A node that cannot open its store has [its own fix](missing-store-hides-divergence.md). By reading, a pause that stops the clock is not noticed, which leaves about 3 s after it.
