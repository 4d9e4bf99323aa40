# A retried conditional write gets the result of its first attempt

[call-results.md](call-results.md) has replaced this design.

**Problem.** A conditional PUT commits, but its client gets 503 or no response. The SDK retries, and gets 412 from its own first attempt. The program concludes that it has lost a race
that it has won. Sessions (I2) only cover the retries of one gateway; the client's retry is a new request, often through another node. Since a conditional DELETE of an absent key gives 404, it has the same problem.

**Decision.** The AWS SDKs send `amz-sdk-invocation-id`, a UUID for each request, and number its attempts in `amz-sdk-request`. For a conditional PUT, copy, completion or deletion, the gateway
hashes that UUID into a request ID of 128 bits. The shard stores the result of each success under that ID, and a retry with a known ID succeeds without an effect.
The decision is made in journal order, so it does not matter which attempt commits first or whether both are in flight.

| Stored in | Covers | Limit |
|---|---|---|
| The version's record | A retry after any time | Only while the version is current |
| Shard-local rows, copied by a split and united by a merge | Deletions, and versions that a third party has replaced | The shard's latest 8,192 successes with an ID |

Beyond both, the retry is evaluated like a new request, as before. The rows take about 100 bytes each, so at most 1.6 MB for each shard. An unconditional write stores nothing.

A PUT and a deletion know their own result. A copy does not, because its source may have changed, and both a copy and a completion can fail before their commit because of the first attempt.
So their retries end with one read of the stored result.

**Two writers must never both win.**

- The ID also covers the access key, the bucket, the key, the conditions, the MD5, the headers and the tags; for a copy its source, for a completion its upload and parts, and for DeleteObjects the entry's index.
- A presigned request has no ID, since all holders of the URL would send the same signed headers.
- A first attempt is never treated as a retry. An SDK whose generator repeats after `fork` thus still gets 412, unless the second writer's request is identical in every field and is itself retried.

| Option | Why not |
|---|---|
| Only the record | A deletion leaves none, and a manifest is replaced within milliseconds |
| Only the rows | A busy shard evicts them before a timeout of 60 s has ended |
| A list of recent IDs in the record | Every unconditional PUT would have to read the record that it replaces |
| A table with expiry by time | It needs a sweep and a clock, for retries that are rarer still |
| The signature as the ID, for clients without one | Two writers with equal access key, second and bytes, such as two that take an empty lock file, would both win |
| Equal bytes count as a retry | The same. It is right only for [the Delta log](client-defects.md#deltalake) |
| Store refusals too | A contended key would evict every success, and a refused attempt has no effect to report |

**Compatibility.** A replica of 0.3 would ignore the fields and diverge, so gateways send them only with `FeatureRequestIDs`, and a leader refuses them before that.

**Tests.** `test_boto3_retry_gets_the_result_of_its_first_attempt` fails in all five cases on 0.3. `TestRetriedConditionalWriteGetsItsFirstResult`, `TestReusedInvocationIDDoesNotMergeDifferentWrites`,
`TestRequestLogKeepsTheLatestResultsOfBothHalvesOfAMerge`. The cost for conditional writes, one more read and one more row, was not measured.

**Merges.** The first version interleaved the two shards' results by their age in commands, and promised 4,096 of each. [A test on real processes](../reviews/plain-use-fixes-on-real-processes.md)
showed that every further merge halves that, because an idle shard's results never age. Sequence numbers now follow the gateways' times, and still rise in log order. A merge is then a union,
which is less code (`TestMergesOfIdleShardsEvictNoRecentRequestResult`).
