# Over TLS, a resumed node committed the writes of a client that had closed its connections

**Found by** a developer (a model), who tested [the check for abandoned writes](abandoned-write-after-pause.md) over TLS for the first time.

**Symptom.** A client on Python 3.11's asyncio sent PUTs and DELETEs to a paused node, closed those connections after 3 s, and wrote the keys through another node.
After the resume, 6 of 6 keys were reverted or deleted. With `abort()` in place of `close()`, none was.

**Cause.** asyncio sends `close_notify`, and delays its FIN until the server has answered, for up to 30 s. The node polled only for the FIN.

**Fix.** At the end of a write's body, the node checks whether the records that TLS has read ahead end the input. From then on, the poll also counts up to 128 unread bytes in the socket as a close.
TLS 1.3 encrypts the type of a record, so only its size shows an alert.

| Rejected | Reason |
|---|---|
| Decrypt in the poll | A key update makes a read write, which can block. The poll runs in a shard's queue, which all clients share |
| Count any input after the request | It refuses pipelined writes whose signatures are 2 s old |

**Cost.** Over TLS, a write changes the read deadline once more, and a poll with a signature of 2 s or older makes a second system call; neither was measured.
Such a write gets 503 if a key update, or at most 128 bytes of another request, follows it. An alert that is padded to more than 128 bytes is seen only if it arrives with the request.

**Tests.** `TestPeerHasClosedOnlyAfterTheEndOfItsInput` failed in its eight cases with `close_notify`. On real processes, the script now keeps 12 of 12 keys (one run of each build).
