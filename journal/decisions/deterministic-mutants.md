# Mutants that failed CI on correct code

**Found by** repeated runs of the mutation step.

- `keep-rebuilt-absorbed-shard` went undetected in 10 of 600 runs. Its test depends on the order of offers in a cluster of twelve nodes.
  `TestAbsorbedShardWithARaisedGenerationFindsItsSuccessor` asks the successor directly, and detected it in 600 of 600 runs. The cluster test remains.
- Twelve journal mutants selected no test, and so ran the whole package against a timeout of 3 minutes. Each now names the scripted test that detects it.

No mutant was dropped.

## A roster that was not stable yet

`announce-unreleased-commit` went undetected in 13 of 60 runs. In the first seconds a store counts as partitioned until it has pinged every zone, so the follower
lost its lease and refused the read, which the test accepted. The test now requires that the follower still has its lease; that failed in 3 of 40 runs of the correct code, which confirmed
the cause. The wait that one roster test had for this moved to their fixture. The mutant was then detected in 150 of 150 runs.

## Two later escapes

The scan of every restored row masked `restore-row-without-damaged-frame`, so that failpoint now disables the scan too.

`rebuild-without-fence` escaped once in ten runs of the step, and in none of 460 runs of its test. In a logged run, the former leader was removed only 0.8 s before the test's read,
so the inferred cause is a read that still reached it. The test now reads again 30 s later.
