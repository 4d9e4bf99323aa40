# Concurrent conditional DeleteObjects left their outcomes in every voter's memory

**Found by** an independent stress tester (a model).

**Symptom.** After 7 million conditional deletions of absent keys from 256 clients, a restarted node's heap was 514 MiB larger, with no object stored.

**Cause.** A gateway abandoned its session whenever the window of 16,384 numbers was full, so the shard never saw a final watermark. The shard kept
the refusals of up to 2,048 such sessions, at about 70 bytes each.

**Fix.** A gateway keeps its sessions in a pool for each route and reuses them, so their number follows the concurrency and not the request count.
A replica holds refusals in one bitmap for each status, 2 KiB for a full window. That also covers the sessions that already exist, and those
that a restarted gateway leaves. The stored rows keep their format and meaning, so no protocol version is involved.

Waiting for room in the window was rejected: one delayed command would then hold up every write of the gateway to that shard.

**Cost.** Speed was not measured. An abandoned session's row still takes up to about 150 KiB of disk until it is evicted.

**Tests.** `TestRefusalsOfAbandonedSessionsTakeLittleMemory` (73 MiB before, under 2 MiB now), `TestPoolReusesSessionsWhoseWindowWasFull`,
`TestPoolReplacesAnExpiredSession`.
