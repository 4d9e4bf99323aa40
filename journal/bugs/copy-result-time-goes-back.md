# CopyObject's LastModified was earlier than the key's previous time

**Found by** an independent tester of the S3 interface (a model).

**Symptom.** With one clock 5 s ahead and concurrent PUTs of the key, about half of the copies returned a time before that of an earlier
HEAD.

**Cause.** The shard raises a version's time, but a commit returned only a status. The gateway read the record afterwards, and returned its
own proposal if the record had changed.

**Fix.** `CommitResponse` has the stored times. It is no part of the replicated state, so it needs no protocol version. A repeated command
and an older leader report none. The gateway then reads the record as before, but omits `LastModified` unless that proves the second.

**Rejected.** Reading the target before the commit gives only a lower bound, and misses the time of a deleted version.

**Cost.** About seven bytes for each write in a commit's reply; a copy saves one read. During a failover or an upgrade, a copy whose key is
changed at once can lack `LastModified`.

**Tests.** `TestCopyReturnsStoredTimeAlthoughTheKeyIsOverwritten` and `TestUnreportedStoredTimeIsProvenOrOmitted`.
