# Running CI side by side

`.ci/run` ran its steps one after another, and took 45 minutes on 32 cores. The goal was 15 minutes with every test kept,
which is 28,800 core-seconds. All figures are from a virtual machine with 32 vCPUs that other work loaded too, so
CPU times vary by 10 to 20% between runs, and differences under 5% are not established.

## Design

`test/ci` compiles each test binary once, asks it for its tests, and runs jobs longest first by `.ci/times.tsv`.
The times never select tests. A race test is split into its recorded subtests, plus one job that skips exactly those, so a
new or renamed subtest still runs. An unrecorded job counts as two minutes: it is either short, and then its position
does not matter, or new and possibly long. A new long table test runs unsplit until the times are refreshed.

`go test ./...` itself is not one of the jobs. It runs `test/cluster` serially, for ten minutes, beside the virtual-time
packages at equal priority. The runner runs the same tests instead: a virtual-time package in one process, and each test of real servers in its own.

## Where the time goes

One whole run, on the first day of the runner. Other work held about ten cores, so it took 29 minutes.

| Part | Jobs | CPU seconds |
|---|---|---|
| Race detector: `node` | 196 | 9,009 |
| Race detector: other packages; real servers | 1,085; 8 | 5,350; 477 |
| Four promise rounds | 4 | 4,724 |
| 200 seeds | 200 | 4,028 |
| `test/cluster` with the upgrade, `test/repair`, `test/s3api` | 47 | 2,069 |
| Other plain tests | 39 | 1,886 |
| Builds, with warm caches of the dependencies | 8 | 954 |
| Clients; mutants; model, linters and console | | 812; 664; 241 |
| Total | 1,602 | 30,228 |

That is 15 min 45 s on 32 fully used cores, so **this run's work exceeds the goal**; expect about 17 minutes. It lacked the 4 to 9% of
the last runtime settings below. What is left to cut is coverage: for example, running only three of the fifteen cases
of `TestForcedRecoveriesEndWithOneHistory` under the race detector would save over 1,000 s.

The next whole run, in a fresh clone and with those settings, passed in 16 min 9 s and took 25,212 s of CPU time, while other work used up to four cores.
So the first run had overstated the work by a fifth, and the expectation of 17 minutes was wrong.

The estimate before the work was 22,000 s. It took one promise round for 820 s, but a round with 18 nodes takes 1,200 to 2,250 s,
up to half of it in the kernel. A seed takes 20 s on the saturated machine, not 13 s.

## Keeping real-time tests apart

| Attempt | Result |
|---|---|
| Six real-time jobs on any core, and all others under `SCHED_IDLE` | Failed. The kernel treats a core with such a task as idle, so the servers' threads spread over all cores and took 80% of them. Virtual-time jobs got 27% of a core each. With four promise rounds at once, 400 tasks waited for the disk, and a request that corrupts a disk timed out in the power-loss round. |
| Real-time jobs confined to half of the cores, admitted while their recorded CPU use fits; the power-loss round's images in `/dev/shm` | Kept. All four rounds passed, in 225 to 299 s instead of 318 to 382 s. |
| Builds under `SCHED_IDLE` too | The race build took 122 s instead of 70 s, because seeds had started. Builds now have normal priority. |

The power-loss round loses nothing by the move: the nodes sync to ext4 on a loop device, whose backing file was never subject to the power loss.
The confined jobs get at least eight cores, because the tests' request rate falls below that.

## Each change by itself

The race figures are CPU times of the same few tests of `journal` and `node`, with the variants run at the same time.

| Change | Gain | Kept |
|---|---|---|
| `t.Parallel()` in the serial tests and table parents of four packages | `repair` took 20 s instead of 152 s, `compaction` 26 s instead of 407 s, `journal` 180 s instead of 425 s; the loads differed | yes |
| `GOGC=400` under the race detector | 0 to 12%. One test then took 14 GiB, so `GOMEMLIMIT` is 2 GiB | yes |
| Uninstrumented curve, ML-KEM and AES arithmetic | 12% in one comparison and 15% in a noisier one | yes |
| All of `crypto/internal/fips140` uninstrumented | No more, and it would hide a shared `hash.Hash` | no |
| `tlsmlkem=0` | 2 to 10% in two tests, none in a third | yes |
| No stack shrinking and no memory profile | About 4% | yes |
| `madvdontneed=0` | About 5% | yes |
| Doubling the capacity of memory files | 8% in a test with large files, none in `node` | yes |
| No sleep of the race detector at exit | One second of a core in each of 1,200 jobs | yes |
| One `CGO_ENABLED` setting, and builds that wait for the first one | The server and the console's tests build in 7 s each instead of 115 s of CPU time | yes |
| The plain run omits the 11 seeds that are among the 200 | 250 s | yes |
| `GOGC=1000` | None over 400 | no |
| Huge pages for the shadow memory | User time fell by up to 15%, and system time rose by as much | no |
| Clearing the shadow memory with `memset` instead of `mmap` | 20% in one test with large files; 5% worse in `node` | no |

Uninstrumenting every dependency was not tried: it would hide races on a `raft.RawNode`, and drop the ordering that their atomics give.

The remaining profile is flat. Most of a `node` test is heartbeats through the real transport: 28% in reading connections, 12% in writing them,
5% in handshakes (20% in `journal`), and 7% in ticks. A larger cut needs a change of the tests' timing or of the product.
