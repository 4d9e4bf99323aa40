# Eviction in the caches of blocks and records

## Problem

The cache must resist scans, keep objects that were just written, and follow a set of popular files that changes as tables are rewritten.

It first used otter (W-TinyLFU). Once it was full of formerly popular blocks, it refused the new ones: nine nodes with `--cache-size 128MiB` took twelve buckets of
4,000 objects in turn, and from the fifth on a request made 0.48 to 0.61 calls in place of 0.36. Extent reads were 0.20 per request in the last. A candidate replaces
an entry only if its estimated frequency is higher, and those estimates halve only after ten times the cache's entry count.

## The first comparison, which missed that

I guessed that W-TinyLFU would reject new versions, and wrote a sharded S3-FIFO with a 25% probation queue (commit "extent: add the frame format,
the block cache and the placement rules"). The trace had 3 million operations on 200,000 keys of 9 KB, with a cache for a tenth of them. One
operation in eleven wrote a new version. Reads were Zipf 0.99, and a tenth of them picked one of the last 4,096 writes. **Its popular keys never changed.**

| Written keys | Cache | Hits | Hits on recent writes |
|---|---|---|---|
| Zipf | S3-FIFO | 73.6% | 90.2% |
| Zipf | otter | 73.7% | 93.3% |
| Uniform | S3-FIFO | 74.0% | 72.5% |
| Uniform | otter | 75.4% | 82.1% |

## The second comparison

This trace is one gateway's view of `mixed`, with blocks of 10 KB: 8 writes and 14 reads of a block that is never read again, for 66 Zipf reads of files. A cell is the
share of those 66 that miss, over the last two thirds of about a million operations. In the last three columns all files are replaced periodically. Commit `eaa3f8e` has the program.

| policy | 192 MiB, 200,000 files | 768 MiB, 100,000 | 768 MiB, 10,000; replaced every 33,000 operations | 192 MiB, 200,000; every 150,000 | 192 MiB, 20,000; every 100,000 | ns for each operation |
|---|---|---|---|---|---|---|
| otter | 24.7% | 10.1% | 34.8% | 38.2% | 24.7% | 910 to 1,060 |
| S3-FIFO, probation of 10% | 22.3% | 8.9% | 20.1% | 37.3% | 23.3% | 230 to 300 |
| **That, remembering twice the evicted keys** | 22.0% | 8.5% | 20.1% | 36.8% | 22.9% | 240 to 290 |
| Probation of 20% | 22.7% | 8.9% | 20.1% | 36.3% | 21.7% | 250 to 300 |
| Probation from 5 to 50%, moved by the returns of evicted keys | 23.9% | 8.9% | 20.1% | 34.4% | 19.3% | 250 to 290 |

The adaptive queue is better after a change and worse without one, so the fixed one was chosen. One request may add a block and read it twice, which would promote every
block of a scan. So an entry's reads count only once 1/128 of the entries are newer.

## Result

Package `fifocache` replaces otter for blocks and records. Its entries are elements of one slice, so the collector also has one object less for each.

| | otter | `fifocache` |
|---|---|---|
| The twelve buckets above, on four shared cores: calls per request from the fifth on | 0.48 to 0.61 | 0.36 to 0.41 |
| Nine nodes on 24 cores with the default cache, twelve buckets of 10,000 objects, one run: mean peak of the first three; of the last three | 139,700; 121,200/s | 152,600; 129,900/s |
| There: mean CPU per request over all twelve | 167 µs | 153 µs |
| Nine new nodes with 5,000 objects, alternating | 136,800; 140,700; 138,200/s | 136,800; 148,800/s |

The caches of the second setup had only begun to fill, so its gain is the cheaper operation and not the hit rate. The two series ran one after the other, once.
