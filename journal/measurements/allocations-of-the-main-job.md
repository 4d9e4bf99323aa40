# Allocations of the main job

## Question

On 120 machines at 445,000 requests/s, a request allocated 19 KB in 80 objects, and a quarter of the slowest GETs overlapped a collection of their gateway.
The bytes set how often a node collects. Whose are they?

## Method

Nine nodes on four cores with `--cache-size 48MiB` and `GODEBUG=memprofilerate=32768`, `mixed` at 5,000 requests/s on 60,000 objects. The figures are the difference of two heap profiles
of each node, 10 s apart, from one run of each build. Both profiles need `gc=1`: a first attempt with `allocs?seconds=12` began at the last collection, and so showed the loading of the objects.

| MiB allocated in 10 s | Before | After | Cause |
|---|---|---|---|
| All | 1,164 | **948** | |
| Received payloads | 333 | 335 | Mostly blocks, which the cache keeps |
| Buffers that the transport's pool lacked | 163 | **4** | Each forwarded body took a pooled buffer of 34 KiB, which an inline handler never releases. It now gets one of its own size. |
| Copies of the blocks in lookup replies | 80 | **51** | A block that is nearly all of its reply is now cached without a copy |
| Copies of PUT bodies | 54 | 52 | The cache keeps them |

- The missing buffers showed up under the function that queues a frame, which was only the next to ask the pool. No body is forwarded at 445,000/s, so that change helps only at lower rates.
- On 120 machines nearly every lookup reply has one result, so more of those copies should vanish there. That was not measured.
- **The GET path of the gateway is not the source of the objects.** It allocates about 7 for a GET, and the parsing of the request 2, of 86 for a request in all. No function has over 5%.

## Collections and the tail

A later run on 120 machines had three tables of traced requests. A collection overlapped 0 to 2% of the typical requests, and 0%, 1% and 78% of the slowest PUTs. The last is about 60 PUTs, beside 6% of the slowest GETs.
The PUTs of a gateway share their appends, so that is probably one delay on one gateway. The trace was not examined. Background marking was 1.2% of the CPU in that run's profiles.

## The gateway's CPU beside release 0.4

CPU seconds in the profiles of nine nodes, over 12 s at 4,000 requests/s with `--mix 8:2:1`, one run each.

| | `8b3806e7` | `e6e81d23` |
|---|---|---|
| GetObject | 2.85 | 2.97 |
| ListObjectsV2 | 0.72 | 0.85 |
| PutObject | 1.28 | 2.11 |
| Of that, the read that confirms the bucket | 0 | 0.72 |
| Authentication | 0.96 | 0.77 |

The fixes added no function of note to a GET or a listing. The PUT's read is [needed beside a master key](../bugs/stopped-clock-writes-plaintext-under-default.md), which `tyto dev` always has.
