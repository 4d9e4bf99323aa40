# One slow upload kept other clients' dead bytes on disk for as long as it lasted

**Found by** an independent stress tester (a model).

**Symptom.** A PUT at 64 KiB/s that had sent 10 MiB kept 1,458 MiB of another client's deleted objects on disk.

**Cause.** A slow body gets a frame into nearly every extent of its gateway's lanes. Each frame keeps its extent open until the commit, and compaction
skips open extents. They also kept their epochs active, which stops the fence watermark.

**Fix.** An upload that is older than 30 s copies its frames out of the retired extents in which uncommitted frames are a small share, and
then releases them (`writer/upload_relocation.go`). The share starts at 10% and reaches 100% within an hour, which bounds the delay of the watermark too.
The old frame is released only after its copy is durable, and a failed copy changes nothing.

**Rejected.** A lane for slow bodies would leave the extents of an upload's first 30 s open, and the slowest client would retain the bytes of all other slow ones.
A share of 40% from the start would copy much of an ordinary long upload just before its commit, and leave that as garbage below compaction's threshold.

**Limit.** Slow uploads can retain up to ten times their own bytes at first, and at most 2.5 times in extents that are older than 18 minutes.

**Cost.** One timer for each streamed write. A slow upload's bytes are written again once or a few times, and then about hourly.

**Tests.** `TestSlowUploadDoesNotKeepOtherWritesInOpenExtents`, `TestSlowUploadReleasesItsEpochWithinAnHour`, `TestSlowUploadSurvivesAnInterruptedRelocation`.

**A wrong test.** The first test required under twice the upload's bytes in all open extents, and failed in 2 of 64 runs under the race detector. The writer was right: in those runs
the upload filled 13% and 16% of a shared extent, above the tenth from which it stays. The test now checks that tenth for each open extent, at three amounts of competing bytes.
An independent check found that 2 MiB for each block, alone, missed a threshold of 3% in 8 of 10 runs, which the first test detected in all. With 768 KiB, 5% was detected in 10 of 10.
