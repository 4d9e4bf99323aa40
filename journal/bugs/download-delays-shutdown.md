# A download kept a stopping node running

**Found by** a model, with `test/record` on 18 nodes.

**Symptom.** All nodes got SIGTERM at once. One still ran 20 s later, and its goroutines showed a download that retried the lookup of an extent.
The server gives up at that time, exits with an error and blames a stalled disk. No data was lost.

**Cause.** A download retries for 30 s, or until the node's context ends. `Node.Stop` ended that context only after every handler had returned.

**Fix.** `Stop` ends the context when its own 10 s are over. The attempt in progress can take up to 4.5 s more.

**Cost.** None: the download's connection is closed at that time anyway.

**Test.** `TestStopEndsTheRetriesOfADownloadAtItsTimeout`. The stop took 35.7 s of virtual time without the fix. On processes, an independent tester (a model) saw exit code 1
after 20 s without it, and 0 after 14.7 s with it. The record that found it was stopped after 12 minutes; a new one of 30 minutes passed.
