# The cost of a large byte

## Problem

The target was 1.5 times the release's rate for 1 MiB PUTs, `large`, `full` and `scan`, on nine nodes with disks in memory. All four are limited by CPU.
**It is missed:** [the gains](#against-03-and-the-peers) are 1.1 to 1.3 times, and less for PUTs. Passes that this design cannot remove take three quarters of what is left.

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

## A second profile

Nine nodes on four cores of a Zen 5, with the generator, at `e64e8bd`. Cells are shares of the servers' CPU time in one `perf record` of 2.5 s. The profile of `large` caught mostly its writes.

| | 1 MiB PUT | `large` | `full` | `scan` |
|---|---|---|---|---|
| Writes to tmpfs | 26% | 22% | 11% | 12% |
| Reads from tmpfs | | 3% | 2% | 10% |
| TCP send and receive | 21% | 28% | 19% | 27% |
| AES-GCM | 11% | 15% | 9% | 17% |
| MD5 | 11% | 9% | 4% | 4% |
| CRC32C | 0.5% | 2% | 1% | 4% |
| Copies and page faults in user space | 3% | 3% | 7% | 5% |
| Requests, the journal, scheduling | 28% | 18% | 47% | 21% |

**A wrong reading:** MD5 first appeared as 19% of a PUT. The generator hashes every body too, and the stack of `md5.block` does not unwind, so half of that was the generator's. The table halves it.

The passes over each byte are those of the first table. Those that this design cannot remove are 69 to 79% of a PUT, `large` and `scan`, so removing all else would gain 1.3 to 1.45 times. `full` is half small requests.

| | Change | Effect by itself | |
|---|---|---|---|
| 8 | MD5 of up to 16 uploads in AVX-512 lanes, at 4.8 GB/s against 0.6. A segment waits for others while it is in the append queue | MD5 falls from 10.9 and 11.7% of a PUT to 7.9 and 8.6%. On 24 cores, 1,490 to 1,541 MB/s in one pair | Replaced |
| 9 | The same, but with six uploads in progress a segment waits until its append ends | 4.1 and 5.7%. A lone upload hashes as before, and another one waits up to 3.5 ms for each MiB of a segment | Kept |
| 10 | Four append streams instead of two, or one | Four cores: 271 and 287 MB/s against 253, within the noise. On 24 cores the servers already use 21.5 to 22.5, so the most is 10% | Dropped |
| 11 | Read 1 MiB ahead instead of 3, so that bytes stay in the CPU's cache | `scan`: 3,637, 3,720, 3,243 requests/s against 3,619, 3,348, 3,644 | Dropped |
| 12 | That, with fetches of 512 KiB | 3,344, 3,519, 3,217 | Dropped |
| 13 | Without `TCP_NOTSENT_LOWAT` on large responses | 3,954, 3,513, 3,185 | It stays, [for memory](busy-disks.md#clients-that-stall) |
| 14 | Writes of 1 MiB to the client instead of 256 KiB | 3,134 in one run | Dropped |

Attempt 8 failed because few segments wait in the queue: a batch has 1.5 frames on average. Rows 11 to 14 are from 24 cores, alternating, in steps of 2.5 s, where release 0.3 had 3,464, 2,607 and 3,141.
The switches are in `43a0366`. A defect of my script lost the runs of attempt 10 on 24 cores.

## Against 0.3 and the peers

[The manual](../../docs/performance.md#seaweedfs-and-ceph) has the method. Cells are the three runs in order. No run waited for the host for more than 23 s.

| | `5161b16` | 0.3 | Ratio of medians | SeaweedFS 4.53 | Ceph 16.2.15 |
|---|---|---|---|---|---|
| `mixed`, requests/s | 135,568; 131,854; 132,386 | 138,372; 137,548; 140,679 | 0.96 | 15,438; 15,968; 17,571 | 8,161; 8,275; 9,085 |
| `full`, requests/s | 40,367; 39,117; 40,638 | 34,534; 34,544; 34,835 | 1.17 | 12,770; 13,023; 14,256 | 6,833; 6,845; 7,556 |
| `scan`, requests/s | 3,783; 3,463; 3,912 | 2,939; 2,873; 2,694 | 1.32 | 2,407; 2,481; 2,241 | 2,631; 2,258; 2,636 |
| `large`, MB/s | 3,212; 3,264; 3,338 | 2,967; 2,738; 3,165 | 1.10 | 1,775; 2,042; 2,047 | 2,088; 2,206; 2,894 |
| 1 MiB PUT, MB/s | 650; 1,018; 1,324 | 630; 1,373; 1,479 | 0.74 | 877; 905; 823 | 1,000; 1,005; 1,041 |

The PUTs came last on each cluster, and both builds of Tyto doubled from the first run to the third. I infer that they wrote to memory that the virtual machine had not touched yet, which the build that had
stored more reached sooner. On new clusters, a build without lanes had 1,490, 1,392 and 1,224 MB/s against 1,304, 1,332 and 920 for 0.3. With attempt 9, new clusters on four cores of a busy machine had 259 and 263 MB/s against 208 and 221, alternating. [Later runs on 24 cores](../measurements/write-targets.md#w2-large-bytes) gave 1.16 times the release's rate.

SeaweedFS is 4.53 because the Go module proxy had no later version, and conda-forge has 4.18.

## What stands in the way

- **AES-GCM runs at 3.4 GB/s a core.** A VAES implementation should be several times faster, for about a tenth of a PUT or a GET. It would be our own cryptographic assembly, so it is not built. MD5 protects no secret.
- **Writes to tmpfs** allocate, account for and zero each page of 4 KiB. Nothing in Tyto changes that.
- **`large`** has four connections for each node, too few uploads for lanes.
- **Payloads of up to 256 KiB** use the shared connection, and still have all the copies of TLS.
- On separate machines with real disks, the tmpfs writes and the loopback's share do not exist, so the same changes should gain more. That is not measured.
