# Deciding a version's time in journal order

## Problem

The gateway's clock alone dated a version. With one gateway five minutes ahead, a later PUT through another got an earlier
time, so `If-Modified-Since` gave 304 and `If-Unmodified-Since` passed (`TestDateConditionsSeeANewerVersionUnderClockSkew`).
Two versions in one second did the same without any skew.

## The rule

A version's time is the later of the gateway's time and that of the key's previous version. If the two are in one second, the
record is marked, and an equal date then counts as modified. Two simpler rules were rejected without being built:

- **Add a second for each version.** A key with 5,000 overwrites a second would gain 83 minutes every second.
- **One monotonic clock per shard.** One clock that is a year ahead would date every key of the shard for a year. It also cannot
  tell whether *this* key has two versions in a second, so a busy shard would never give 304 for an equal date.

## Finding the previous time

| option | PUT at 5,000 a second | PUT at full speed |
|---|---|---|
| No ordering, as in the release | 63, 70, 66 | 56, 58, 60 |
| Every voter reads the old record | 146, 154, 164 | 89, 92, 98 |
| Only the leader reads it | 79, 79, 86 | 75, 64, 65 |
| Every voter, unless 16,384 slots of upper bounds exclude it | 95, 83, 88 | 83, 80, 83 |
| **The same, with slots that double on false positives** | 70, 72, 74 | 63, 58, 99 |

Figures are CPU µs per PUT for nine replicas in one process, from three alternating runs of `BenchmarkPutObjectAtFixedRate` (scattered
keys) and `BenchmarkPutObject` (ascending keys), with 200,000 PUTs, `GOMAXPROCS=4` and `GOGC=400`. The machine had a load of 59 to 83 on
32 cores. The run with 99 had the same 45 allocations per PUT as the other two; no ordering has 43.

- The leader-only figure is a lower bound: the prototype read the records and discarded them. A real one also needs a table of the
  writes that are proposed but not applied, and must re-encode each batch.
- The fixed table was a wrong guess. It saturates at rates below the one at which a shard splits, and then most PUTs read.
- The bounds must never change a result, or replicas that restarted at different times would diverge. Assuming that the release's records
  are at most 15 minutes ahead would break that for any record that is not, so each shard scans its records once, 64 per write.

## Deleted versions

A DELETE removes the record that holds the time. One floor per shard would mark unrelated new keys and spread a wrong clock. A tombstone
table with an expiry is exact, but a mass deletion would leave a row per object and need another sweeper. So a shard keeps its 4,096 latest
tombstones and a floor for the rest. The floor errs towards "modified": it marks a new key only if more than 2,048 versions from the
proposed second or later were deleted in that shard.

## What it costs elsewhere

| benchmark, 100,000 operations | no ordering | now |
|---|---|---|
| `BenchmarkOverwriteOneKey` | 33, 32, 35 | 50, 55, 56 |
| `BenchmarkDeleteObject` | 21, 27, 22 | 125, 123, 121 |

Both read on every voter. In a profile of DELETE, the reads took more than the tombstones. CopyObject makes one more metadata read,
because its response has the time.

## Limits

- A key that was written with a clock far ahead keeps that time until the clocks reach it. That is the price of never going backwards.
- The shard's stored bound is then ahead too, so after a restart, split or merge its PUTs cost as in the second row. No answer changes.
- Two clocks that both accept one client's signatures differ by at most 30 minutes. Beyond that, a deleted key's time can go backwards once its
  tombstone is evicted: bounded state cannot tell a clock that is ahead from one that is behind, and protecting the other keys comes first.
- Records of the release do not say whether their second is shared. Treating them all as shared would make `If-Unmodified-Since`
  with an object's own date fail for every old object, so they count as unshared. For the same reason, a date in `If-Range` still never matches.
