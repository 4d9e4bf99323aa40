# The status reported a leader's move as an outage, and partial sums as totals

**Found by** a tester (a model). On 120 machines without a fault, 6 of 91 samples were healthy, and 44 advised `tyto recover`.

**Symptom.** While leaders moved on 15 nodes, up to 15 of 154 samples had the critical finding "Some keys are unavailable", and `logical_bytes` fell as low as 0. No request failed.
In a replay of the run on 120 machines, the expression of `TytoShardWithoutLeader` was true in 44% of its evaluations.

**Cause.** All of these compared observations of different moments.

| observation | false result |
|---|---|
| The old leader's heartbeat comes before the new one's | A shard without a leader |
| The halves of a split are reported apart | A gap in the directory |
| The map, a leader's voters and its followers' progress change apart | 8 of 9 live voters |
| The summary of an extent shard is asked of its former leader | Too few bytes |
| A move or a split changes the map after the last scan | "The extents have not been compared with the latest map" |
| The nodes are scraped at different times | Fewer led shards than known ones |

**Fix.** A status that finds such a range fetches the reports again, for up to 3 s, until *that range* is whole. It ignores the transitions that begin meanwhile, because a large cluster may always have one.
It does not wait where nodes that are down, silent or just started explain the problem. It repeats an incomplete summary likewise, and otherwise sets `is_partial`.
A scan stays current through maps that only move voters or resize object shards. The alert uses the controller's count of the ranges that have had no leader for 5 s, which every node exports.
`TytoUnderReplicated` had the opposite fault: a move could restart its hour.

**Rejected.** The controller could excuse every problem under 3 s old, without a wait. But a rolling restart would then see `healthy` while a voter is still behind, and a new controller knows no ages.
With the wait, `healthy` still means that each shard had nine live voters at some moment of the call.

**Cost.** A status takes up to 3 s longer during a real problem of that kind, and 3 s more without a scan. The new alert rule is silent about other shards than the root while the controller runs release 0.4.

**Tests.** `TestHandoversAndSplitsAreNoOutageInTheStatusOrTheMetrics`, `TestStatusReportsOnlyTransitionsThatLast`, `TestScanStaysCurrentOnlyThroughPlannedChangesOfShards`, `TestRangeCountsAsLeaderlessOnlyAfterTheThreshold`, and `make test-alerts`.
