# Forced recovery on real processes

This is a model's test. It had not written the code, and tried to make `tyto recover --confirm --accept-data-loss` lose data that it
had not given up, delete bytes of a kept store, serve two histories, answer stale, revive a key, or leave the cluster stuck. It found one fault, and left [one question](#objects-that-only-the-excluded-side-has-moved) open, which was answered later.

## Method

Each scenario ran 9 to 18 `tyto server` processes on one overloaded machine, with most disks on tmpfs, so nothing here tests fsync. Nodes were killed with
SIGKILL, and partitions were link delays of an hour. Objects had 100 bytes to 150 kB, and every byte was compared. A load of PUTs and DELETEs
recorded its acknowledgments. After a crash under load, the writes of the last 2 s were allowed to be missing.

"Recovers" means that all nodes rejoined, the diverged stores were set aside, the status became healthy without a hold, every key had its expected
version, and `tyto scrub` passed. The stores were set aside 3 s apart, not the documented 20 s. Each scenario ran once unless its row says otherwise.

## The fault: a kept store revived a revoked key

1. Run a forced recovery on a minority, and let the other six nodes rejoin.
2. Revoke a key. All nine nodes answer 403.
3. Return to the history of the six with the file `keep` and a second forced recovery.

All six then answered 200, and `tyto key list` showed the key, until a member of the first recovery rejoined. The same happened to a key whose revocation the members had
stored before the rejoin. A second recovery without `keep` kept the key revoked.

A node with a kept store replaced its saved map with that store's last map, and so forgot every revocation since. The kept shards' revocation floors are older too.
`KeptStore.SelectMap` now merges the two lists. Both scenarios then gave 403 on real processes. `TestKeyThatWasRevokedAfterTheRejoinStaysRevokedWithTheKeptStores`
fails without the merge.

## Scenarios

| Scenario | Result |
|---|---|
| Five of nine nodes are killed under load, and a gateway is paused throughout | Recovers. The resumed gateway and the returning nodes give no old version |
| Eighteen nodes with splits and merges under load, ten are killed (twice) | Recovers |
| Two recoveries on disjoint sides of a partition, both write, and the partition ends | All nodes serve the later one. `keep` then restores the earlier one whole, and it recovers |
| The command is killed at the adoption, and the excluded nodes return at once | Recovers after a second command |
| The node that runs the command is killed 5.1 s after the adoption, and restarts | Recovers after a second command |
| A member is killed 5 s after the adoption, and stays down | The command names it. A second one excludes it, and the cluster recovers |
| A sole survivor restarts, and then loses its marker | It serves after the restart, and needs the command again after the loss. Recovers |
| A mistaken recovery is undone before the rejoin | No write of the majority is missing. A revocation that only the stopped members know applies once they rejoin, as documented |
| A mistaken recovery is undone after the rejoin (twice) | No write of the majority is missing |
| The same, after the majority has appended to extents that were open when the members left, and the winner has deleted most of the first objects and scrubbed twice (with three members, and with one) | All 1,119 and 1,327 keys are intact |
| The files `keep` are created, the nodes start, and the files are deleted again | Recovers with the serving history. The manual lacked this step |
| `--discard-lost-ranges` on 18 nodes, and the voters return | Refused without the flag. With it, 344 keys are absent and stay so, and all nine voters are reported as diverged. `keep` on those nine is refused, because they lack the root shard |
| `tyto release-hold`, deletions, and then the excluded nodes return | Recovers |
| The excluded nodes are replaced and decommissioned, and then start | Recovers. They exit with 78 |
| The excluded nodes have the only copies | `tyto decommission` refuses all eight. All objects are readable after their return |
| The excluded side had added three nodes | The winner refuses a node that it does not know. `keep` restores that side whole, and it recovers. The manual lacked the refusal |
| A member gateway has cached versions and a bucket that the recovery gives up (`--coherence lease` and `validate`) | It serves none of them. Some objects give 503 until the excluded nodes return, and it recovers |
| The five excluded nodes run 0.3 | They serve old versions beside the members until they are upgraded, as documented. Then it recovers |
| The only member is down while the others delete six of seven objects and compact the rest | See below |

## Objects that only the excluded side has moved

The member's records name the source extents, which the other side has deleted. So some of the 58 objects that neither side had changed gave 500 after the rejoin:

| Run | Unreadable after 25 s | After `tyto scrub` and up to 10 s more |
|---|---|---|
| Without the deletions | 0 | 0 |
| 1 | 22 | 0 |
| 2 | 0 | 0 |
| 3 | 38 | 19 |
| 4 | 9 | 0 |

Run 3 ended there, so whether its last 19 objects return is **open**. The likely mechanism of the recovery, which was not traced, is the
[repair of a lost move](../../docs/compaction.md#why-no-referenced-byte-is-deleted-i12). No run set the diverged stores aside meanwhile, which is the next thing to try.
The status and the scrub reported lost extents in all four runs, which the revived records of deleted objects explain by themselves.

[A later test in virtual time](../bugs/object-moved-by-excluded-side.md) found that such objects usually returned within 80 s, also if the stores were set aside, and fixed a stall during the deletion hold.

## A wrong guess

The first runs seemed stuck, because every larger PUT gave 503 after a recovery on three or four members. Both disks of each node were on one file system,
and so counted as one. With the second disk on another device, the writes succeeded.

## Not tested

Power loss, wrong clocks, multipart uploads, more than 18 nodes, and an excluded side that runs for many epochs.
