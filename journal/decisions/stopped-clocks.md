# Leases when a clock stops

## The problem

A gateway was paused with its monotonic clock stopped, a manifest was overwritten, and the gateway served the old version
from a key lease when it resumed. A leader in the same state answers validations and listings for a term that has ended. The
documentation named this as an assumption and recommended `--coherence=quorum`, but most clusters run on virtual machines.

No read that sends no message can detect a stopped clock. So the question was how few messages suffice.

## Options

| Option | Messages | Why not |
|---|---|---|
| Quorum reads everywhere | 16 for each round of each shard, and no hits | Exists as a mode; the slowest |
| The server confirms its own clock before it answers | One probe, shared | In series with the validation: two round trips |
| The gateway holds a lease for each shard, granted after a round that follows its request | Renewals for each pair of gateway and shard | With 1,500 shards and 120 gateways, a pair has about two reads a second, so many reads would find no lease and need a quorum |
| **The gateway checks the server's lease by its own clock, and a witness confirms that clock** | One probe, shared by all shards | Chosen |

Only the first and the last were built. The others were rejected by those counts.

## The chosen design

Two facts make it small.

**A stopped clock only makes a node's times too early.** If the server read T after the gateway sent at S, then a round that the
server sent at R > T was really sent after S + 0.96 (R − T), whatever pauses lay between. So one old reply dates every later lease
of that node, for all its shards. The state is per node and lives on the gateway; the server keeps none. Equality proves nothing,
because the clock may have stood between the two readings. The model has a counterexample for that. Rounds get distinct names
even while the clock stands, so a name can be ahead of the clock, and the lease starts that much earlier.

**Lost time can be added back.** The gateway keeps a lower bound of each witness's clock, which advances at 0.96 times its own. When
an answer is ahead of the bound, the difference is added to the gateway's lease clock. Every lease keeps one number as its expiry, and no
other code knows about witnesses. The price is that this clock runs about 8% fast with two witnesses, so a session lease lasts about 60 ms
less. Renewal moved from half of the lease to three quarters.

A new or restarted witness, or one whose own clock went back against the bound, says nothing about the past. It adds a minute, which ends all
leases and samples of that gateway. They cost one quorum read for each shard.

## Wrong turns

- **A threshold on the change of the offset between two probes.** It cannot tell a pause from one delayed reply. With a p99 round trip of
  40 ms and hundreds of probes a second, any threshold that is safe would fire constantly. The lower bound needs none.
- **Checking the lease when the reply arrives.** Under overload, replies older than a lease would all be repeated as quorum reads. A lease has to be
  valid only when the read arrived.
- **Two mutants passed at first, and both were faults of the test.** One failpoint also skipped the sampling, so every read used a quorum. In
  the other test the stopped leader was also the gateway's witness, which ended every lease.

## Faults found in review

**Two zones that stop one after the other.** The lower bound of a witness's clock becomes wrong when that clock stops, and only the next
probe shows it. A gateway that talks only to leaders in other zones sends none. If its own clock then stopped for about as long, the two
losses cancelled: after a stop of 10 s, the confirmed time had advanced by 519 ms, less than a lease
(`TestEarlierStopOfTheWitnessDoesNotHideAStopOfTheGateway`). Snapshots that are taken zone by zone have this pattern. A bound that no probe
has checked for 3 s now counts as that of a new witness. Stops of two zones within 3 s of each other can still cancel. They are a fault
of two zones, which I14 does not cover.

**A step of the lease clock became a timer.** A read takes the time before it locks the validation queue. If the clock gained a minute in
between, and another read's request was sent and answered, the queue set its only timer to a minute. Until then, a paced read of a hot key waited for
the next read. The delay is now at most the pacing interval (`TestReadingFromBeforeAClockStepDoesNotLengthenTheFlushDelay`).

## The cost by itself

One build with and without `--trust-clocks`: nine nodes on one 32-core machine, disks in memory, three alternating runs in the order
listed, steps of 4 to 5 s. The host was busy during the first.

| | With I14 | Clocks trusted | The release |
|---|---|---|---|
| `mixed` peak, thousands/s | 119, 143, 155 | 139, 163, 172 | 121, 167, 179 |
| CPU per request there, µs | 167, 150, 141 | 151, 138, 130 | 184, 134, 126 |
| GET p50 at 50,000/s, ms | 2.5, 1.5, 1.7 | 1.3, 0.8, 0.8 | 1.0, 0.9, 0.7 |
| GET p99 there, ms | 12.9, 8.4, 7.6 | 10.2, 5.8, 10.6 | 9.3, 6.4, 5.1 |
| Calls per GET there | 0.68, 0.81, 0.76 | 0.57, 0.63, 0.62 | 0.62, 0.65, 0.69 |
| `hot-key` GET p99, ms | 24.2, 10.2, 11.5 | 23.4, 9.5, 9.3 | 19.7, 14.6, 12.3 |

So it costs 10 to 14% of the peak and 8 to 11% more CPU. On 60 machines with only cached GETs at 125,000/s, in one run each, it raised the median from 3.1 to 8.8 ms,
the p99 from 18 to 28 ms, the calls per GET from 0.05 to 0.15, and the packets per request from 3.5 to 4.0. Probes are paced by time, so their share grows as the
load falls: 0.06 per request at 250,000/s on 120 machines, and 0.3 at 80,000/s. Replies to other cross-zone calls could replace some; that was not built.
