# Measuring builds against each other

[docs/bench.md](../../docs/bench.md) describes the tools.

## The problem

The figures of [scale-out.md](scale-out.md) came from single runs of 10 s, started by hand, and the versions were not alternated.
The default data set had 50,000 objects at any cluster size, so it fitted in every gateway's cache. The machines differ in speed by
a factor of 2, so a rate alone says little about a design.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where to count calls | At the receiver, whose handler lookup already yields the counter: one atomic addition | At the sender, which needs a lookup by method for each call |
| Which calls belong to a GET | All but a fixed list of method IDs, so a new method can only raise the figure | A list of read methods, which would flatter a design whose new method is missing from it |
| Calls of a node to itself | Included in `calls_per_get`, because the counters of `b35770d` cannot exclude them; also reported apart | Excluding them only in the new build |
| Cross-zone bytes | The dialing end counts both directions for each peer, once per system call. Zones are looked up at each scrape | A zone in the handshake; one series for each peer |
| Packets and device bytes | The kernel's counters for one interface and one device, which mean the same for every build | The sum of all interfaces: on the test machines, three of them carry each packet |
| Divisors | The servers' request counters from the same scrape | The generator's counts, which omit the probes and cover a slightly different interval |
| Synchronizing hosts | Barriers over one connection for each host, whose end also signals a failure | A schedule by the clock, in which every phase takes its worst time |

The cost of the new counters was not timed.

The search bisects with trials of 5 s, and runs only its result for the full duration. In a model with a sharp limit between 0.3 and
3.5 times the first rate, it takes at most seven trials and one full step: 104 s, against 434 s if every trial lasted 60 s.

## The first run on separate machines

Twelve servers and three clients of 2 cores ran `mixed` small with 300,000 objects and limits of 43, 94 and 72 ms, once for each build,
with a final step of 20 s. Both builds have the same design of the read path.

| | `b35770d` | `7fb57f4` |
|---|---|---|
| Trials | 6 | 5 |
| Rate within the limits | 3,644/s | 6,567/s |
| Calls per GET | 0.99 | 0.92 |
| Packets per request | 12.6 | 10.4 |
| Busiest node over the mean, by packets | 2.67 | 2.68 |
| The same by CPU | 1.78 | 1.20 |

**The factor of 1.8 is no gain.** The busiest node had the same share of the packets in both runs. In the first, that role moved to another
machine after two trials, and its share of the CPU time rose from 1.2 to 1.8, so that machine was probably slower. From then on, 5,102
requests/s had a higher p99 than 10,000 had had before. I first suspected that single stalls had failed the short trials, but every failed
trial had at least three seconds above the GET limit. So one run does not rank two builds: compare several, and the counts at one fixed rate.

Writing the data set took 20 to 25 s and reading it back 15 to 19 s, of about 110 s for each build.
