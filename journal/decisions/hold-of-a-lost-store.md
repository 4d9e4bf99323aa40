# No proof ends the deletion hold of a lost journal store

**Problem.** All machines reboot, and node X stays down for over 15 s. The shards continue without its store, which starts a deletion hold. X returns with an empty journal directory.
A tester (a model) showed that no space is then freed and nothing expires until `tyto release-hold`: 180 of 180 MiB remained after 150 s. The status gave no bytes, and advised starting a node that was running.

**Why no proof exists.** Compare two runs, up to X's return.

| | Run 1 | Run 2 |
|---|---|---|
| Before the power loss | Nothing is written. | A PUT or a change of lifecycle rules commits on X and four other voters, in the last moment. |
| The other journal disks | Are intact. | Those four are rolled back to before that entry, so X has its only copy. |
| X's journal disk | Is destroyed. | Is intact, but not mounted. It is mounted a day later. |

The reboot has deleted the markers, so no voter can see a rollback. X's data disks save its applied positions once a second, after the acknowledgment, so they lack the entry in both runs.
The bytes of an append are stored before its record is proposed, so in run 1 they can exist too, for a PUT that was in flight. Every running node has the same state in both runs, for any length of time.
A rule that frees space in run 1 therefore does so in run 2. There it deletes bytes that the only history with the acknowledged write references, or expires objects under a rule that was removed.

| Option | Result |
|---|---|
| End the hold some time after X has registered a new store | Loses data in run 2. |
| End it if the journal directory has a new label | A node labels an empty mount point like a new disk. |
| Trust the saved positions after an idle period | The entry of run 2 ends the idle period, and is not saved. |
| Save the positions on a data disk before each acknowledgment | A proof, unless that disk is rolled back too. It adds a second fsync to every commit, on a disk that is busy with extents. |
| Delete only extents whose objects the serving history has deleted | In X's history those objects are live, so choosing it would give 500 for them. |
| Use X's marker, if X alone did not reboot | A proof for that rare case, but not for a power loss. Not built. |
| **Keep the hold, and say what it keeps and why** | Chosen. |

The status now gives the bytes of the covered extents (`deletion_hold.raw_bytes`), the nodes that run without a proof (`running_nodes`), that a lost disk never ends the hold, and the command.
The bytes include live objects, so they bound what a release frees. `TestReplicasMoveAfterTheHoldOfALostStoreIsReleased` checks them.
A journal disk that is replaced without such a timeout starts no hold.
