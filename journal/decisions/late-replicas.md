# Replicas that return after a seal

## The problem

The first design makes a length final once two of the four write replicas are fenced (I10), which tolerates one rolled-back disk. The requirements ask for more: a zone
and one disk may be lost, and a zone that returns from snapshots is a lost zone that does not know it. Its two replicas are a quorum. If the other two are
only out of reach, the seal records a short length. Compaction then evacuates a sealed extent at once and deletes it, with the only copies of the
acknowledged end. Repair did the same more slowly, by dropping the unreachable replicas after the grace period.

A review found this by reading; no run hit it, because it needs a crashed writer, a rollback and a second zone's outage within the fifth copy's delay.
The tests in `internal/repair/late_replicas_test.go` were written first. Six of the seven failed on the old code, and the seventh guards the new path.

## Options

| Option | Verdict |
|---|---|
| Require a fenced replica in each write zone | A zone and one disk are three replicas, so only all four prove a length. |
| Require all four | No extent would be sealed during an outage, nor ever after a disk's failure. An open extent holds back the epoch, and so the pruning of fences and a decommission. |
| Trust a replica whose process has not restarted since the first append | It only makes the case rarer. The store would need state for each replica, which it avoids so that a truncated file is noticed. |
| Ask the shards for the highest referenced offset | They are indexed by key, so this is a scan of all metadata or a further write in each commit. |
| Seal as before, but make that revocable: destroy nothing until the other replicas have been fenced | Chosen. |

These were judged by argument; only the last was built.

A short length harms nothing by itself, since reads use the offsets in records. Only two deletions rely on it. So the row lists the disks that the
final pass did not fence (`unexamined_disks`). A store refuses to delete such a file, and compaction skips the extent. When a listed disk
is reachable, repair fences it, and if it is longer, runs the seal's own verification again. The length then never shrinks, unlike that of the
[second seal](../reviews/rare-faults.md#an-unacknowledged-end-made-an-extent-unrecoverable) that reviews rejected. The argument needs no count of failures: a pass that fences an intact
replica records at least its length, and no replica is destroyed before such a pass.

Three details were not obvious:

- The list comes from the final pass alone. A disk that an earlier, provisional pass examined may be away again, and the final pass can record less.
- An unexamined disk may leave the row's `disks`. Keeping it there would have given every reader and planner a sixth, dead replica to skip.
- The fifth copy is listed too, since a zone and two disks may fail once it exists.

## What a review found

A model that had not written the change found that the first version (`c165cec`, not released) could still lose data. Each finding is now a test.

| Finding | Change |
|---|---|
| A corrupt replica returned first and lengthened the extent. The intact one then added no length, was marked as examined without being listed, and was removed as an orphan. | Every late replica is listed again, so it is a source, and is dropped only once five copies are complete. |
| One block that was lost everywhere made the copy to the other zone fail for ever, so the rest kept a single copy. A first seal had the same fault. | That copy skips lost units. |
| Full write disks in the other zone blocked the examination. | Only a first seal copies before it records. Afterwards ordinary repair does, to any disk, and a lost unacknowledged batch is cut off. |

The argument above was right about lengths and silent about content. The review's random fault sequences passed 1,000 seeds on the faulty version, since
their extents were smaller than a batch, and so never skipped a unit.

A second review extended them to larger extents, torn and unacknowledged batches, damaged new copies and a restarting coordinator. It found no loss, and two ways to get stuck:

| Finding | Change |
|---|---|
| `examined_disks` accumulated over passes, but finality is decided within one. With three torn replicas and overlapping outages, no further pass ran (2 of 300 seeds). This is older than the change. | The field has the disks of the last pass, as its comment always said. |
| A unit skipped anywhere in a step kept the last batch from being recorded, so it could not be cut off later. | Only a skip within that batch does. |

The final version passes `go test ./internal/repair -run RandomFaults -seeds 1000`; eight seeds run by default.

## Costs

The extents that a crashed writer had open, at most 256 MiB each, keep their garbage until the missing nodes return or are decommissioned. A failed disk
never leaves the map, and can return, as when it was not mounted; so it holds them until seven days after the seal, a period chosen to outlast a weekend and not measured.

A returning replica often has one batch that was never acknowledged. It lengthens the extent, and the other replicas are verified once more.
The request path is unchanged.

A node of the previous release ignores the list, and deletes as it did before. So the protection is complete only after the upgrade.

In three alternating runs of `scripts/bench-table.sh`, commit `311e2ae`, which has this change, peaked at 190,153 requests/s [178,237-197,384] on `mixed`
and 183,153 [172,616-199,980] on `sweep`, against 168,686 [163,120-175,063] and 150,292 [143,546-178,923] for `9b2c828`, which does not.
Only the request rate of `zone-kill` was worse in every run: 111,943 [104,668-116,853] against 128,620 [124,791-133,449].
Five more runs of the fault rows did not repeat that: `zone-kill` gave 131,161 [120,174-134,729] against 128,925 [127,031-136,168], and `leader-kill`
128,902 [113,637-135,229] against 126,535 [125,509-136,049]; the longest gap was 954 ms, and the two lowest runs were those whose vCPUs waited longest for the host.
