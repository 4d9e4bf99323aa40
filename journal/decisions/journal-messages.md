# The journal's messages on a network that queues

## Problem

On 120 machines at 120,000 requests a second, the nodes sent 117,000 envelopes a second for 10,800 PUTs. An envelope is a packet at both ends, and
packets set the latency there. About 90 of 400 shards were busy. The guess was that the heartbeats of the other 310 made half of the envelopes.

## What they were

`go test ./internal/journal -run CommitLatencyModel -v -commit-model-duration 20s` runs one shard in virtual time, one seed, with Poisson arrivals and syncs of 0.8 ms. Each link
draws a log-normal delay every 10 ms. The median round trip is about 0.4 ms on the *local* network, 3 on the *quiet* one, 6 on the *loaded* one, 14 on the *congested* one and 35 on the
*saturated* one. The model has no CPU cost, and **fewer packets do not shorten its delays.** So it shows the whole cost of a change in latency, and none of the gain.

At 120 commands a second on the loaded network, the shard made 107 entries, and sent each second:

| first message of the envelope | count |
|---|---|
| Append: five for each entry, and three in each tick or after a late commit (12 a second) | 631 |
| Its acknowledgment | 595 |
| Heartbeat | 53 |
| Its response | 81 |

Ninety such shards send 122,000, so **the busy shards can explain the whole figure, and the guess was not needed.** There are no separate commit notices. Both ends of a link send, so the
transport adds no keepalives. A later run with uneven shards had 45,600 envelopes for 2,700 entries on 65 shards. That is 17 for each, because a shard with under 40 entries a second deferred no append.

An entry costs ten envelopes whatever its size, and the delay of at most 5 ms batched almost nothing at this rate. `tyto_journal_sent_envelopes_total` now has these kinds as a label.

## Changes

Envelopes a second without pings, and the commit's p50 and p99 in ms. Each column includes those before it.

| network, commands/s | before | A: delay by queueing | B: heartbeats with entries | C: fastest followers |
|---|---|---|---|---|
| local, 120 | 1,402; 1.3, 5.3 | 1,402; 1.3, 5.3 | 1,266; 1.3, 5.3 | 1,266; 1.3, 5.2 |
| quiet, 120 | 1,324; 6.0, 12 | 1,313; 6.2, 12 | 1,151; 6.0, 12 | 1,156; 6.1, 13 |
| loaded, 120 | 1,360; 11, 22 | 1,076; 14, 27 | 911; 14, 27 | 922; 13, 26 |
| congested, 120 | 1,290; 26, 52 | 716; 34, 62 | 580; 31, 60 | 575; 32, 59 |
| loaded, 400 | 2,190; 12, 22 | 1,331; 14, 27 | 1,180; 14, 26 | 1,186; 14, 26 |
| congested, 400 | 1,994; 27, 50 | 748; 33, 60 | 624; 31, 56 | 566; 32, 60 |
| saturated, 400 | 1,638; 64, 111 | 666; 68, 117 | 518; 64, 109 | 520; 64, 107 |
| loaded, 20 | | | 495; 6.0, 15 | 363; 7.9, 22 |
| loaded with two followers five times as far, 120 | | | 819; 16, 34 | 902; 14, 29 |

**A. The time between entries may rise to 1.5 times the mean commit latency's excess over the least one, up to 25 ms.** A delay in proportion to the latency itself would be simpler. But two clients on
distant zones would then take 1.5 times as long, with no queue to relieve. A slow disk counts as queueing, and it also gains from fewer entries.

**B. A tick's heartbeats wait up to 25 ms for the next entry,** and the follower answers both after its sync. It answers at its next tick at the latest, so a stalled disk does not make it silent.
To Raft that is a delay of the network, so it needs no protocol version. Leases are not involved: the root shard and the modes with leases send every round at once.

**C. The deferred followers are those with the slowest acknowledgments.** They used to be those that a commit had last waited for, so a starved follower returned after a few late commits of others.
The shorter commits also shorten A's delay, which costs envelopes. While commits queue, one entry in a tick now suffices to defer appends.

## On 120 machines

One run each, with the main job's mix, before and after A to C and other changes of the same day. So the latencies cannot be attributed, but the counts can.

| requests/s, shards | entries/s | envelopes/s |
|---|---|---|
| 120,000 on 65 | 2,680 to 2,030 | 45,600 to 33,800 |
| 445,000 on about 125 | 12,250 to 3,200 | 137,700 to 52,600 |

Of those 33,800, appends and their acknowledgments were 23,100, heartbeats and their responses 7,600, and pings 3,000.

## What was not met, and not built

**Half of the envelopes go only at round trips of 14 ms or more, and a commit takes up to 6 ms longer at the median and 10 at p99.** Without a longer commit, B alone saves 10%. The rest is five appends and five acknowledgments for each entry.

| option | assessment |
|---|---|
| Four immediate followers | A fifth fewer, but every hiccup delays a commit: [p99 35 ms instead of 27](small-writes.md#messages-at-a-low-rate). |
| No heartbeat to a follower that has just had an append | The same count as B, but the append would need the heartbeat's fields: the round, the boot IDs, the latencies. |
| Sending the round with the last entry before the tick | The entries after it would reach three followers a tick later, which would then not count as caught up. |
| Shards that are only read stay quiescent | 160 envelopes a second for each such shard, beside about 2,600 messages of its read rounds. |
