# `tyto fault restart` returned before the nodes had opened their disks

**Found by** an independent reviewer (a model), with processes. A regression of [the early `/livez`](livez-silent-during-stalled-disk.md).

**Symptom.** `tyto fault restart b && tyto fault heal b` failed with `the node is opening its disks (HTTP 503)` in 3 to 12 of 40 runs on a real disk.

**Cause.** `restart`, `replace-disk` and the choice of a node for `tyto recover --dir` took `/livez` as the end of `node.Start`.

**Fix.** They request `/v1/cluster`, which needs the full handler but no controller. The 404 of an older release also counts as started.
`test/record` again waits up to 30 s for a starting node before it gives up on a fault.

**Cost.** A restart waits for a stalled disk, as it did before the early `/livez`.

**Tests.** `TestNodeThatIsOpeningItsDisksDoesNotCountAsStarted`.
