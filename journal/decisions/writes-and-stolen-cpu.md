# Keeping small writes off machines with stolen CPU

## Problem

On 120 machines at 120,000 requests/s (`7fdc1704`, one run), a typical PUT took 33 ms in its gateway. The slowest 1% took 248 ms: 114 for the append, 58 for the fifth copy and 50 for the commit.
A tenth of the machines had lost over 1.4 of their 4 cores. A third of all extents then has a write replica on one of them, and a tenth of the PUTs has one as its gateway.
The fifth copy is on the gateway's own disk and typically takes under 3 ms, so its 58 ms show that the gateway itself was starved.

The writer's own verdicts are not enough. A gateway learns of one slow disk at a time, from several late appends, and forgets it after 20 s. It has 160 candidate disks, and takes a new extent every 30 s.
Nor do they help a gateway that is slow itself.

The same run gave these counts for each PUT. **Two wrong guesses:** that hedges and verdicts multiply when round trips are long and noisy, and that appends are a large part of a PUT's calls at the peak.

| requests/s | frames in a batch | appends to other nodes | commit calls | journal envelopes | hedged batches | failovers | forwarded; refused |
|---|---|---|---|---|---|---|---|
| 120,000 | 2.5 | 1.7 | 1.0 | 4.1 | 3.4% | 0.01% | 41%; 1.4% |
| 445,000 | 22 | 0.19 | 0.93 | 3.4 | 1.1% | 0.5% | 0.3%; 0.1% |

A PUT has three round trips in series (append, commit, journal), the fifth copy on its own node, and the waits for the previous batch and the previous entry. A forwarded PUT has the same three.
Batches already grow with the round trip, because an append stream has one in flight.

## Design

Each node now reports its stolen share of CPU time, and the writer uses it in two places.

| Rule | Why |
|---|---|
| A new extent avoids nodes from a share of 0.2, and an open one is left at 0.35 | The share varies within seconds. With one threshold, extents would change with it |
| At most a third of a zone is avoided | A fixed threshold sends all writes to the last two nodes below it when a whole zone is busy |
| The fifth copy stays on the writer's own node | The write waits for that machine anyway, and another would cost it a transfer |
| Of a gateway and a leader whose shares differ by 0.25, the one with the lower share stores the body | A starved gateway then makes one call. Otherwise it has a timer, four transfers, a sync and the commit, each of which waits for a CPU |
| For that, a leader takes bodies without an invitation, up to its limits of rate and bytes | Invitations exist to save messages. They end below 100 writes a second and at a mean wait of 30 ms, where the leader is still faster than a starved gateway |
| While leaders refuse, the gateway forwards one body in eight | [Refused bodies once fed an overload](forwarded-bodies.md#what-failed). The limit on the latency of the gateway's PUTs cannot serve here, since a starved gateway exceeds it by itself |

`CommitResponse.accepts_bodies` needs no feature gate: a leader of 0.4 never sets it, and a gateway of 0.4 ignores it.

## On 120 machines

One run (`99378d29`), on other machines than the first, and with changes of leaders and of the transport too. So it does not show this change's own gain.

| 120,000 requests/s | Before | After |
|---|---|---|
| PUT p99 at the clients; GET p99, ms | 197; 107 | 169; 112 |
| Slowest 1% in the traced gateways, ms | 248 | 98 |
| Of that: own append, fifth copy, commit, forwarded body | 114, 58, 50, 14 | 10, 5, 17, 63 |

Only a few gateways are traced, and the starved ones may be missing from the second sample. The limit of 94 ms is still missed. The gateway that had lost 3 cores had a GET p99 of 1,366 ms, and the median one 52.

**At 445,000/s the first version failed the gateways that needed it most.** Leaders refused 38 to 52% of the forwarded bodies, probably because a normal append there takes longer than their backlog limit of 50 ms.
And one machine lost 3.0 to 3.5 of its 4 cores for 20 s. A bare echo from it took 556 ms at the median, and 74 requests of that step got a 503. That was the machine: its lookups timed out too.
But two fixed timeouts of the writer add load in that state. The log shows forwarded bodies that had timed out and were stored again. That silent appends were also repeated is an inference.

| Fixed value | Now | Test |
|---|---|---|
| A leader refuses behind a body that has waited 50 ms | Twice the recent latency, 50 to 150 ms | `TestStarvedGatewaysKeepForwardingWhenEveryCallIsSlow` |
| A gateway stores a forwarded body after 300 ms | A starved one adds twice the mean latency of its PUTs, at most 1.2 s. It notices a silent leader as much later, unless an election tells it | The same |
| An append without any response is repeated after 1 s | After four times the last latency, 1 to 3 s | `TestSmallAppendsAreNotRepeatedWhileTheWriterGetsEveryResponseLate` |

## In the model

    go test ./internal/extent/writer -run 'LatencyModel/stolen/83' -v -model-duration 180s -model-zone-size 10 -model-seed 1

Every tenth of 30 nodes has four times the others' log-normal delays. On the *stolen* network the others' round trip is about 5 ms, and on the *paced* one about 40 ms. *Loaded* has no slow node and a longer tail.
Cells are the append's p50 and p99 in ms, over two or three seeds, and the batches for each write. The model has no CPU cost and no slow gateway, so it says nothing about forwarding.

| | stolen, 83/s | loaded, 83/s | paced, 330/s | Verdict |
|---|---|---|---|---|
| Shares unknown (`-model-reports-stolen-cpu=false`) | 19, 39 to 41; 0.55 | | 84, 155 to 168; 0.05 | |
| **Shares known** | 19, 38; 0.55 | 23, 60; 0.50 | 83, 138 to 140; 0.06 | Kept |
| Also a second append stream | 19, 37; 0.58 | 21, 56; 0.57 | 71, 119; 0.11 | Twice the extents, and twice the appends where packets are the limit |
| Also hedges at the 90th percentile | 19, 37; 0.57 | 23, 55; 0.52 | 83, 136; 0.06 | 9% duplicate bytes instead of 4% |
| Also a linger of 5 ms | 16, 36; 0.66 | 21, 60; 0.58 | 84, 139; 0.06 | A fifth more appends |

At the rate that has a latency limit, none of the last three gains more than 6 ms of a limit of 94.

## Not built

**The fifth copy in parallel with the other four, or with the commit.** It takes under 3 ms of a typical PUT. The first [costs the seal its evidence](fifth-copy.md#options). With the second, a record
with four copies would replace an acknowledged version with five, so a crash of the gateway, a zone and two disks could leave the key with neither.
