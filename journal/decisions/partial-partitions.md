# Partial partitions

## Problem

While zones A and B could not reach each other but both reached C, a client saw 25 to 400 errors per second, of 2,000
requests ([promise-test.md](promise-test.md#runs-on-commit-2511657)). No answer was wrong.

## Measurements

These are in virtual time: 12 storage nodes, 6 shards, 12 buckets, and 100 requests per second (GET, PUT and LIST as 4:2:1) through
random storage nodes, for 40 s of the fault. The partial partition has six runs, half with the controller in A and half in C. The
control, a complete isolation of A, has three. Cells are failed/sent, by the request's start time.

| fault | gateway | period | GET | PUT | LIST |
|---|---|---|---|---|---|
| Partial | A | first 10 s | 419/1,165 | 187/580 | 91/290 |
| | A | later | 1,139/3,443 | 561/1,639 | 306/861 |
| | B | first 10 s | 210/1,151 | 89/555 | 59/292 |
| | B | later | 566/3,490 | 277/1,694 | 138/886 |
| | C | all | 0/4,513 | 0/2,268 | 0/1,173 |
| Isolation | A | first 10 s | 554/561 | 303/303 | 137/138 |
| | A | later | 1,679/1,679 | 816/816 | 435/435 |
| | B and C | all | 0/4,641 | 0/2,249 | 0/1,178 |

Of the 4,042 failures in the partial partition, 4,030 were timeouts of a call to an object shard's leader: 2,322 validations, 1,114 PUTs
and 594 listings. The other 12 were timeouts of an extent read. A leader in A keeps six of nine voters, so it stays, and no gateway in B
can reach it. No leader changed in any run. Unsettled elections and the choice of write zones were wrong guesses: neither caused a failure.

## Options

| option | assessment |
|---|---|
| Document the limit | A sixth of the requests fail for as long as the partition lasts. |
| Forward calls through C | Not built. It would cover any partial partition, but lease invalidations need the reverse route too. |
| The controller moves the leaders | Not built. A controller in A receives no heartbeat from B's leaders. |
| A store that cannot reach a zone counts as slow | Chosen. The pings, the handover and the controller's exclusion of slow voters exist already. |

## Choice

Each store reports its *zone silence*: the longest time for which no voter of some other zone has answered a ping. It counts as slow at
3 s, if the leader's value or the followers' median is under 1.5 s. When a zone fails, all values rise together, so no store is slow.
The handover is the ordinary leadership transfer, so no safety argument changes.

The first version used 3 s for successors too. In one of six runs a leader handed over within its own zone, to a voter whose last ping
was later than its own, and the cooldown kept that shard there until 6.5 s. Successors are now excluded at 2 s.

| fault | before | after |
|---|---|---|
| Partial partition, the six runs | 4,042/24,000 | 0/24,000 |
| The same, 20 runs | | 0/80,000; all leaders are in C within 3.3 to 3.5 s |
| A cannot send to B, two runs | 1,579/8,000 | 0/8,000 |
| Isolation of A, three runs | 3,924/12,000, all through A | 3,916/12,000, all through A; no handover |
| Partial partition and a node of C killed, two runs, other gateways | | 9 and 24, all in the first 10 s |
| One node of B cannot reach A, two runs of 4,000 requests | | 83, continuing, and 3 |

The last two rows are the limits. With a voter in C down, the followers' median is a partitioned store. The leaders had all moved after about
6 s, which fits the replacement of that voter after the simulation's grace period of 4 s; the default is a minute. A leader that reaches some voter in
every zone stays, so a single gateway that cannot reach it still fails.

## What a review found

A leader that alone reached every zone had only slow followers, so it could not hand over when its disk stalled or its voter was replaced. Slow voters are
now successors if there is no other; a handover for slowness and a split still need healthy ones. The tests are in `internal/journal/zone_silence_test.go`.

A store pings the voters of one shard. If all three of them in one zone crash while that zone has other nodes, the store counts as slow until one is
replaced, which can cost a handover and delay a split. That is left as it is: pinging more stores would cost every idle node for a rare minute.

## Real processes

Commit `311e2ae` ran on 12 machines of 4 cores, directly after [22 minutes of other faults](promise-test.md#runs-on-commit-311e2ae). One client sent `steady` at
2,000 requests per second through all nodes for 90 s. A and B were partitioned from second 25 to 65. Most leaders stay in C afterwards, so C was restarted
gracefully about 30 s before the second and third loads. No answer was wrong.

| run | leaders in A or B, of 6 | moved to C | errors, of about 180,000 requests | slowest answered request |
|---|---|---|---|---|
| 1 | 5 | All, within 3.4 s | 0 | 3.3 s |
| 2 | 6 | All, within 3.5 s | 0 | 3.7 s |
| 3 | 4 | Three, within 3.5 s. The leader of the shard with the objects stayed in B. | 1,376, all 503s through A | 3.6 s |

The errors came as 172 in each of seconds 30, 35, 39–40, 44–45, 49, 53–54, 58–59 and 63: every connection to A timed out every 4.5 s. A waiting connection takes
no further request, so the count understates the outage. `tyto status` through C reported the cluster as not healthy throughout.

The cause is the cooldown between handovers, which also applied to zone silence. Only the voter that leads can end its own record of a cooldown, and
the healthy time that this needs doubles with each handover. The logs suggest that this leader needed 80 s; it had led for 55 s, and attempted no handover.
In virtual time, up to eight partitions, 78 s apart and each after a short isolation of C, left a leader in place in 2 of 18 runs. In the one that was continued, two leaders stayed
for 8 min 45 s, and handed over exactly 10 minutes after their shards' previous handover. The earlier measurements had one partition for each cluster.

### The fix

Since `2ed9831`, a handover for zone silence neither waits for a cooldown nor starts one, because a shard's load cannot cause a partition.
`TestLeaderMovesInEachOfRepeatedPartialPartitions` failed 10 of 10 runs before that change, and passed 100 of 100 after it.

That commit ran on 12 machines of 4 cores, after [22 minutes of other faults](promise-test.md#runs-on-commit-2ed9831). One client sent `steady` at 2,000 requests per second
through all nodes for 70 s, with a partition from about second 20 to 50. Six runs started 76 s apart, and no node restarted. The connected zone rotated, so
leaders had to move in each. No answer was wrong, and no request failed in any second.

| run | connected zone | leaders elsewhere, of 6 | all in the connected zone after | errors, of about 140,000 requests | slowest request |
|---|---|---|---|---|---|
| 1 | C | 4 | 3.6 s | 0 | 3.7 s |
| 2 | A | 4 | 3.5 s | 0 | 3.7 s |
| 3 | B | 5 | 3.4 s | 0 | 3.5 s |
| 4 | C | 5 | 3.5 s | 0 | 3.6 s |
| 5 | A | 5 | 3.5 s | 0 | 3.5 s |
| 6 | B | 6 | 3.5 s | 0 | 3.7 s |

The times of the moves are from the servers' logs, whose clocks differed by up to about 0.3 s after the earlier clock steps.

Not measured: the maximum throughput with all leaders in one zone, and more than 43 connections for each gateway. Requests wait about 3.5 s of their 4.5 s
timeout, so with more connections a gateway should refuse some from 2 s on, when 64 calls wait for one shard.
