# A blocked statfs call stopped a node's heartbeats

**Found by** an independent tester (a model), in a review of [the fix that reports a failed journal disk](status-omits-failed-journal-disk.md).

**Symptom.** With a paused FUSE process under `--journal-disk`, the status showed the node as down from 2.5 s to 30 s. No request failed.

**Cause.** The heartbeat loop called `statfs`, which blocked until the disk was failed. It did so for data disks too, as did `/metrics`.

**Fix.** All three wait at most 50 ms for a disk's one running call, and then use its previous result. The disk is still failed after 30 s.

**Cost.** A disk whose `statfs` takes longer is reported one call late.

**Test.** `TestHeartbeatsContinueWhileStatfsIsBlocked`.

## The first call of a start

The developers (models) recorded that this call had no timeout, since it has no previous result. A restarted node then stayed unregistered while one disk's `statfs` blocked.

**Fix.** It waits 1 s. The disk is then reported as active with unknown sizes, and `/metrics` omits its sizes. Reporting it as full or failed could cause a false 507 or a rebuild.

**Cost.** A stall of the reads and writes of a label still delays a start until the disk is failed, because the label says whose disk it is.

**Test.** `TestNodeRegistersWhileItsFirstStatfsIsBlocked`.
