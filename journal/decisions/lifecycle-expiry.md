# Expiry is a stateless sweep of conditional deletes

**Problem.** Lifecycle rules delete customers' data without a request. A delete must not hit an object that was overwritten or retagged, or whose rule was removed, and no wrong clock may cause one.
A lake that writes 40,000 objects a second must also expire that many.

| option | verdict |
|---|---|
| An index by deadline, written with each object | It costs every PUT a row. A changed rule or tag needs a rewrite of the index, and SeaweedFS deleted objects under removed rules that way. |
| One command "expire this range", evaluated by each replica | The least traffic. But the state machine would need the rules, and the keys are unknown before the entry applies, so every cached record and follower read of the shard would be invalidated. |
| **The leader reads pages, and commits a conditional delete for each expired row** | Chosen. A current object needs no new operation, so caches, markers and tombstones behave as for a client's DELETE. |

## What is rechecked in journal order

| change between the read and the commit | what refuses the command |
|---|---|
| overwrite, new tags, copy onto itself | write ID and revision |
| rule changed or removed, versioning enabled | the bucket's generation ([bucket-configuration.md](bucket-configuration.md)) |
| a noncurrent version became current, and perhaps noncurrent again | its revision |
| a newer noncurrent version was deleted, so this one is now among those to retain | `OPERATION_EXPIRE_VERSION` counts up to 100 newer rows |
| a marker that ends a page has older versions | the same operation looks for one |

Compaction raises the revision too, so the rows of an entry with a conflict are read again, up to twice.

**No cursor is stored**, although a row was reserved for one. Deleted rows are the progress, and a new leader's repeated scan of a shard takes seconds. Deadlines are at midnight, so one sweep a day finds them all.

## Clocks

Two clocks enter a deadline.

1. **The sweeper's.** The time of the majority was not enough: when only two zones report, it is by design that of the zone that is ahead, so that credentials expire. The controller now also sends the latest time that
   clocks in two zones have reached. It is never extrapolated, so it is a strict lower bound.
2. **The writer's.** A gateway that was 1,000 hours behind stamped that time on its objects, and the next sweep would have deleted them. Signatures do not prevent this when the client runs on the same machine.
   `CappedClock` now also replaces a clock that is before the confirmed time. The first version tolerated 15 minutes, like the cap on clocks that are ahead, but a lower bound needs no tolerance. Delete markers used the raw clock, and they start the age of the version below them, so the metadata client got the same clock.

Dating by epochs, as for idle uploads, was rejected: it adds bytes to every record, old records have none, and each downtime would delay every deadline.

**Limit.** With two zones up and all clocks of one behind, nothing tells which is right. Nothing expires early then, but objects written through that zone keep its time.

## Choices where S3 is silent or stricter

- A `Filter` with several conditions outside `And` is accepted as their conjunction, as Ceph does. That can only select less than any one of them.
- A repeated or unknown element is refused, because skipping one would widen a rule.
- `x-amz-expiration` keeps real days under `--lifecycle-day`, because ceph/s3-tests expects that.

## A recovery can revive a rule

An independent test removed a rule, lost that write in a forced recovery, and saw the old rule delete objects within 40 s. The manual's check of the settings came two steps later.
I had dismissed this as part of the accepted data loss. It is not: the operator accepted the loss of recent writes, not of old objects that every survivor held. No sweep or commit now runs while the incarnation is unpublished or the map has a deletion hold,
which ends only when the absent stores turn out to have nothing newer, or by an operator's command.

A restore of all disks has the same effect, and no node can tell it from a restart. It gets a flag, `--pause-lifecycle`.

## Speed

Nine nodes on 32 vCPUs with disks in memory, 515,000 objects in one bucket, no other load, three alternating runs of `scripts/bench-expiry.sh 500000`.
The time runs from the PUT of the rule, so it includes up to a second until the nodes read it, and the ramp of the background limit.

| version | objects/s | CPU µs per object, all nodes |
|---|---|---|
| One entry of 250 deletes at a time | 54,000, 60,700, 65,100 | 200 to 241 |
| Two entries in flight, and one lookup per delete | 77,100, 80,900, 87,200 | 165 to 176 |

The two changes were timed together. In a profile of the first version, the second lookup (for the tombstone's time) was 21% of all CPU, which is the whole fall in CPU. That alone would explain a gain of 27%, of the 33% between the medians; the gain of the pipeline by itself is not known.

**Where the time went** in that profile, on four shared cores: applying entries 75% (lookups in Pebble 49%, the memtable 7%), the leader's usage count 4%, receiving messages 5%.
The floor is one lookup and one tombstone on each of nine replicas, about 100 µs at the measured costs. Going below it needs a range deletion, which the record cache cannot follow. The target was 40,000, so I stopped.

Not measured: the latency of clients during a sweep, and shards that do not fit in the cache.
