# Only a shard's leader counts its usage, from two pinned states

**Problem.** Operators need each bucket's objects and bytes, and a quota. An unversioned PUT does not read the record that it replaces
([version-times.md](version-times.md)), so the state machine does not know whether it adds an object or how many bytes it frees.
The main job may lose 3% to all new features together.

| option | cost per PUT | other costs | verdict |
|---|---|---|---|
| Counters in the state machine | a lookup on nine replicas, inside the apply loop; a disk read when the record is cold | A split must scan to divide the counters, and so must the upgrade of old disks. A wrong counter stays wrong. | Rejected without a prototype. |
| The leader rescans each shard that had a write | none | Uneven keys dirty every shard. At 2 billion objects a node leads 17 million rows, so the lag would be minutes, and the scans would flush the block cache all the time. | Rejected. |
| The same, by ranges of 1,000 rows | up to 1,000 rows | The same worst case. | Rejected. |
| **The leader looks up each written row in two pinned states** | two lookups on one replica, off the write's path | A scan for each new leader | Chosen. |

## Design

The apply loop of a leader appends the written keys to a log. Four times a second, one goroutine pins the database (a Pebble snapshot), and adds for each
logged row its size in the new state minus that in the previous one. So the log may list too much, and may list a row twice, but must not miss one.
A write whose batch is open during the pin can be in either state. It is therefore kept for the next step too (`forget-open-writes` is the mutant).

- **The first scan** does not hold one state. It advances a cursor by 50,000 rows a step, and the differences apply only before the cursor. No state is pinned for more than 250 ms,
  and the log does not grow with the shard's size. The first design pinned one state per shard, which for an idle shard would have kept the replaced rows of all others.
- **Nothing is stored.** A split, a merge, a new leader or an overflow of the log starts a scan. So no format changes, old disks need no migration, and an error cannot outlive a term.
- **Single rows use `Get`**, not a seek: after a mass delete, each seek would step over all following tombstones.
- **The sums** are at the root shard's leader, which every node calls every 2 s. Reports from before and after a split overlap, so the ledger replaces a range only when newer reports
  cover all of it. Otherwise usage would dip by half a shard at each split, and a quota would open.
- **The quota** is in the bucket's configuration, and the reply to each report has the sums of the buckets that have one. A gateway compares the two, so raising a quota works at once.
  Storing "is full" in the configuration would have made the refusal exact on all gateways, but each change of it closes the bucket, also for reads, and needs every shard.

A retried conditional PUT is not refused before its request ID is known. Its first attempt may have filled the bucket, and a table format that took the 403 for a failed commit could delete that commit's files.

## Measured

A CPU profile of nine nodes under the main job (four shared cores, 16,000 requests/s, 24.7 CPU seconds) has 0.36% in the counting, 0.04% in the log, 0.08% in the quota check and 0.08% in the sums.
The search for `x-amz-expiration` takes 0.32%, so lifecycle and usage together cost a bucket that uses neither 0.9%. A timed comparison could not resolve that.

In five trials on an idle cluster, `tyto bucket list` showed a PUT after 0.4 to 1.1 s, and all nine gateways refused uploads after 2.4 to 3.1 s. The intervals add up to at most 3.5 s and 5.5 s.

## Wrong guess

A new controller answered "0 objects, still counting" for three seconds, and a test met that at once, because leader balancing moves the root shard too. `tyto bucket list` now waits until every node has had time to report.

A gateway first compared the sums only with the quota in its cached bucket. One that had cached the bucket before the quota was set, or before the bucket was recreated, accepted its next upload however late that came.
A recorded client history found it. The reply now also names the buckets that are full by the controller's quota, and a gateway reads the current bucket for those.
