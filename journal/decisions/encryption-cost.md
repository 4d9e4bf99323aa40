# Removing the cost of encryption and of sessions

**Problem.** The main job may lose 10% of its peak to [encryption](encryption-at-rest.md) and 5% to [sessions](access-policies.md). At or just before `c1215da`, on nine nodes with disks in memory and the audit log on,
eight new clusters of each variant had these peaks in 8 s:

| requests/s | plain | `--sessions 1000` | `--encrypt` |
|---|---|---|---|
| All runs | 136,900 | 132,300 (−3.4%) | 122,500 (−10.5%) |
| Those without stolen CPU | 142,800 | 135,700 (−5.0%) | 124,600 (−12.7%) |

## Where the time went

Rates vary by more than these changes gain, so each was judged by shares of the servers' CPU profile. Nine nodes and the client shared four cores of a busy Xeon, with 20,000 objects and 1,008 connections. Each column is one run.

| share of an encrypted run | `c1215da` | with changes 1 and 2 |
|---|---|---|
| Opening chunks | 4.3% | 3.7% |
| Deriving keys | 1.7% | 0.3% |
| The rest of the cipher's setup | 0.8% | 1.4% |
| Sealing | 0.8% | 0.8% |
| All allocation, over that of a plain run | 1.7% | 0.7% |

The guess that encrypted objects miss fast paths **was wrong**. They had the same reads (0.090) and appends (0.069 against 0.066) per request, and 2% more bytes between nodes.

| | change | effect by itself | |
|---|---|---|---|
| 1 | A master key keeps a pool of HMAC states | The derivation falls by 1.4 points, but the whole setup only by 0.8. AES and GCM allocate 1.3 KB, and the standard library cannot reuse that | Kept |
| 2 | A small GET decrypts into pooled memory, which it takes after its last wait | With 1, the read of a block falls from 11.2 to 8.5%, against 3.1% for plaintext | Kept |
| 3 | The byte cache keeps the plaintext of an SSE-S3 object of one block, from its third recent read | Reading and sending a block fall from 18.2 to 15.0%, and all cipher work from 7.0 to 3.8%, after a warm-up of 13 s | Kept |
| 4 | A session keeps its signing key, and the parent key that it has matched | Authentication, over that of one key, falls from 3.0 to 1.7 points | Kept |

Change 3 was first rejected: with 50,000 objects it gained nothing (12.7% without it, 12.8% from the second read, 13.7% from the fourth). Those runs had a cold cache, few requests for each object, and a host that withheld much CPU.
Its gain does depend on skew: uniform reads get none. Both figures are from a separate cache of 96 MiB in `050e1999`. The final version shares the byte cache, so that no further memory has to be divided, and ciphertext that nobody reads any longer leaves it.

The price is plaintext in a gateway's memory, which has the master key anyway. The entry is read only after the record's key has been found. It is under an index that `Cache.Get` refuses, because other nodes choose that argument.
SSE-C is never cached: its key is gone after the request, and so should the plaintext be.

Not built: comparing a hash of a session's token instead of its bytes. It would save perhaps 0.4%, and make a check of credentials inexact.

## The main job

The servers had 24 AMD EPYC cores and the client 8, with a new cluster for each run and a rotating order: `--objects 100000 --connections 2048 --warmup 1s`. A cell is requests/s, µs of server CPU per request, and stolen seconds. No run had an error or a wrong answer.

With changes 1, 2 and 4 (`050e1999`, which is `f6d15b6f` with switches), in steps of 5 s. The time allowed only four rounds.

| round | plain | `--sessions 1000` | `--encrypt` |
|---|---|---|---|
| 1 | 132,072, 168, 6 | 104,776, 188, 24 (disturbed) | 122,074, 181, 5 |
| 2 | 148,227, 145, 0 | 139,705, 154, 0 | 132,174, 162, 0 |
| 3 | 144,831, 151, 0 | 142,922, 153, 0 | 135,920, 162, 0 |
| 4 | 133,161, 167, 3 | 139,801, 160, 1 | 133,658, 168, 0 |
| Geometric mean over plain | | 0.99 without round 1, and 0.94 with it | 0.94 |

With the cache of plaintext (`a4bd7454`), [five rounds](../measurements/one-machine-final.md#temporary-credentials-and-encryption) gave 0.96 for sessions and 0.95 for encryption.

## Large objects and SSE-C

These had never been timed. The machine was the same, with `--cache-size 256MiB`, steps of 1.5 to 2 s and two runs of each, in both orders. Figures are MB/s of `050e1999` unless marked.

| load | plain | SSE-S3 | SSE-S3 at `c1215da` | SSE-C |
|---|---|---|---|---|
| One PUT of 64 MiB at a time, median ms | 223; 226 | 224; 237 | 287; 299 | |
| PUTs of 8 MiB, 144 connections | 1,515; 1,487 | 1,437; 1,406 | 1,365; 1,263 | |
| GETs of `large`, one connection | 1,576; 1,778 | 1,015; 1,179 | | |
| The same, 72 connections | 7,440; 8,229 | 7,172; 7,948 | | |
| The same, over TLS | 7,556; 6,660 | 6,960; 6,455 | | 6,927; 6,391 |
| `scan` | 4,882; 5,712 | 5,074; 5,246 | | |
| `mixed` over TLS, requests/s, as three steps of one cluster | 122,500; 99,100 | 87,200; 101,100 | | 105,100; 94,400 |

The last row shows little: each later step in a cluster was slower, whatever its kind. SSE-C was always the second, and is 0 and 6% below the mean of the others.

**Uploads.** The goroutine that received an encrypted body also hashed and sealed it, which made one upload 30% longer. The writer now seals each block into a second buffer, and hashes the plaintext as it does for any upload: beside the transfer, and in [lanes](md5-library.md).
That also removed the sealing reader. A segment reserves twice its size until it is hashed. Decrypting again for the hash would have needed the same memory, and hashing before the append would have added its time to each segment.

**One download loses a third, and that is not fixed.** Its goroutine decrypts at about 3.4 GB/s and then writes.

- Decrypting 256 KiB at a time instead of 64 gained nothing clear: 1,183 and 1,132 MB/s on one connection, 7,549 and 7,256 on 72, and 4,733 and 5,598 for `scan`. It would quadruple the buffer of each stalled client.
- Larger chunks would not help: 84% of the time in `Open` is the assembly loop of GCM.
- Decrypting ahead in a second goroutine was not built. It would add CPU to every download, to speed up only a connection above 8 Gbit/s.
