# What the fixes since b42705b cost together

Several fixes on the request path were not measured one by one, among them [larger index blocks](../bugs/long-keys-stall-a-shard.md),
[rebuilds in read replies](../bugs/bucket-of-superseded-rebuild-stays-cached.md) and [the saved positions](../bugs/missing-store-hides-divergence.md). This compares `0ddf89f`, which has those three, with `b42705b`.

Nine nodes of `tyto dev` ran on one otherwise idle virtual machine with 32 cores and one disk, under `tyto bench --duration 10s --objects 20000 --rate 5000`.
The figures are medians and ranges of three runs, with the builds alternating. No request failed.

| Build and mode | GET p50, ms | PUT p50, ms | PUT p99, ms | Server CPU per request, µs |
|---|---|---|---|---|
| `b42705b`, `lease` | 1.04 (1.03 to 1.23) | 4.8 (4.6 to 6.4) | 10.1 (9.1 to 22.0) | 1,399 (1,372 to 1,419) |
| `0ddf89f`, `lease` | 1.03 (1.01 to 1.06) | 4.8 (4.7 to 5.0) | 9.8 (9.3 to 11.3) | 1,367 (1,342 to 1,438) |
| `0ddf89f`, `quorum`, the default | 2.10 (2.02 to 2.75) | 5.5 (5.2 to 8.1) | 11.0 (9.9 to 28.5) | 2,081 (1,990 to 2,154) |

In the same mode, the difference is within the ranges. The new default doubles a GET's latency at this rate, and takes half as much CPU again.
An attempt to compare the peaks was discarded: the host was contended, and `b42705b` alone ranged from 28,000 to 54,000 requests/s.
