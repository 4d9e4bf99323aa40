# What a bucket pays for features that it does not use

**Question.** On nine nodes with disks in memory, the `mixed` peak was 4% below release 0.3 (132,400 against 138,400 requests/s,
157 against 144 µs of server CPU per request), despite fewer messages. Versioning, lifecycle, usage, policies, the audit log, encryption
and blocks from leaders had been added since e64e8bd. A bucket that uses none of the features may lose at most 3%.

**Result.** Policies, the audit log and usage take 1.5 to 2.1% of the server's CPU samples, and blocks from leaders 1.6 to 2.0%.
The regression against 0.3 did not reproduce at a lower rate, so **it is still unexplained**. No code was changed.

**Method.** Three `tyto dev` clusters of nine nodes, with disks in memory, ran at the same time on the same eight cores of a busy machine,
each under a closed-loop `tyto bench` (`mixed`, no wrong answers). They reached 9,000 to 13,000 requests/s, a tenth of the peak in question,
so batches were smaller and system calls weighed more. Each column is one run, and the variants were not alternated.

## Cost per request

| 0.3 / e64e8bd / fed4bff | 192 connections, 3,000 objects | 1,152 connections, 20,000 objects |
|---|---|---|
| Server CPU, µs | 273 / 226 / 209 | 198 / 170 / 173 |
| Calls | 1.93 / 0.93 / 0.75 | 1.26 / 0.67 / 0.59 |
| Socket writes | 1.84 / 1.35 / 1.09 | 1.22 / 0.91 / 0.82 |
| Allocations | 87 / 53 / 51 | 69 / 45 / 46 |
| Allocated KB | 18.0 / 10.9 / 15.4 | 16.5 / 11.8 / 13.8 |

## What was added

Shares of fed4bff's CPU samples, from 8-second profiles of all nodes. One sample is 0.07%.

| Work | Requests | 192 connections | 1,152 connections |
|---|---|---|---|
| Authorization (`authorize`) | All | 1.1% | 0.9% |
| Audit log (`auditRequest`, `File.Write`) | PUT | 0.5% | 0.4% |
| Usage (`countShards`) | PUT, in the background | 0.4% | 0.2% |
| Blocks from leaders (`cacheBlock`, `attachCachedBlocks`, `startFill`), without their RPC bytes | GET | 2.0% | 1.6% |
| Forwarded bodies (`forwardBody`, `bodyAppender.run`), which replace the gateway's append | PUT | 1.8% | No samples |
| Packages `lifecycle` and `encryption` | | No samples | No samples |

Versioning has no stack frame of its own. `applyCommands`, which includes its share of a write, went from 3.4 to 5.0% in the first run
and from 3.2 to 2.8% in the second.

Three clusters of fed4bff at 1,152 connections used 176 µs per request by default, 180 with `--prefer-local-blocks` and 182 without the
audit log. The audit log cannot save CPU, so the noise is at least 3%, and this method cannot resolve either switch.

## What is left

No candidate is worth much more than 1%, and each touches a rule of correctness:

- The suspend-aware clock is read by a system call: 1.1% of the samples. Leases depend on it.
- `cacheBlock` copies each received block (1.1% at 192 connections). Omitting the copy would make the cache retain the reply's buffer.
- Authorization is spread over the bucket cache and `Principal.Allows`, with no hot spot.

The next step is a CPU profile at the peak itself, alternating with 0.3, with and without `--prefer-local-blocks`. An untested hypothesis is that
saved messages count for little in the large batches of the peak, while copies of blocks and the features cost the same at any rate.

**Failure.** `/debug/pprof/allocs?seconds=8` was empty on most nodes, probably because no garbage collection completed in the interval.
The allocation figures are differences of `go_memstats_mallocs_total` and `go_memstats_alloc_bytes_total`, so they name no call sites.
