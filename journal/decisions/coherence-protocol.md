# The coherence protocol: what differs from the starting design

The starting design was volume leases: a validation that sends the cached write ID and location, key leases under a short
session lease, and a session that ends at any gap or reconnect. The rules I5 to I8 stand. These parts changed. The
alternatives were rejected by reasoning and not built, unless a figure is given. [coherence-modes.md](coherence-modes.md)
and [hot-key.md](hot-key.md) have the measurements.

## Stamps instead of record comparison

**Problem.** To compare a write ID, the leader needs the record: a Pebble read of 9 to 20 µs that may block, so it also
needs a goroutine hand-off, which costs more than the read.

| option | cost |
|---|---|
| Read Pebble for each key | The read and the hand-off, on one node for a whole shard |
| A record cache on the leader | Memory per key, and a hook in `Apply` that all nine replicas run |
| Time of the last write per hash slot (chosen) | 1.5 MB per led shard; a false conflict costs one read |

The slots are updated on the leader's propose path, so followers pay nothing and the state machine has no hook. That is
sound because all writes of a term pass that path, and a stamp is valid in one term only. The same slots give the "no
write in progress" and "quiet for a second" conditions of a grant. The price: the first read of a key by each gateway, and
every key after a failover, reads Pebble.

Two traps found while designing it:

- A split replaces the `Replica` and the state machine, but the term, its writes in flight and its sessions continue. State
  kept in the state machine would forget a pending write and grant a lease on the old version. It is indexed by (shard, term).
- A key can leave by a split, change, and return by a merge within one term. Its old stamp would then look current, so
  `RevokeAll` ends all stamps. Without that line `TestLookupAfterAMerge...` reads version 1 after version 2.

## A gap does not end the session

**Problem.** Ending a session at each gap, reconnect or idle period drops all its leases, and each then costs a validation
just when the network is in trouble.

Each renewal now repeats the unacknowledged invalidations, 8 bytes each. A lost one is repaired by the next reply, and
nothing depends on connections. Invalidations for an expired session are queued without a message and block no write. At
1,024 the session is forgotten, which is the old behaviour.

## Renewals are triggered by hits

The plan was a timer that renews sessions per node, where hits outnumber renewals. Instead, every validation renews, and
the first hit in the second half of the session lease sends an empty batch. Renewals cannot exceed hits, an idle gateway
is silent, and there is no goroutine. Batches are per shard, not per node; the transport coalesces writes. With many shards
per node a batch per node would save frames, which is not measured.

## Whole batches wait

A gateway's batch of commands is one journal command, so a leased key holds its whole batch for a round trip, or for up to
a lease if a holder is dead. Splitting the batch would need a second encoding on the leader. The quiet period keeps the case
rare; `tyto_coherence_held_batches_total` counts it.

## Evidence that the tests bite

Each of these was removed from the Go code once, and at least one test failed: detaching a batch before sending (I5); the
bound by the leader lease, the second drift margin, counting from the send time (I6); the wait, the pending check, the stamp
check, the wait for an evicted lease, the gate itself (I7); renewal order, the gap check, the overtake check, unique session
IDs, session order (I8); revocation before a transfer (I4); the bucket check (I13); the MD5 check of a delivered body.

A wrong guess: that the failover tests would catch an ordinary singleflight. They passed with I5 removed, because a write
takes longer than a validation there. `TestLookupDoesNotJoinAValidationInFlight` delays the reply to force the overlap.

## Size of the model

The first model had explicit heartbeats in flight and two requests in flight. Three of its four scenarios did not finish in
40 s. Two dominance arguments fixed that: a heartbeat or a request without delay gives the longest lease, so only replies
need to be delayed; and one delayed reply plus any number of prompt ones covers reordering.

| `FAILOVER` scenario | states |
|---|---|
| Heartbeats and requests in flight | 2,689,164 |
| Prompt heartbeats and requests | 302,029 |
| The same, with the read and the renewal as separate steps, as in the code | 686,952 |

The model found no fault in the rules as built.
