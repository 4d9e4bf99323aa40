# Blocks from leaders

## Problem

On 120 machines, 55 to 60% of the GETs made a second call, `extent.Read`, in series after their lookup. On 36 nodes it is 0.37 to 0.45 calls per request, a quarter of all
socket writes between nodes. The misses are compulsory: each gateway must get each block once, and sees only its share of the reads. A fifth of the GETs read a version that is seconds old.

A leader sees the misses of all gateways. It returned a block only to its own zone, and fetched a missing one while the whole batch waited. Extending *that* to all
zones had [lowered the peak by a quarter](read-rounds.md#the-number-of-shards-and-the-batches), because every first read then passed through the busiest node.

## Design

A leader returns a block of up to 16 KiB to any zone if it has it in memory, and never waits for one. At a block's second recent miss, it fetches the block in the background, 16 at most at once.
Its cache also has the [bodies that it stores](forwarded-bodies.md). A block that *n* gateways read costs min(*n*, 2) calls, plus one fill if *n* > 1, in place of *n*. A scan costs no fill.
