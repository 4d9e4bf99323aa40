# An idle upload was deleted after 7 days, although its rule and `x-amz-abort-date` promised 30

**Found by** a tester (a model), in a comparison with the API reference, and by a design review.

**Symptom.** With `DaysAfterInitiation: 30`, an upload without a new part for 7 days gave `404 NoSuchUpload`. The audit log had no line for it.

**Cause.** Two sweeps aborted uploads. The older one, in compaction, predates lifecycle rules and never learned of them. It also lacked every guard that the newer one had gained:
the deletion hold, `--pause-lifecycle`, the time that two zones confirm, the throttle and the audit log. After a forced recovery that had lost a bucket's row, it took the bucket for deleted, and aborted its uploads at any age.

**Fix.** The sweep moved into `lifecycle/expiry`, where it shares those guards, and skips every upload that a rule selects. It commits under the configuration that it has read,
so a rule that is stored meanwhile protects the upload. Teaching compaction to read the rules was smaller, and would have left two sweeps to drift apart again.

The default of 7 idle days stays for uploads without a rule. Without it, the parts of crashed clients would never be freed, which the manual has promised since 0.1.
The counter keeps its name, `tyto_compaction_expired_uploads_total`, for existing dashboards.

**The first fix was incomplete.** The sweep sent the bucket's generation, but the shard ignored it in every command with `IdleSince`, an exception for the uploads of deleted buckets.
A second tester stored a rule during a sweep, and lost over 700 uploads in 3 of 3 runs. The claim above had no test. The exception now covers only deleted buckets and commands of 0.4,
and the sweep waits for the end of an upgrade. That tester also saw that the new tests aborted no upload with a part, as the former ones had; they do again.

**Tests.** `TestRuleThatIsStoredDuringASweepProtectsAnIdleUpload`; `TestIdleUploadIsAbortedOnlyWithoutARule`, which fails with the failpoint `abort-idle-upload-under-rule`, and `TestUploadsOfADeletedBucketAreAbortedUnlessLifecycleIsPaused`.
They run whole nodes, and replace two tests of the former sweep, with the same cases: too few epochs, too little time, a recent part and a deleted bucket.
