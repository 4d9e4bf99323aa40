# The cost of a large byte

## Problem

The target was 1.5 times the release's rate for 1 MiB PUTs, `large`, `full` and `scan`, on nine nodes with disks in memory. All four are limited by CPU.
**It is missed:** PUTs gain nothing beyond the noise, and the others 1.15 to 1.3 times. Passes that this design cannot remove take three quarters of what is left.

## Passes over each byte

From the code, over all nodes. A remote read is one whose replica is on another node: 44% of them on nine nodes, and nearly all on 120.

| | PUT, release | PUT, now | remote GET, release | remote GET, now |
|---|---|---|---|---|
| Copies in user space | 24 | 2 | 5 | 1, in place and in the CPU's cache |
| AES-GCM passes | 8 | 5 | 2 | 2 |
| MD5, CRC32C | 1, 1 | 1, 1 | 0, 1 | 0, 1 |
| Socket sends, receives | 4, 5 | 4, 5 | 2, 1 | 2, 1 |
| File writes or reads | 5 | 5 | 1 | 1 |

Counted by `perf stat` for each MB, with nine nodes on four cores (one run each):

| | 1 MiB PUT, release | now | `large` without PUTs, release | now |
|---|---|---|---|---|
| System calls | 292 | 249 | 44 | 28 |
| Context switches | 66 | 65 | 9.6 | 6.7 |
| Page faults | 95 | 72 | 1.4 | 1.4 |
| CPU, ms | 14.6 | 12.0 | 1.82 | 1.24 |

## Where the time goes

Servers on 24 cores of a 32-vCPU EPYC virtual machine, the generator on 8, `--cache-size 256MiB`, closed loops of 3 s, release and candidate alternating.
Shares are from `perf record`, of all time on the servers' cores, in the least disturbed run of each build.

| 1 MiB PUT | release | now | now, ms per MB | can it go? |
|---|---|---|---|---|
| Writes to tmpfs: allocating, zeroing and copying pages | 19% | 23% | 3.6 | Only with real disks, whose writes are direct |
| TCP send, with the loopback's receive path | 12% | 20% | 3.1 | No |
| TCP receive | 8% | 11% | 1.7 | No |
| AES-GCM | 16% | 12% | 1.9 | With VAES, which Go's library does not use |
| MD5 | 9% | 11% | 1.7 | The ETag needs it |
| Copies in user space | 16% | 3% | 0.5 | |
| The commit, scheduling, interrupts, collection | 15% | 15% | 2.3 | |
| Idle | 3% | 5% | | |

The first five rows are the limit: 12.0 ms per MB, against 16.9 for the whole release. So even with nothing else, the gain would be 1.4 times.

| | release, three runs | now, three runs | best over best |
|---|---|---|---|
| 1 MiB PUT, MB/s | 566, 1,349, 1,327 | 1,534, 1,179, 1,281 | 1.14 |
| `large`, MB/s read plus written | 1,675, 2,586, 2,379 | 2,930, 2,659, 2,374 | 1.13 |
| `full`, requests/s | 26,500, 28,100, 23,100 | 32,600, 30,400, 19,400 | 1.16 |
| `scan`, requests/s | 2,285, 2,755, 2,832 | 3,414, 3,842, 2,037 | 1.36 |
| Seconds that the virtual CPUs waited for the host, of about 48 s | 15, 43, 96 | 13, 59, 235 | |

The last pair was disturbed. The release's first run also paid for the machine's first touch of its memory, and spent 65% of its time in file writes.
The candidate includes other changes to reads and small writes, which `full` depends on. No run had an error or a wrong answer.

A second comparison, after all changes below, with steps of 4 s and the machine's memory touched beforehand:

| | release, three runs | now, three runs | ratio of medians | ratio in the undisturbed second pair |
|---|---|---|---|---|
| 1 MiB PUT, MB/s | 1,018, 1,347, 1,324 | 1,232, 1,420, 1,120 | 0.93 | 1.05 |
| `large`, MB/s read plus written | 2,260, 2,598, 2,902 | 3,137, 3,015, 2,231 | 1.16 | 1.16 |
| `full`, requests/s | 16,000, 26,700, 23,800 | 25,300, 31,500, 27,300 | 1.15 | 1.18 |
| `scan`, requests/s | 2,398, 2,600, 2,698 | 3,411, 3,658, 2,823 | 1.31 | 1.41 |
| CPU of a PUT, ms per MB | 19.3, 17.0, 17.5 | 16.4, 15.6, 17.1 | 0.94 | 0.92 |
| Seconds of waiting for the host, of about 51 s | 257, 16, 87 | 76, 9, 132 | | |

In all three runs, the PUTs left two to five of the 24 cores idle or stolen, against one to four in the release. The relay's extra hop, with only two batches in flight for each gateway,
may be a cause. More append streams were not tried.

## Attempts

Each by itself, with nine nodes on four cores. Differences under 5% are noise there, so the profile's own category is given too.

| | Change | Effect | |
|---|---|---|---|
| 1 | Seal the data once, outside `crypto/tls`, and [relay](append-relay.md) the ciphertext | PUT: 12.7 to 11.7 ms per MB. Copies 1.21 to 0.24, cipher 2.29 to 1.64, but **TCP send 1.30 to 1.79**. GET: 1.83 to 1.59 | Kept |
| 2 | Gather blocks in a buffer of 256 KiB or 1 MiB before the client's socket | The send falls from 0.41 to 0.25 to 0.29, and the copy costs 0.09 | Dropped |
| 3 | Move each verified block over the checksums before it, so that a fetch is one chunk | The send falls to 0.31, and the move costs 0.01. GET: 1.59 to 1.45 | Kept |
| 4 | Cache a long range at its [second miss](small-ranges.md#caching) | With 3, in `scan`: page faults and allocation 0.23 to 0.14 | Kept |
| 5 | Hand a large batch to the fifth copy's queue instead of copying it | Copies 0.25 to 0.18 | Kept |
| 6 | Receive ciphertext in a small buffer that stays in the CPU's cache | No visible change, in two disturbed runs | Dropped |
| 7 | `vmsplice` and `splice` instead of `write`, in a separate program on loopback | 0.42 to 0.50 against 0.44 to 0.49, three runs each | Not built |

**The wrong guess** was that removing 22 copies would remove their 16%. About half of it came back in the kernel: a copy had also brought the bytes into the cache for the
next pass, and now the socket's copy takes those misses. My inference is that the cost follows the number of passes that miss the cache, not the number of copies.

## Sealing outside TLS

[The manual](../../docs/transport.md#large-payloads) has the format. The alternatives were a record layer of our own for the whole connection, which would also replace the
well-tested handling of keys and sequence numbers, and kernel TLS, which this kernel lacks. Neither lets two receivers share a ciphertext.
A one-time key inside TLS needs no nonce management, and keeps forward secrecy. `crypto/tls` reads ahead, so the socket beneath it stops at the end of each record; if that ever
failed, authentication would fail and close the connection.

## What stands in the way

- **AES-GCM runs at 3.4 GB/s a core.** A VAES implementation should be several times faster, for up to a tenth of a PUT or a GET. It would be our own cryptographic assembly.
- **MD5 runs at 0.7 GB/s.** Hashing several uploads in SIMD lanes needs several at once. A saturated gateway here hashes for a quarter of one core, so uploads would have to wait for one another. Not tried.
- **Payloads of up to 256 KiB** use the shared connection, and still have all the copies of TLS.
- On separate machines with real disks, the tmpfs writes and the loopback's share do not exist, so the same changes should gain more. That is not measured.
