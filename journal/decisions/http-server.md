# The HTTP server

## Problem

Nine of ten requests of the main job are small GETs, and for a cache hit HTTP is nearly the whole cost. A
hot manifest brings 50,000 mostly idle connections. The starting design chose fasthttp, and the first
version (`52cceb2`) used it. Reading its serving loop (v1.80) showed three mismatches:

- A connection keeps its read and write buffers while idle, and they must be large enough for signed
  headers and a one-write response: 36 KiB. `ReduceMemoryUsage` frees them, but adds a one-byte read.
- It sends `100 Continue`, and reads up to 8 KiB of the body, before the handler runs.
- A streamed response is written after the handler has returned, out of reach of its metrics and logs.

## Options

Nine nodes on 24 cores of an otherwise idle 32-core machine, the generator on the other 8; GETs of 500
cached objects of 4 to 16 KiB (`tyto bench --mix 1:0:0 --objects 500 --probes 0 --rate max,150000`), three
alternating runs of 3 s, on `da054b6`. The figures are server CPU per request in µs, median [range]. The
generator limits the closed loop, so its rate says little.

| | at 150,000/s | closed loop |
|---|---|---|
| fasthttp | 86.9 [85.6-87.1] | 62.2 [60.2-65.1] |
| **Own loop, a goroutine per connection** (chosen) | 77.2 [76.0-78.3] | 55.8 [53.6-57.0] |
| with `RawSyscall` for reads and writes (`1b38e57`) | 75.9 [75.4-77.8] | 54.5 [53.8-57.9] |
| that, plus one failing read per request | 77.7 [76.5-78.3] | 55.8 [51.6-56.3] |
| Prototype event loop | **50.3** [50.2-51.5] | **48.7** [48.5-50.9] |

One server with a stub store and 15,000 connections at 30,000 GETs a second had 680 to 701 MB resident on
fasthttp, and 254 to 298 MB on the own loop. That is still about 17 KB per connection, presumably its stack.

So the own loop saves 11% of the CPU and 60% of the memory, and costs an HTTP parser to maintain. The
parser accepts only CRLF and one unambiguous length, and is fuzzed against `net/http`.

## Wrong guesses

- **System calls are not where the rest is.** Waiting without a first failing read, and hiding calls from
  the scheduler, each gain about 1 µs, which is inside the range. `RawSyscall` needed `unsafe` and was
  removed again. The wait stays, since it shares its code with releasing an idle connection's buffer.
- **"An event loop can gain 6% at most."** That came from the profile of one saturated server: 64% in
  `read` and `writev`, 4% in the scheduler. On a cluster below saturation the prototype saves 35%, and halves
  the p99 (1.4 to 2.1 ms against 2.6 to 3.9). The likely cause is that Go wakes other threads for the
  goroutines of each poll, and they spin and sleep again; the prototype wakes none.

## The event loop on the main job

The first prototype is three goroutines per node that block in `epoll_wait` and run the handler inline. It works
only while nearly every request is a lease hit: a validation, a miss or a PUT stalls all connections of its
loop. It promised about 26 µs per hit at half load and 7 µs near saturation.

The second (`X_LOOP` in `79e80a0`) serves the whole of `mixed`, without TLS or idle timeouts. A loop has its own epoll set,
which Go's poller watches, and runs each request inline. A request that has to wait keeps its goroutine and passes the loop
to another one, so no request starts twice, and an idle connection has no goroutine.

| three runs each, six for the first row | `max`, thousands/s | CPU there, µs | CPU at 150,000/s, µs | GET p99 there, ms |
|---|---|---|---|---|
| A goroutine per connection | 178 [158-182] | 116 [112-123] | 128 [125-133] | 18 [12-26] |
| One loop per node | 149 [148-179] | 121 [113-129] | 124 [120-126] | 22 [20-36] |
| Three loops per node | 170 [165-189] | 117 [111-121] | 126 [125-128] | 15 [7.2-17] |

At 60,000 requests/s on 16 busy cores, one loop cost 232 and 245 µs against 229 and 240, and pausing it for 200 µs after each
batch 231. **The 35% of the pure hit load became 2%, inside the noise.** Two requests in five still wait for another node, and I
presume that they wake the threads that the loop was meant to leave asleep. The tail with three loops may be shorter; three runs
cannot tell. That does not pay for a second socket layer with its own deadlines and shutdown, so it is not adopted.
