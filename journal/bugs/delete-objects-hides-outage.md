# s3fs's `rm` succeeded and deleted nothing

**Found by** an independent tester of the clients (a model).

**Symptom.** While its node was cut off for 5 s, `rm` of three files returned normally, in 4 of 9 attempts. The rewritten dataset had both its old and its new files.

**Cause.** DeleteObjects answered 200 with `ServiceUnavailable` for each key, as documented. No SDK retries a 200, and s3fs does not read the errors.

**Fix.** If any key fails with a 5xx code, that is the answer to the request. The 4xx codes stay with their keys, since a retry would not change them.

**Cost.** After such a failure the client does not learn which keys were deleted. Repeating the request is safe.

**Test.** `TestDeleteObjectsFailsWithoutAMajority` replaces the test that expected the 200. The tester's script now passes.
`TestDeleteObjectsFailsIfOneOfItsShardsIsUnreachable` cuts the gateway off from the leader of one of two shards: the request gets 503, the other key is deleted, and a retry deletes the rest. That needed no fix.
