# `tyto dev` could not reopen its directory after a decommission

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The removed node was started again, was refused, and its exit stopped the whole cluster.

**Cause.** Every listed node was started, and any exit was fatal.

**Fix.** A node whose log ends with that refusal is marked `removed` in `cluster.json`, and `all`, its zone, `tyto bench` and the printed endpoints skip it. The log
is the source, because a decommission through `--admin`, or by an earlier release, does not write to the directory. The entry stays, since ports and names depend on its index. No cost.

**Test.** `TestNodeDecommissionsItselfAndTheDirectoryReopens`.
