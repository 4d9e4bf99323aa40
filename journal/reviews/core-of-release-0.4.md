# Independent test of the core of release 0.4

A tester (a model) ran 8b3806e7.
No confirmed data was lost in any run.

## Finds

1. `refused-retry-is-followed-by-first-attempt` (C10, C5): the delayed first attempt of a PUT with `If-None-Match: *` applies after its retry got 412 and the holder deleted the key. `applyRequest` stores only successes. It shows in 3 of 3 runs, and in 0 of 2 controls. The fix idea of `delayed-first-attempt-applies-after-retry` does not cover it.
2. `idle-cluster-moves-shards-without-end` (O10): with default settings and no client, twelve nodes move leaders and voters about every 30 s. By the code, the routine garbage measurement counts as load. `balancing-never-ends-near-hot-load` predicted this case without reproducing it. It shows in 2 of 2 completed runs, and in 0 of 1 controls.

## Records

All ran with the default snapshot window, on three cores and tmpfs. The `core_stress` runs had a split load of 100, so that shards split and merged throughout.

| Load | Faults | Requests | Result |
|---|---|---|---|
| `core_stress`, 9 nodes and 2 gateways, bucket tag changes, 300 s | 40 | 241,413 | No violation; 63 unexcused failures |
| `record_load.py`, encoding after 20 s, versions, copies, uploads, tags, 330 s | 34 | about 129,000 entries | No violation |
| `core_stress`, 12 nodes, versioning, 240 s | 19 | 155,682 | No wrong answer; one alarm on replica counts |
| `core_stress`, 9 nodes, `lease` and `quorum` modes mixed, 210 s | 27 | 184,110 | No violation |
| `core_stress`, 12 nodes, versioning, then idle; two runs | 0 | 119,228 | No violation |

- The faults were drawn from kills, pauses, SIGTERM, isolation, partial and one-way partitions, reboots, wiped nodes and full journal disks, on one node, a zone or a majority.
- Of the 63 failures, those that I examined were in one burst of 10 s, while 146 shards merged into 38 (K26). I did not examine the rest.
- The alarm was one extra replica on one node. Voters were still moving at that time, which led to find 2. I did not prove that the replica was removed later.

## Tried without a find

- LIST across 168 and 408 quiescent shards with a paused node or zone: always 200, in 2.2 to 3.7 s.
- Restart of a node and of a gateway while a zone is paused: ready in 0.6 and 1.2 s, and the first requests succeed.
- Chains of merges on journal disks with 5 to 10 ms of delay: shards stay frozen for up to 3.4 s, with no 503.
- Code read: lookups, relays, stamps, caches, read rounds, quiescence, splits, merges, sessions, bucket closure, listing prefetch, forwarded bodies, restart recovery, snapshots, log replay, the state machine, extents, RPC, the key lease and the planner.
- The earlier lead "controller restarts stop epochs" is handled in the code: the map stores the epoch's age.

## Not run

- Packet loss and partitions that drop packets: the kernel has no netem, and there is no iptables.
- Real power loss, real disks, the `validate` mode, and relays on more than 18 nodes at the default rate.

## Leads

- Variants of find 1: a retry that is refused before its commit, as in a copy's early check or a completion's NoSuchUpload.
- Variants of find 2: background lookups may also prevent merges, or cause splits; 120 nodes; encoded extents.
- A LIST over quiescent shards with a paused zone waits for the keepalive timeout of 3.5 s, and has only about 1 s of its deadline left.
- Adjacent idle shards freeze together and are absorbed one after another, which is a second cause of K26.
- A merge does not check that the left neighbor has a leader. A frozen shard does not wake a quiescent, silent left leader, which may add 3.5 s.
- The drain (O18) is skipped if a node was never probed and a shard lacks a leader hint at SIGTERM (`hasBeenReady`).
- `writeSummary` takes 1.5 MB for each term. After a zone's pause, one node led 56 of 168 shards.
- A journal store may be unable to free its temporary files on a full single disk.
- `InheritedTermGaps` and the tombstones in the marker grow without a bound.
- The median scan of a split by size blocks the node's whole resizer loop.
