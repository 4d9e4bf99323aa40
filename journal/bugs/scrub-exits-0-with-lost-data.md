# `tyto scrub` exited with 0 although an object had no intact copy

**Found by** two independent testers (models), one of the operator's tools and one of the data path (as scrub-exits-zero-with-lost-block).

**Symptom.** With one block damaged in all five replicas, only the first scrub exited with 1. With all five files deleted, none did.
A journal error and a disk that could not be listed also gave 0, and deleted fence files were counted as orphans.

**Cause.** A node skips the replicas that their rows list as incomplete, and visits only the files that it has. The check from the
extent table's side discarded its summary and its error. The command ignored `journal_error`, and a store that was not open counted as intact.

**Fix.** The table's check adds a result named `(cluster)` if it finds lost data, an extent without an intact replica, or a shard without a leader.
It waits up to 30 s for the last two, because replicas that are damaged in different blocks are repairable. The result is in the
existing array, so an older command also exits with 1. The other three cases now fail the command.

**Not changed.** A unit whose local read times out is rewritten from another replica, and is not counted as repaired: nothing shows whether it was damaged.

**Cost.** A failing scrub can take 30 s longer. A scrub of one node also fails for data that other nodes have lost.

**Tests.** `TestEveryScrubFailsWhileDataIsLost`, the other tests in `internal/repair/scrub_result_test.go`, and `TestScrubFailsUnlessEveryResultIsVerified`.
