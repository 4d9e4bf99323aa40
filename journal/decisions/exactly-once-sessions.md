# Exactly-once commits without a row per write

## Problem

A commit that is retried after a timeout must apply once (I2). The starting design names each write by a
unique ID and keeps a window of IDs. Every command is applied by nine replicas, and a Pebble write costs
about 10 µs with its compaction, so anything stored per write is paid for nine times.

## Options

These were compared by counting storage operations. Only the chosen one was built.

| option | per PUT and replica | why not |
|---|---|---|
| A row per write ID, deleted after a window | 1 read, 3 writes | Four times the storage operations. The window needs a clock or a log position that survives splits. |
| Compare the write ID in the object's record | 1 read, 1 write | Wrong: after A and B, a retried A looks new. |
| One session per gateway for all shards | 1 write | One unavailable shard holds the watermark back for seconds, and every other shard rewrites a growing bitmap. |
| One sequence number per batch | 1 write | A split divides a batch between two shards, and a merge must then join partial results. |
| **One session per gateway and shard, one number per command** | 1 write, plus one row per session and journal batch | |

A session is valid in any shard, so a command keeps its number when a split moves its key.

## Details that matter

- **Refusals are recorded too.** The first sketch recorded only commands that changed something. Then a
  412 is reported, the key is deleted, and a delayed copy of the same command succeeds. The only outcome
  that is not recorded is "wrong shard", because the same number must still work next door.
- **Eviction without a clock or a registration round trip.** Raft's usual sessions are opened through
  the log, which costs a commit before the first write of each gateway to each shard. Here a shard has a
  floor that eviction raises, and a session states the floor that its client knew. A new client pays a
  round trip only at a shard that has evicted something.
- **A PUT reads nothing.** So it cannot update a garbage counter (see [garbage-estimation.md](garbage-estimation.md))
  or delete the layout rows of the version that it replaces. A sweep removes those later.

## Checks

Each rule was removed in turn, and these tests then failed:

| removed | failing test |
|---|---|
| looking up the sequence number | `TestI2RetryDoesNotResurrectAnOverwrittenVersion`, and two more |
| recording refusals | `TestI2RetryOfAConditionalPutReturnsItsFirstResult` |
| raising the floor | `TestI2EvictedSessionIsRefused` |
| storing the session rows | four tests, in their restart and split variants |
| keeping the number on a retry | `TestI2WritesApplyOnceOverALossyNetwork` |

Under `ingest` on nine local nodes, the state machine's `Apply` was 2.9% of the servers' CPU samples, and
Pebble's flushes and compactions 12%.
