# A new node at a reused address got another node's name

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Without `--name`, a gateway at the former address of a storage node exited with 78. While that node was stopped, the gateway took its entry, and its disks counted as failed.

**Cause.** The default name is the first advertised address, and stays on the disks when the node moves. Entries are found by name.

**Fix.** A node that has no `--name` and has never joined says so. The seed lets it take an entry only if they share a disk, or the address, the zone and whether they have disks. Otherwise it returns
the first such name of `ADDRESS-2`, `ADDRESS-3` and so on, which the node writes to its labels before it asks again.

**Cost.** Two fields in the join messages. A seed of an older build behaves as before.

**Test.** `TestDefaultNameOfAnotherNodeGetsASuffix`.
