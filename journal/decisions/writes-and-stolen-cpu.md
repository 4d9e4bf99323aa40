# Keeping small writes off machines with stolen CPU

## Problem

On 120 machines at 120,000 requests/s (`7fdc1704`, one run), a typical PUT took 33 ms in its gateway. The slowest 1% took 248 ms: 114 for the append, 58 for the fifth copy and 50 for the commit.
A tenth of the machines had lost over 1.4 of their 4 cores. A third of all extents then has a write replica on one of them, and a tenth of the PUTs has one as its gateway.
The fifth copy is on the gateway's own disk and typically takes under 3 ms, so its 58 ms show that the gateway itself was starved.

The writer's own verdicts cannot fix this. A gateway learns of one slow disk at a time, from several late appends, and forgets it after 20 s. With 160 candidate disks and a new extent every 30 s, it pays for each lesson and hardly uses one.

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
