# Test of the fixes to master keys, migration, failover and balancing

Model-written. Commits d789c0fc (keys, migration, ports) and 964949ba (failover, balancing, alerts), against release 0.4. The machine was saturated. Later commits, b25096dd among them, were not tested.

## Finds

| Name | Effect |
|---|---|
| `restore-over-original-skips-lost-objects` | The printed restore exits with 0 and leaves every lost object unreadable, because the ETags are equal. Lost key 2 of 2, lost disks 1 of 1 |
| `leaderless-alert-is-silent-during-upgrade` | `TytoShardWithoutLeader` cannot fire while the controller runs 0.4 (2 of 2) |
| `recurring-link-delay-deposes-leaders` | 28 to 40 resignations in ten short bursts of delay, against 0 to 2 in 0.4. It is a cost, not a broken promise |

## Tried without a find (one run each)

**Master keys.** Objects and a session of 0.4 stayed usable through each of these, and the counts were exact or marked incomplete:
- a rotation under 0.4; another during the rolling upgrade, with an old gateway last; the removal of both old lines; the completion of an upload under the first key;
- a restore of snapshots from before a rotation: without their key the status and `tyto lost` report it, and with it everything returns;
- a rotation that a down zone blocks, the early removal of the old line, a forced recovery on four nodes, and the return of the others.

The procedure for a lost key let the operator back in. A gateway that was paused while a default was set wrote no plaintext. A plaintext completion got 400, and the repeat of an earlier one 200.

**sync-bucket.py.** 27 awkward objects (keys, UTF-8 and empty metadata, tags, gaps in part numbers), compared by raw headers. Nothing documented was omitted with exit code 0.
An object with 120 metadata headers, which Tyto accepts, cannot be copied (exit code 1), so such a bucket's pass never succeeds.

**Failover and balancing,** on twelve nodes that share two cores with the load:

| | 0.4 (97 shards) | New (67 shards) |
|---|---|---|
| Elections in bursts of CPU overload, and in steady overload | 52, 4 | 0, 4 |
| Elections in each 10 s after a restart, idle | 43, 33, 18, 29 | 27, 4, 0, 0 |
| PUT after the leader's pause; after its kill (two each) | 0.71 to 0.75 s; up to 0.16 s | 0.72 to 0.74 s; up to 0.22 s |
| Replacement of a dead node's voters, with 5 s of grace | 72 in 7.6 s | 51 in 7.3 s |
| Median PUT in steady overload; requests a second | 545 ms; 4,290 | 1,245 ms; 3,045 |

The last row is one noisy run, with a master key and a plaintext bucket. The extra read of 4228f8c9 and the fifth copy may explain it.
The leaders came to rest 30 s after a node's return. The status was never healthy with a node paused or killed. Its first call after a zone's pause took 3.3 s (2.0 s in 0.4). The drain of d789c0fc was only read.

## Ports: all four accepted, and absent on the new code

- `blocked-rotation-keeps-old-key` has the same trigger, accepts only the named refusal, and shows on 0.4.
- `backup-commands-omit-keys` and `later-passes-skip-metadata-changes` have the same triggers and stricter verdicts. They test the manual, so they are absent with the 0.4 binary too. Both show with rclone and `mc` commands like the former ones.
- `slow-successor-applies-split` has the same trigger and limit, and shows on 0.4 (2 of 2, 7 s, against 0.1 s). Its new precondition is all but always true, so a run in which the slow node is not first, or has no backlog, passes. Keep a run on 0.4 beside it.

## Changed tests

- **Weaker:** 54b75ea4 deleted `TestNodeRestartsInADirectoryWithoutAMasterKey`, together with the fallback that it tested. By the code, restarting a node of a running `tyto dev` cluster of 0.3 now fails.
- **Weaker:** `restartWithKeys` accepts `MissingKeyError` from every node, not only from those that were given a wrong file.
- **Weaker in part:** `TestMasterKeyIsUsedOnlyOnceEveryNodeHasIt` no longer checks that a self-copy takes the new key. Whether a new test does was not checked.
- **Limit raised:** cf4dbfcd allows `TestFailoverAfterALinkDelayHasEnded` 1.5 s instead of 1.2 s, with a shorter gap, which is harder. The test is new since 0.4.
- The other edits follow signatures or the changed alert, or make a known issue a strict test.

## Leads left

- A failover while all journal disks are slow and every voter has a backlog of splits: the script timed out on both builds.
- `chooseTargetInZone` ranks by `worsensLoads` before counts, also for a lost voter, so one node may receive most replacements.
- Each new controller restarts the 5 s of `leaderlessRanges`, and a restarted node reports 0 for 5 s. Either can reset the alert's 30 s.
- A node is ready after 30 s beside a leaderless shard, so a rolling restart that waits only for readiness continues through an outage.
- A controller on the one node that lacks the key refuses `tyto key create`. Snapshots of different instants around a rotation. Balancing on more than twelve nodes.
