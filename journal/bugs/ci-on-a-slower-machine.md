# Two tests failed on a slower CI machine

`.ci/run` passed on `e64e8bd` in 22,700 s of CPU time. On a machine that needed 25,200 s, two tests failed. Neither failure was in the server.

## `TestLargeSnapshotIsPacedInBoundedMemory`, under the race detector

On a loaded machine, 20 of 36 runs failed: the heap grew by about 120 MB in place of 35.

| Guess | Result |
|---|---|
| The sender's scan fills the block cache, which Pebble puts on the Go heap in a random half of race processes | Wrong. With a cache of 4 MiB, 9 of 20 runs failed. |
| The growth is not live. A heap profile at the failure showed 14 MB, and objects that are allocated during a collection count as live | With `synctest.Wait` before the collection, 20 runs grew by 17 to 22 MB. A compaction is the likely source of the garbage. |

A sender that keeps its files still fails the test, with 196 MB. The limit is unchanged.

## `TestPromises` with 18 nodes

The request that corrupts a disk got no reply within 30 s. The logs were not kept, so the cause is an inference: that request rewrites and syncs every file of the disk, and
four promise rounds ran at once. The power-loss round had failed in the same way [before](../decisions/ci-runner.md#keeping-real-time-tests-apart), and only that round was changed then.

- The request's time grows with the data, so its timeout is now 10 minutes, also in `tyto fault`. A node that hangs still fails the test. No promise's timeout changed.
- Both 18-node rounds now keep their files in memory, where one needs up to 5.2 GB. The round with nine nodes stays on the disk.
- The four rounds' recorded CPU use was 16.2 of their 16 cores. The runner now admits real-time jobs up to 80% of those cores.

## Afterwards

`.ci/run` passed three times in fresh clones: in 1,154 s beside other work, in 697 s on the idle machine, and in 735 s while other programs took up to a fifth of each core and wrote to the disk.

## A journal fault on a node without a store

The promise round on 18 nodes failed once, in its harness. A node had returned with an empty journal disk and opened its new store 10 s later. Its voters had moved to other nodes by then, so the wait for
nine live voters ended, and the node refused to slow a journal that it did not have yet. The harness now repeats such an injection until it is accepted. No check, limit or seed changed. Why the store took 10 s was not established.

## A split right after a failover

`TestShardSplitFromAMajorityThatARebuildExcludedStops` failed in its setup, in 15 of 400 runs. It killed a zone that could hold the leader, and split the shard a second later, when the new leader did not yet count
any follower as healthy. That refusal is one that the resizer retries. The test, and one with the same steps, now wait for a leader before that second; it then passed 717 of 717 runs. No assertion has changed.
