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

Compaction raises the revision too, so a page with a conflict is read again, up to three times.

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
