# Large objects: memory, copies and the disk queue

## Problem

The first profiles of `large` and of `mixed` with full sizes, on a busy machine, already wrote 245 MB/s, 90% of the
disk's bandwidth divided by five. So throughput had little headroom. Memory did: one 1 GiB PUT and GET grew the gateway by
272 MiB and each replica by 160 to 195 MiB. In `large`, 55% of the allocated bytes were RPC receive buffers, and the
collections that they caused also emptied the other buffer pools.

| CPU in `large` | system calls | memmove | AES-GCM | MD5 | allocation and collection |
|---|---|---|---|---|---|
| share | 30% | 18% | 16% | 8% | 13% |

## Options

Three alternating runs of `mixed` full at `max`, 5 s each, on one commit with each change switched by a patch.

| build | requests/s | CPU per request, µs | GET p99, ms | PUT p99, ms |
|---|---|---|---|---|
| New receive buffers, copied to aligned ones | 21,791 [18,653-21,866] | 555 [549-715] | 31 [28-39] | 680 [354-705] |
| Pooled, page-aligned receive buffers (chosen) | 20,959 [20,254-22,663] | 542 [516-569] | 29 [28-32] | 379 [342-963] |
| Also each append written in pieces of 512 KiB | 21,846 [18,864-24,225] | 517 [476-540] | 18 [17-21] | 516 [410-717] |

**Pooled buffers.** A large frame ends at a page boundary, and an append's data is its last field, so the store writes it
without a copy. I expected a fifth less CPU; the difference is inside the noise. The gain is memory: the gateway grows by
149 MiB and a replica by 34 to 61 MiB (one run each; the caches were 64 MiB before and 16 MiB after).

**Pieces.** A loop around `WriteAt` in `volume.write` keeps 4 MiB writes from filling the device's queue, and cut the GET
tail by a third at equal throughput. It is not adopted yet: it multiplies the operations of an append on a slow disk by
eight, and the hedging delays and fault tests have not been checked against that.

**Not built.** Encoding a batch once for its four replicas would save about 2% of the CPU, by the profile. Multi-buffer MD5
would save at most 8%. Neither moves a limit while the disk is the bottleneck.

## The open-loop step collapses

In eight of these nine runs, the step at 70% that followed `max` had a GET p99 of 1.2 to 4.4 s, and in six it served under
9,000 requests/s, without errors. The virtual disk had lost three quarters of its bandwidth; see
[disk-limit.md](../measurements/disk-limit.md), which also has the later measurements of pieces.

## Gaps that timing every operation found

| gap | before | after |
|---|---|---|
| Changing the metadata of a 64 MiB object rewrote its bytes. It is now one commit. | As a copy: 165 ms [147-193] | 2.5 ms |
| Read-ahead stopped at each part boundary (GET of eight 8 MiB parts). The next part now starts 3 MiB early. | 92 ms [89-100] | 81 ms [80-84] |
| A copy of more than 3 s failed in pyarrow; see [request-deadlines.md](request-deadlines.md). | Fails | Succeeds |

The "before" build of the second row also lacked pooled buffers, which made no difference to a single-part GET (79 ms
[77-111] against 83 ms [82-101]).

A one-part multipart upload costs three commits and a read. It runs at 25,905 uploads/s, twice its target of 13,300, so
the read before the completion stays, and with it all validation outside the state machine.
