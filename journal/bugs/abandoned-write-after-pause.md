# A resumed node committed a write whose client had long given up

**Found by** an independent tester of the clients (a model), also on `b42705b`.

**Symptom.** A PUT or DELETE timed out on a paused node, and boto3's retry succeeded through another. The program then wrote version 2. When the node resumed,
version 2 was replaced or deleted, on 6 of 6 keys. The documents allow a broken write to apply later, but this program saw only successes.

**Cause.** The request and the client's FIN waited in the socket. Nothing looked for the FIN, and the 4.5 s deadline began when the request was read.

**Fix.** Before each attempt to commit, the node polls the socket, and cancels the write if the client has closed it. The poll runs on the committing goroutine,
because after a pause a watcher would race with the commit.

A second tester (a model) found that commands which waited behind 32 batches in flight were sent without the poll: 122 keys reverted in 8 of 22 rounds.
The queue now polls each command before it forms a batch (`TestQueuedCommandIsPolledBeforeItIsSent`).

TCP does not tell a close from a half-close, so a closed connection counts only if the signature's time is 2 s or more from the node's, in either direction.

| Rejected | Reason |
|---|---|
| Cancel after any close | It refuses every write of a client that half-closes |
| Take the request's age from `TCP_INFO` | After a partition or a pause of the whole machine, the request arrives late together with its FIN |
| Check once, when the request is read | The pause can begin later, and a truncated body would lose its `IncompleteBody` |

**Not fixed.** A client that gives up within 2 s is not noticed (`TestKnownIssueWriteThatIsAbandonedWithinTwoSecondsCommits`). Nor is one whose clock is ahead by just the delay,
or whose FIN has not arrived. A commit that has been sent cannot be withdrawn. Excluding those needs an order among a client's requests, which S3 does not carry.

**Cost.** A client that half-closes gets 503 for a write that takes over a second, or whose signature is older, as in a presigned URL. Each write has its own context and timer.
With nine nodes in memory, the peak of `ingest` was 84,900 PUTs/s (83,900 to 88,600) on 8eba66c and 85,300 (83,000 to 89,500) on `b42705b`, three runs each.
The CPU time per PUT rose from 234 to 246 µs, which includes all other fixes since that release.

**Tests.** `TestResumedGatewayDropsTheWritesOfDisconnectedClients`, `TestWriteIsCanceledOnlyWithAClosedConnectionAndAnOldSignature`. The tester's script now keeps 6 of 6 keys.
