# Waiting for the fifth copy

## Problem

A PUT was acknowledged with four copies in two zones, and the fifth followed within 200 ms. [A crash of the gateway, a zone and two disks](../bugs/zone-and-two-disks-lose-recent-put.md) in that time lost it.
[An earlier review](redundancy-limits.md) rejected a fix without building one: every write would wait for a fifth disk, and a timeout would leave the window open anyway.
Both are true. But the window then needs one more fault, a slow or failed disk in the third zone, and can be counted.

## Options

| | Design | Outcome |
|---|---|---|
| A | Send the batch to all five disks at once | Built, in the commit "writer: send the fifth copy together with the other four". Dropped |
| B | Send it to the fifth disk when four have synced. The write waits for that, and the append stream goes on to its next batch | **Chosen** |
| C | As B, but wait after the journal's commit, which hides the latency | Not built. A retry on another node could get the stored success of a write whose gateway has died with its fifth copy, and five commit paths would need the wait |

A has the lower latency, and was the obvious design. But the seal of a crashed writer's extent relies on an invariant that no test named: **the fifth copy has only batches that four disks have synced.**
So a damaged byte there is damage, and not a torn write. With A the seal loses that evidence for the last 4 MiB, and must ask the records. A node of 0.4 that seals such an extent would report a torn write as lost data,
so A also needs a protocol gate, and protects nothing during an upgrade. B changes no protocol and no seal, and costs one append to a disk that is usually the gateway's own.

## When four copies suffice

The wait ends after 150 ms (400 ms for large bodies), or four times the latency of the other copies. The disk is then avoided like a late write replica, and the stream takes an extent with another fifth disk.
A disk that is merely slower than the others is avoided by the same rules as those, so one slow disk delays a few writes and not all.

The first version waited the whole time also for a disk that was known to be slow. With a paused zone, a large write then took 800 ms: 400 for the silent write replicas, and 400 for a fifth copy in the same zone.
Not waiting at all for such a disk would give up the fifth copy whenever noise has marked a whole zone as slow. So it gets 20 ms.

After one timeout, no write waited for that disk until the extent closed. That was meant to be brief, since the stream takes another extent. But when a whole zone is marked as slow, no other extent is better:
a tester (a model) saw 56 of 56 writes with four copies, 4 to 12 s after the zone had recovered. Now each successful append makes writes wait again, which costs at most one timeout for each append to a slow disk.
`TestWritesWaitForTheFifthCopyAgainOnceASlowZoneHasRecovered` shows it.

## Cost

Nine nodes on one disk, the commit before the change and the change alternately. The host took CPUs away in three of the six runs (marked), so only the other three say much. Design A was not timed.

| | Before | After |
|---|---|---|
| Peak of the mixed load, requests/s | 53,646\*, 93,465\*, 133,882 | 88,801\*, 144,096, 107,648 |
| PUT p99 at 30,000 requests/s, ms | 158\*, 88.6\*, 24.8 | 61.7\*, 21.6, 26.1 |
| One client, PUTs/s | 202\*, 159\*, 205 | 70\*, 197, 155 |
| Large objects, requests/s | 12.5\*, 51\*, 10.7 | 32.7\*, 40.7, 15.5 |

A lone client loses between 4% and 24%: one more append in series. The other differences are within the noise.

## Tests that had to change

About 20 tests of the seal wrote two batches and killed the gateway at once, and relied on the fifth copy not existing yet. Their helper now empties it, which gives the same files.
The tests that waited for the fifth copy use a second helper. `TestTimeUntilTheFifthCopyIsBounded` injects its faults between the fourth and the fifth copy, with the same limits.
