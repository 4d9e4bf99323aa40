# A rebuild of the majority took a revoked key from an earlier rebuild's map

**Found by** a developer (a model), from reading the code. It was reproduced with in-process nodes, in 3 of 3 runs.

**Symptom.** A minority was rebuilt behind a partition, and the majority revoked a key. Later the majority lost its quorum and was rebuilt too.
A gateway with the minority's map became reachable during that rebuild, and the key was valid again on every node.

**Cause.** The stored map recorded no rebuild, so [the check of its last ID](rebuild-adopts-superseded-map.md) passed, and the newest map won.
That map listed a root shard of about the same generation, so the controller did not record the second rebuild either.

**Fix.** If the root shard was rebuilt since the stored map, and the newest map has a rebuild that the stored one lacks, the controller keeps only the keys that both have, and records the rebuild.

Continuing from the stored map was rejected: the earlier rebuild may have served for months, and all of its revocations would revert.

**Cost.** Keys that only one history has created are lost. Before, those of the earlier rebuild were kept.

**Limit.** If the other map arrives after the controller's first change, it is replaced, and a revocation that only it had reverts. `docs/operations.md` says to repeat those.

**Test.** `TestRebuildOfTheMajorityKeepsTheRevocationsOfBothHistories`.
