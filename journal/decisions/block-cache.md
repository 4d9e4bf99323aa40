# Eviction in the block cache

## Problem

The cache must resist scans, and also keep objects that were just written, because they are read soon. I
guessed that W-TinyLFU would reject them, with its 1% window and the stale frequencies of overwritten
versions, and wrote a sharded S3-FIFO with a 25% probation queue (commit "extent: add the frame format,
the block cache and the placement rules").

## Measurement

A synthetic trace of 3 million operations on 200,000 keys of 9 KB, with a cache for a tenth of them. One
operation in eleven writes a new version. Reads are Zipf 0.99, and a tenth of them pick one of the last
4,096 writes.

| Written keys | Cache | Hits | Hits on recent writes |
|---|---|---|---|
| Zipf | S3-FIFO | 73.6% | 90.2% |
| Zipf | otter (W-TinyLFU) | 73.7% | 93.3% |
| Uniform | S3-FIFO | 74.0% | 72.5% |
| Uniform | otter | 75.4% | 82.1% |

A hit took 253 to 306 ns in S3-FIFO and 331 to 464 ns in otter, from one goroutine on a busy machine.
Neither allocates.

## Choice

The guess was wrong: otter keeps recent writes better. Its slower hit is under 1% of a GET, and it
replaces 120 lines, so the cache uses otter.
