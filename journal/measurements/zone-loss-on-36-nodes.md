# The main job through a zone's loss, before and after protocol version 4

Version 4 adds work to every request: a revocation floor in each reply, a history hash in each commit, and a check for a closed connection before each write.
The question was whether the main job stays correct through a zone's loss, and what those checks cost.

## Method

36 nodes of `tyto dev` with default settings, `--cache-size 256MiB` and **disks in memory**, on cores 0-23 of an otherwise idle 32-vCPU AMD EPYC machine. The generator had cores 24-31.
A closed loop of 12 s is followed by 12 s at 20,000 requests/s, during which the 12 nodes of one zone are killed. Every key is then read back without them.

```sh
ZONE_FAULT=kill FAULT_STEP=2 FAULT_SECONDS=6 scripts/bench-scenario.sh bench --cluster DIRECTORY/cluster.json --json \
  --objects 200000 --connections 2304 --rate max,20000 --duration 12s
```

## Runs

In the order in which they ran. No run had a wrong answer, or an error at a node that stayed up.

| Build | Peak, requests/s | CPU per request, µs | Longest gap after the kill, ms | GET p99 of that step, ms | Keys read back | CPU withheld by the host, s |
|---|---|---|---|---|---|---|
| 0.3 | 54,631 | 405 | 917 | 469 | 283,647 | 9 |
| `7b662b5` | 64,863 | 332 | 942 | 614 | 294,346 | 18 |
| 0.3 | 70,661 | 309 | 878 | 618 | 300,410 | 4 |
| `7b662b5` | 72,383 | 301 | 897 | 467 | 301,529 | 2 |
| 0.3 | 72,715 | 302 | 919 | 565 | 302,712 | 1 |
| `7b662b5` | 68,073 | 322 | 394 | 338 | 297,621 | 7 |

The median peak is 0.96 times that of 0.3, inside its range. Three runs cannot show a cost below about a tenth.
The first run on a new machine was the slowest here and in an earlier series, probably because its memory is backed on first use.
That series, of `cdfec44`, gave 60,064 to 64,596 against 45,278 to 66,355, also without a wrong answer.
