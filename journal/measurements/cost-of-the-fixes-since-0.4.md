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

The peak is higher, probably because shards now split and move less during so short a run. **The PUT p99 below the peak is about four times as high.** Its cause is not known.
[The fifth copy alone](../decisions/fifth-copy.md#cost) showed no such effect. The suspects are splits that the new budget delays into the second step,
and [the extra lookup of a plaintext PUT beside a master key](../bugs/stopped-clock-writes-plaintext-under-default.md), which `tyto dev` always has.

Costs that were measured by themselves:

| Fix | Cost |
|---|---|
| [The fifth copy](../decisions/fifth-copy.md#cost) | 4% to 24% of a lone client's PUTs |
| [The lookup beside a master key](../bugs/stopped-clock-writes-plaintext-under-default.md) | 28% of the peak of small unencrypted PUTs, on a loaded machine |
| [Stored results](../decisions/call-results.md) | 14% to 31% of the journal's CPU for a conditional call |
