# Our own MD5 lanes stay: the one library is slower and shares one thread

**Problem.** `internal/md5lanes` has 115 lines of our own assembly, and [its entry](bytes-per-byte.md) compared it only with `crypto/md5`. A library that is as good would be one thing less to maintain.

A search found one Go library that hashes several streams at once: `github.com/minio/md5-simd` (Apache 2.0; v1.1.2 of January 2021 is its latest release). It also has AVX2 code, which we lack.

## The hash alone

Each stream hashed bodies of 8 MiB in writes of 64 KiB, and every digest was checked. The library had one server, as its manual shows. `md5lanes` was called as the writer calls it: in segments of 4 MiB, which wait for each other from six streams on (here for 2 ms).
The machine was a busy Xeon with AVX-512, limited to four cores. A cell is the median of five alternating runs: MB per CPU second, and in parentheses MB/s.

| streams | `crypto/md5` | `md5lanes` | `md5-simd` |
|---|---|---|---|
| 1 | 519 (470) | 519 (460) | 386 (369) |
| 2 | 516 (959) | 520 (1,017) | 342 (376) |
| 4 | 515 (1,513) | 517 (1,791) | **789** (802) |
| 8 | 518 (1,467) | **3,386** (2,687) | 1,254 (1,358) |
| 16 | 524 (1,950) | **5,770** (4,581) | 1,819 (2,045) |
| 32 | 520 (1,980) | **5,719** (9,116) | 1,751 (2,518) |

The library copies every byte into buffers of 32 KiB and passes each through channels to one goroutine. So one or two uploads are slower than with the standard library, and a node's uploads together get little more than one core. More servers would lift that limit, with fewer streams in each one's lanes.

## In a cluster

The variants are switches of `050e1999`. Nine nodes with disks in memory had 24 AMD EPYC cores, and took PUTs of 8 MiB on 144 connections for 1.5 s. There are only two runs of each, and they alternated.

| | MB/s | server CPU for each PUT, ms |
|---|---|---|
| `md5lanes` | 1,515; 1,487 | 109; 113 |
| `md5-simd` | 1,335; 1,437 | 122; 121 |

On four cores that the client shared, with 108 connections and PUTs of 4 MiB, MD5 was 17.9% of the servers' profile with `md5lanes`, 18.6% with `crypto/md5` and 14.6% with the library (one disturbed run each).
**The lanes were hardly used there**: 96% of that time was scalar code. Segments meet only while they wait for their appends, and I infer that the client was too slow to build up such a queue.

## Decision

`md5lanes` stays. The library wins only in CPU with few simultaneous streams, where it halves their speed. Processors without AVX-512 use `crypto/md5`; the library's AVX2 code was not measured.
