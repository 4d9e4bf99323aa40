# The console and the alerts understated faults

**Found by** an earlier review of the operator's tools (a model), and confirmed in the code.

| Symptom | Fix |
|---|---|
| Lost data had the same amber "Degraded" as one dead node, and no critical alert | The badge says "Data lost" or "Partly unavailable" in red. `TytoDataLost` is critical |
| With two zones dead, the console kept nine nodes "up" and "0 B of 0 B" | Without a status it shows no nodes, shards or copies, and without a leader no copy counts |
| When its own node died, the charts plotted 0 | An interval in which no node answered has no value |
| A failed disk's path was only in a hover text, and a node without a journal store was plain "up" | The console and `tyto status` print both |
| `tyto console --dir` printed no address without a majority | It takes any running node |
| A partitioned node fired no alert | `TytoNodePartitioned` fires when its heartbeats stop |
| 501 counted towards the critical 5xx alert | It is excluded there and in the console |
| The rules promised a procedure for each alert, and there was one | `docs/alerts.md` |

`healthy` still means nine voters and five copies, so it is true with a failed disk that has been repaired around. A rolling restart waits for it, and must not
wait for a technician. Nothing lists the objects of a lost block; that needs a new command and a scan of all records.

**Cost.** None.

**Tests.** `TestConsoleFollowsTheCluster` in Chromium, and `make test-alerts`, which evaluates the rules on written series.
