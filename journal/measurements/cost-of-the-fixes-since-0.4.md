# What the fixes since release 0.4 cost the main job

Nine nodes of `tyto dev` on 24 cores and one real disk, the generator on 8 more. `8b3806e7` and `2942acc5` ran alternately, four times each, with fsync on and every answer checked:

    RUNS=1 scripts/bench.sh bin/tyto -- --objects 60000 --connections 2048 --rate max,30000 --duration 12s --warmup 4s

| | Release 0.4 | With the fixes |
|---|---|---|
| Seconds for which the host withheld a CPU | 163, 28, 3, 2 | 70, 17, 2, 10 |
| Peak, requests/s | 72,452; 101,063; 99,466; 103,913 | 98,353; 117,558; 125,508; 119,121 |
| Server CPU at the peak, µs for each request | 236, 202, 201, 197 | 200, 182, 174, 184 |
| At 30,000/s: server CPU, µs for each request | 489, 532, 515, 534 | 516, 513, 524, 554 |
| At 30,000/s: GET p99, ms | 8.9, 6.9, 6.1, 7.8 | 14.9, 7.4, 7.3, 10.0 |
| At 30,000/s: PUT p99, ms | 33.5, 27.6, 23.4, 59.6 | **113, 126, 125, 48.9** |
| At 30,000/s: runs within the latency limits | 3 of 4 | **1 of 4** |

No run had an error or a wrong answer.

The peak is higher, and **the PUT p99 below the peak seemed about four times as high.** The suspects were splits that the new budget delays into the second step, [the fifth copy](../decisions/fifth-copy.md#cost),
and [the extra lookup of a plaintext PUT beside a master key](../bugs/stopped-clock-writes-plaintext-under-default.md), which `tyto dev` always has.

## Most of it was the machine's disk

A temporary build logged each stage of a PUT that took over 30 ms. In three runs the lookup did so 8 times in all. The slow PUTs came in bursts of about a second, in which appends, fifth copies and commits were all slow.

Six more runs sampled `/proc/diskstats` every second. In each, **the virtual disk stalled once the run had written 8 to 13 GB** (in one also after 3.5 GB): for 2 to 8 s it took about 400 MB/s instead of 600, and 250 flushes a second
instead of 2,500. The stalls began without a split or a discard, and with or without the lookup. The likely cause is the write-back of the host's cache.
The peak step writes about that much. So a run whose stall comes late has a high peak and a long tail in the next step, as in the table. That last link is an inference: in these six runs, no stall reached the measured part of the second step.

Without a peak step before it (`--rate 30000`), `8b3806e7` and the commit "object: share the read that confirms a bucket among concurrent PUTs" alternately:

| | Release 0.4 | With the fixes |
|---|---|---|
| Seconds for which the host withheld a CPU, with the runs of `ingest` | 9, 4, 1, 9 | 17, 12, 5, 13 |
| PUT p99, ms | 34.0, 21.8, 20.9, 21.6 | **27.5, 27.0, 26.2, 26.0** |
| GET p99, ms | 8.3, 6.4, 5.9, 6.2 | 7.1, 6.7, 6.6, 6.9 |
| Server CPU, µs for each request | 472, 450, 439, 442 | 469, 476, 467, 478 |
| Runs within the latency limits | 4 of 4 | 4 of 4 |

So the fixes cost about 5 ms of the PUT p99 and 6% of the CPU. The lookup and the fifth copy each add a step in series; their shares were not separated.
**On this machine, measure a rate on a new cluster, and not after a peak.**

## Costs of single fixes

| Fix | Cost |
|---|---|
| [The fifth copy](../decisions/fifth-copy.md#cost) | 4% to 24% of a lone client's PUTs |
| [The lookup beside a master key](../bugs/stopped-clock-writes-plaintext-under-default.md) | 28% of the peak of small unencrypted PUTs; about 10% since PUTs share the lookup |
| [Stored results](../decisions/call-results.md) | 14% to 31% of the journal's CPU for a conditional call |
