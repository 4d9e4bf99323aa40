# Mutants that failed CI on correct code

**Found by** repeated runs of the mutation step.

- `keep-rebuilt-absorbed-shard` went undetected in 10 of 600 runs. Its test depends on the order of offers in a cluster of twelve nodes.
  `TestAbsorbedShardWithARaisedGenerationFindsItsSuccessor` asks the successor directly, and detected it in 600 of 600 runs. The cluster test remains.
- Twelve journal mutants selected no test, and so ran the whole package against a timeout of 3 minutes. Each now names the scripted test that detects it.

No mutant was dropped.
