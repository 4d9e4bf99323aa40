# The tests that changed since `c1215da`

A model that had written none of them read every test that lost or changed lines between `c1215da` and `ba28d8b`. It also read the server's changes, except those of `admin`, `cli` and `devcluster`, and found no loss, wrong answer or leak.

## Fault tests

| Change | Weaker? |
|---|---|
| The promise test and the long record always set `--snapshot-window 0` | No. At `c1215da` the window held only cold extents, so those runs deleted each compacted extent at once. With the default they would now delete few |
| The record splits shards at a load of 300, not 150 | Yes, slightly: the same load causes fewer splits. The run has more kinds of request, and fails without a split or a merge |
| The record excuses a failed read of encoded data while more than a zone and a node are down or damaged | Yes, but the earlier runs encoded nothing. It counts nodes where the promise counts disks, so it excuses more than the manual. Wrong bytes and a 404 are never excused |
| The record does not probe the removal of a default encryption | Yes, than its first version, which had failed. The manual never promised it |
| The record expects no plaintext only from gateways whose clocks run | Yes, than its first version. The manual [now has that limit](../../docs/encryption.md), and no test runs the case |
| The record rejects every definite answer without a majority, and probes a revocation at once | Stricter: it rejected only successes, and waited 5 s |
| The record shuffles the kinds of fault, and scrubs silent damage in the background | No. Each kind occurs, and damage moves to another zone only after a healthy status. A seed gives another schedule than before |
| The simulation of a forced recovery adds an encoded seed and a second failed disk; `TestI19SnapshotsWithinTheWindowKeepTheObject` adds compaction and truncates the copies | Stricter |

## Other tests

Two expected failures became regression tests with the same limits. The cache's scan test now requires 25 of 25 trials instead of 19.
`TestErrorOfTheSourceIsNotAnEnd` went with the reader that it tested. The refusals that left the S3 tests are of requests that are now served or get S3's 400. The console's test became four.

## The retention of recent extents under faults

No random fault test has the default window. The simulation retains only in its encoding seeds, for 3 s. Otherwise the retention of a recent extent has one restore test and its mutant, and whatever compaction occurs in `test/cluster` and `test/repair`.

So seeds 1 to 12 of the simulation ran once with `Retention.Window` set for all nodes: 30 min in seeds 1, 4, 5, 8, 9 and 12, and 3 s in the others. All passed, and each moved frames.
