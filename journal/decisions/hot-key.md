# The hot manifest

**Problem.** One 4 KiB key takes 5,000 overwrites and 100,000 reads a second from 50,000 connections. GET p99 must stay under
20 ms, and the leader's load must not grow with the readers. Figures are from nine nodes on 24 cores and three generator
processes on 8, because one process may open only 20,000 files on the test machine.

## Protocol

The key gets no lease while it is being written. Each gateway validates it at most every 2 ms and shares the answer, and the
writer offers the body to the leader, which returns it with the record.

| readers | validation messages per write | reads per message | bodies with the reply, fetched from extents |
|---|---|---|---|
| 500, 11 s | 0.80, 0.80, 0.79 | 24 | 43,660 and 1,543 |
| 50,000, 33 s | 0.81, 0.80, 0.79 | 24 | 126,910 and 4,587 |

Pacing costs 1 ms on average, of a median of 2.6 ms. Other intervals, and the path without offered bodies, were not measured.
Most runs send no invalidation. When reads start more than a second after the last write, there is one round, of 5 to 9 messages.

## The tail was garbage collection

With 500 connections GET p99 was 8 ms from the first version on. With 50,000 it was about 100 ms at the same rate and the same
message count, so the protocol was not the cause. `GODEBUG=gctrace=1` showed mark phases of 60 to 190 ms in generators and
servers. In a server profile, copying stacks took 3.6% of all CPU: each collection halved the stack of every idle connection,
and its next request doubled it again.

| change, cumulative | GET p99 in ms, each run | resident memory of nine nodes |
|---|---|---|
| None (12 s runs) | 110, 115, 81 | 3.2 GB |
| 64 KiB more garbage per goroutine between collections; the generator collects before each step, and rarely after (30 s runs) | 19.3, 21.4, 22.8 | 7.2 GB |
| 1 KiB of padding in the connection's frame, so that a quarter of its stack stays in use | 6.9, 7.6, and the run below | 6.8 GB |

The second row mixes a server change with a generator change, and commits of other work lie between the rows. The padding
depends on the runtime's rule for shrinking stacks; if that changes, only the tail suffers. `GODEBUG=gcshrinkstackoff=1` is the
direct way, but it has to be in the process's environment.

What failed: `GOGC=1000` for the servers changed nothing (123, 87, 77 ms), because the server sets its own percentage. The
first larger budget was cut to 160 MB by a cap of 800% on that percentage.

## A false report of stale reads

One run, while the host withheld CPU time, reported 1,083 answers as "long superseded", the first for a read at 3.4 s. The checker
keeps versions for 30 s, so it must have judged that read half a minute late. It searched superseded versions linearly: once
another client's observations were about a second late, each check was slower than their arrival, and the backlog grew until
the versions were forgotten. The search also held the key's mutex, which stalled the generator's own reads (p99 3.7 s).

To confirm it, the exchange of observations was started 3 s late against a cluster in `quorum` mode, which has no leases:

| checker | reported as wrong | reads checked across clients | GET p99 |
|---|---|---|---|
| Linear search | 3,126, with the same message | 192,307 | 2,056 ms |
| Index by ETag | 0 | 2,399,432 | 9.9 ms |

## Limits

When the machine is saturated, overwrites lose against reads: at a load average of 140 the cluster still served 70,000 reads a
second, but about 260 overwrites. The target rate needs more than the default 64 writers, because a PUT takes about 14 ms.
