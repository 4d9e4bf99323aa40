# The procedure that keeps the returning history failed after a store was replaced

**Found by** an independent tester (a model).

**Symptom.** A node had diverged in two of six shards, and a stall of its journal disk made it create a new store. After steps 1 to 3 of
"Diverged replicas", 10 of 10 objects gave 404, also when `tyto recover` had exited with 0. `TytoReplicaDiverged` could not fire.

**Cause.** The new store had become a voter of the four other shards. With the other nodes stopped, the node alternated between its two stores.
`tyto recover` sees only the open one, and a shard that was rebuilt in a closed store does not supersede the serving history. The alert's gauge counted only the open store.

**Fix.** The procedure now sets the new store aside. The shards that have not diverged lose only that voter, and return in step 3.
Through a diverged node, `tyto recover --accept-data-loss` asks every node (method `0x0801`), and changes nothing while one has a diverged store that is closed
or not its only one. Its error names the directories. The alert also reads `tyto_node_closed_diverged_replicas`.

With nine processes, steps 1 to 5 then kept 10 of 10 objects in 3 of 3 runs, and ended with a healthy status and a clean scrub.

**Cost.** One more step and a restart for the operator. A node that has not diverged does not refuse, so that an unrelated rebuild remains possible.
A node that does not answer within 2 s counts as stopped, as in the survey of the rebuild.

**Tests.** `TestRecoveryOfTheReturningHistoryIsRefusedUntilTheNewStoreIsSetAside`, and a case in `test/alerts`.
