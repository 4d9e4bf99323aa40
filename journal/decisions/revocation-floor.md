# A revocation floor in every shard

## Problem

A gateway checked access keys against its copy of the cluster map, under a lease of 4.5 s on its own clock. Tests showed two
ways to keep a revoked key, and the manual admitted two more:

1. The gateway's clock is stopped, as in a suspended VM. Its lease never ends.
2. Decommissioned nodes behind a partition are a majority in their own map, and renew each other's leases.
3. A restore or a forced recovery brings back a map that lists the key.
4. A node whose wall clock is behind accepts an expired key or presigned URL.

In 1 and 2, nothing that the gateway can observe locally differs from a healthy run. But a request does no harm until it reaches a
shard, and in the default mode every read and write does. So the shards must know of the revocation.

## Design

- The map has a revocation version, which rises whenever a key is removed, and the IDs of the last 1,000 revoked keys.
- Each shard has one local row with both: its floor. A split copies it. A merge, like every raise, takes the higher version
  and the union of the IDs.
- `revoke` stores the map, waits for the majorities that renew leases, and then raises every floor. Gateways that are up have the map by then,
  so normally no request meets a floor above its gateway's version.
- **A commit carries the version** at which its own key was last checked. Each command has its own, so commands of different
  keys share batches as before. The shard refuses a lower one, and records the refusal in the session like any result. The gateway waits
  for the map, checks the key, and sends the command with a new sequence number. A retry of an applied command finds its first result before the floor is
  consulted. The key is checked when the commit is sent, so a long upload survives the revocation of another key, and not that of its own.
- **A read's reply carries the floor**, in its proof. The gateway keeps the highest that it has seen, and `access.Resolver.Confirm`
  runs once between a request's reads and its response. If the map is below the floor, it waits up to 2 s for a newer one, which
  the node now fetches whatever the age of its lease. Then it looks the key up again.

The cost is two atomic loads and a map lookup per request, and a varint per command and reply. There is no further call. Throughput was not measured.

HeadBucket, ListBuckets and every 404 already read a shard, because cached buckets are not coherent. The responses that need none, such as
`AccessDenied` or a malformed request, depend only on the request and the key's own grants.

`lease` mode answers a cache hit without a shard. It keeps its assumption about clocks, and its bound of 5 s.

## Options that lost

| Option | Why not |
|---|---|
| Reads carry the version, and the shard refuses | One validation answers many requests of different keys, so each would have to repeat after a refusal that concerns one. Reads also share one deadline context and have no state per request below `s3`. The gateway is trusted either way |
| Requests carry the key's ID, and shards refuse listed IDs | No refresh is needed, but the list is bounded, and a gateway can be suspended for longer than it lasts |
| The map's version as the floor | A restored root shard reuses versions until it meets a lost map. A gateway of the lost history would pass a new floor |
| A plain counter | The same. So the version is the wall time in milliseconds, raised above the previous one. Without a restore, only the increase matters |

## A shard without a leader

`revoke` fails after at most 4 s and says that the revocation is stored. It cannot succeed: the shard may elect a leader in a partition, and serve a suspended
gateway. Each leader also compares its floor with its node's map every second, so a shard that missed or lost a floor gets it without an operator.

## What was not deleted

The first guess was that floors make the earlier memberships (`control/membership.go`) redundant. They do while all nodes share one set of shards. After a forced recovery, the
excluded nodes can be a working cluster with the replaced shards, which no floor reaches. During an upgrade from 0.3 there are no floors. So `revoke` consults
earlier memberships only in those two cases, and `--assume-removed-nodes-stopped` keeps its meaning there.

## Restores

Revoked IDs are merged, never replaced. When a node installs a map that lists a key which its previous map, or one of its replicas, knows as revoked, it adds the ID to that
map. So it refuses the key at once, saves the fact on its disks, and reports it in each heartbeat until the controller has removed the key. An excluded node passes its list on when it rejoins.

A floor above the restored map's version would refuse every request for good. Nodes report such a floor, and the controller adopts it. They wait three heartbeats first: otherwise a gateway's
report could lift the version above the floor before a replica had named the keys.

The limits:

- **If every disk is restored** to before the revocation, and every node restarts, the cluster is in a state that it legally had, byte for byte. No system can tell that from a restart
  without storage outside the restore. The operator must repeat the revocation.
- While the only nodes that know are unreachable, the same holds. The key stops working a few heartbeats after one returns.
- Only the last 1,000 revocations are listed, because the list is part of every map delta (22 KB when full). Revocations by release 0.3 are not listed.

## Expiry

Keys and presigned URLs expire by the later of the node's wall time and the majority's, which heartbeats already carry. The 15-minute skew of a signed header still counts from the node's own clock.

A node whose clocks are both stopped gets the majority's time with each heartbeat, so it is wrong only while it is also cut off from the controller. Then it has no source of time but the shards' replies. One leader's
clock there would let one wrong clock expire every key, and a majority's time would have to be committed to every shard every second. Neither was built: expiry is a statement about clocks, and it
holds only where a clock runs or the controller is reachable. `revoke` needs no clock, and works on an expired key too.

## What failed

With the read check disabled, the mutation test hung instead of failing: a refused commit was repeated for ever with the same version, in zero virtual time. The
client now fails a write whose caller returns a version below the known floor, which bounds the repetitions by the number of revocations.
