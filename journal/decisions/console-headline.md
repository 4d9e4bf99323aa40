# A console that says what is wrong

## Problem

A model drove the console of `5292a6e` in Chromium through faults on nine nodes.

| fault | the console showed |
|---|---|
| Two zones killed or paused | "Healthy" for 6 s, or "3 of 3 nodes up" for 12 s, and then a raw RPC error that said both to run `tyto recover` and not to |
| Two failed disks, after repair | A green "Healthy" |
| Full disks; a zone and a node down | The same amber as for one node |
| Its own node paused | "Healthy" and frozen rates for 10 s |
| 100 MiB uploaded at 5 MiB/s | 0 B/s for 20 s, then 97 MiB/s, and a PUT p99 of 32.6 s |

The common cause was one source of truth, the controller's reports, and one bit, `healthy`.

## Options

These were weighed by argument, not measured.

| option | verdict |
|---|---|
| Make failed disks and wrong clocks unhealthy | Rolling restarts and scripts wait for `healthy`, and would stop until a disk is replaced. |
| Classify the problems' texts in JavaScript | The CLI would lack it, and a new problem would have no severity. |
| **Every problem and warning names a cause, which has a severity and an action** | `healthy` and `problems` keep their meaning. The compiler refuses a problem without a cause. |
| Shorten the controller's timeout of 6 s | A failover would then look like an outage, and the answer would still not say what the node reaches. |
| **Derive reachability from the traffic poll** | It already asks every node directly. Its timeout rose from 0.5 to 1.5 s, since a miss is now shown. |
| A `size` label on the latency histogram | It breaks the readers that match the labels exactly. |
| **A second histogram for bodies over 1 MiB** | A small request pays one comparison. |
| Render again only when a section's text changes | Free space changes in every poll, and with it the selection went. |
| **Update the DOM in place, with keys** | The first version still lost the selection when a finding moved from the headline to the list, because it gained a heading without a key. |

## Result

The time from the fault to the right headline, in Chromium, on nine idle nodes that shared four cores. Each fault ran three times.

| fault | seconds |
|---|---|
| Two zones killed | 0.8, 1.0, 0.9 |
| Two zones paused | 2.5, 2.5, 2.5 |
| The console's own node paused | 4.4, 4.0, 3.9 |

`tyto status` has no traffic poll. In the second after two zones were killed, it first advised to wait, and said that requests were served. Its own survey of the voters now makes that critical.

## Seen in the screenshots

- In a table, names such as `storage-a21` were squeezed to four characters a line beside the other columns. Nodes are now wrapping rows.
- A cluster of `tyto dev` has 18 disks on one file system, so a plain sum is 18 times too large. Disks of equal size on the same devices count once. Two equal partitions of one device are undercounted, and the status warns of those anyway.
- Rates were divided by the browser's time between two requests, so a request that had waited for a paused node gave a spike of 2,209 requests/s under a load of 600. The node now dates its report.
- The age of the last response cannot tell that a node is silent, because a hidden tab's timers run once a minute. The duration of the pending request is used.
