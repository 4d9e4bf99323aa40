# A blocked statfs call stopped a node's heartbeats

**Found by** an independent tester (a model), in a review of [the fix that reports a failed journal disk](status-omits-failed-journal-disk.md).

**Symptom.** With a paused FUSE process under `--journal-disk`, the status showed the node as down from 2.5 s to 30 s. No request failed.

**Cause.** The heartbeat loop called `statfs`, which blocked until the disk was failed. It did so for data disks too, as did `/metrics`.

**Fix.** All three wait at most 50 ms for a disk's one running call, and then use its previous result. The disk is still failed after 30 s.

**Cost.** A disk whose `statfs` takes longer is reported one call late. The first call after a start has no previous result, so it waits like the other disk operations of a start.

**Test.** `TestHeartbeatsContinueWhileStatfsIsBlocked`.
