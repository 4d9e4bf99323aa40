# Checking every answer at full speed

## Problem

A throughput figure means nothing if some answers are stale, and a fault test finds only what its
checker can see. Porcupine is exact, but it needs the whole history in memory and searches it
afterwards. At 250,000 requests a second, with 100 keys in each listing, that is not possible.

## Choice: two checkers

- `internal/workload` checks online. Every body is unique, so each version of a key is current during
  one interval. Two times per version are enough: the earliest response that showed it, and the latest
  call that still saw it. A read costs one lock and a scan of the few concurrent versions. A property
  test (50,000 random interleavings, with unknown outcomes and late processing) found no false report.
  The check is incomplete where DELETEs overlap, because absences are not unique.
- `internal/history` gives the history of a fault test to Porcupine, which covers that case.

The simpler online rule, "not older than the last acknowledged write", was rejected without being
built: it misses two readers that see concurrent writes in different orders, and a failed write that
is applied twice.

The online checker was validated on other systems. In a run of 8 s it reported 3,657 wrong answers
from SeaweedFS 4.18, whose gateways are eventually consistent. On Ceph 16 it reported no stale read and two
real deviations: a quoted ETag in `If-Match` always gets 412, and CompleteMultipartUpload returns no
ETag that parses. The generator now sends `If-Match` without quotes, so that Ceph does the same work as the others.

## Keeping Porcupine's search small

A write with an unknown outcome never returns, so k of them give 2^k orders, and an outage produces
hundreds. Four reductions keep the result exact:

1. An unknown PUT whose value somebody read is a success that ended with that read.
2. Unobserved ones are interchangeable. The model counts them, and spends one only to explain a 404 or 412.
3. Of the reads of one value, only the first to return and the last to be called constrain the order.
4. A value may not be replaced while reads of it remain. This came last: a manifest with 13 writers that
   were all delayed by faults (3,271 operations) had timed out after 2 minutes, because the search tried
   every subset of them before it reached the read that excluded its first choice.

100,000 random histories gave the same verdict with and without the reductions.

## Cost of the generator

Measured against an in-memory fasthttp server, `mixed` small, generator on 8 cores. The machine was
shared, with load averages of 26 and 13, so the difference overstates the gain.

| client | requests/s | CPU per request |
|---|---|---|
| own connection loop, fasthttp's header parser | 192,000 | 36 µs |
| own parser for five headers; poller armed before the write, which saves the read that returns EAGAIN | 246,000 closed loop, 250,000 open loop | 31 µs |

Half of what remains is in `write` and `read`, 6% is MD5 of the PUT bodies, and 2% compares bytes.

- Bodies are not stored. Each 4 KiB block is a 16-byte stamp and a slice of a 512 KiB random pool.
- Sizes follow a fixed low-discrepancy sequence. The hottest of 50,000 Zipf keys gets 8% of their reads, so
  with random log-normal sizes one draw would decide a run's byte rate.

## Availability gaps

The time between two successes on a key mostly measures how rarely the key is requested, and the
latency of one request mostly measures whether its gateway was the paused node. So separate probe keys
are requested at a fixed interval through whichever endpoint is free.

## Between machines

Comparing timestamps of two machines needs synchronized clocks, and their error would hide exactly the
short stale windows that matter. The reading client instead returns its observation to the writing
client, with a lower bound for the call on the writer's own clock, derived from a timestamp that it had
already received. The only slack is the one-way delay between the two.

## Two faults of the tests, found on the last run

- `TestRecoverRebuildsShardsThatLostTheirMajority` passed on 32 cores and failed twice on 2. It killed a majority and
  then looked for a node that reaches the controller, which presumably succeeded only while the old leader's lease
  lasted. It now takes any running node; its assertions are unchanged, and a second model checked that.
- Both long `-power-loss` runs exhausted the 24 GB that their machines had free, and ended with I/O errors on the
  loop devices. The likely cause is that the disk images never return freed blocks. Mounting them with `discard`
  has not been tried.
