# A node that had not joined accepted connections and never answered

**Found by** an independent tester of the core (a model).

**Symptom.** A gateway that started without a majority or a seed completed TCP handshakes, and sent no response.

**Cause.** The S3 port listened from the start, but the server ran only after the join, which has no time limit.

**Fix.** The S3 server starts before the disks are read. Until the node has a map, the lookup of an access key fails, and the request gets `503 ServiceUnavailable`.

**Cost.** A request during the join gets 503 instead of waiting for it.

**Test.** `TestNodeThatHasNotJoinedAnswers503`.
