# An access key lost its reserve during another key's overload

**Found by** a tester (a model), on real processes. No release had it.

**Symptom.** Beside another key's flood, a lone DeleteObjects of 300 keys got `SlowDown` in 12 of 48 attempts. In one of four runs, so did every small PUT beside four uploads of the same key.

**Cause.** A request took its whole cost from its key's share of the reserve, so one that cost more than the share never fitted. And a streamed upload kept its part until it ended.

**Fix.** A request takes at most the share, and gives its part back when it becomes a long transfer. It still keeps it while a small body is read, or [every PUT would pass through the reserve](../decisions/overload.md#what-failed).

**Cost.** Each of four keys can have one costly request in progress beyond the node's limit.

**Test.** `TestReserveAdmitsOneCostlyRequestBesideStreamedUploads`.
