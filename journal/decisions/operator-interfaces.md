# The admin API, the console and the config file

These were decided by reasoning and by trying them as a user; only the last section has measurements.

## How an operator's command authenticates

| Option | Verdict |
|---|---|
| The CLI speaks node RPC with the join token | Encrypted for free, but a browser and Prometheus cannot use it, and `heal` cannot reach an isolated node. It would need HTTP beside it. |
| HTTPS with the certificate derived from the token | Browsers reject that certificate. |
| HTTP on loopback, with a password derived from the token | Chosen. One mechanism, safe by default, and a captured password cannot join the cluster. Off loopback it needs a trusted network or a proxy. |

Access keys live in the cluster map, so they reach every node with the heartbeat, and checking one takes no
lock and no message. `key create` waits until the nodes that are up report that map version. Without the wait,
the first request after it could be refused for up to one heartbeat.

## Console traffic is collected on demand

Counters in every heartbeat would cost each node a metrics scrape 2.5 times a second, forever. Instead the node
that serves the console asks all nodes for cumulative counters, and the page computes the rates per node, so a
restart drops one node from one interval and produces no negative rate.

The first screenshot, with one node down, showed six lines of "shard N has 8 of 9 live voters" and never the
node's name. At 2,000 shards that is unreadable. Problems now name the nodes that are down, then count shards.

## One set of settings

Environment variables and the config file set the same flags, so help, defaults and validation exist once. The
file's values stay text: decoding YAML into Go values would turn `zone: 01` into 1. Of 27 respellings of a sample
file, those that kept its meaning gave the same result, except two that were refused with a message (a Markdown
fence and a no-break space). None was misread.

## Wrong guess: a replaced disk is one with the same path

Status hid any disk whose path another disk of the node also had, to drop the entry of a replaced disk. In-memory
disks all have one path, so a test of adding a disk saw none. Only failed disks are hidden now.

## Map deltas

A map of 1,000 nodes sent whole to 1,000 nodes costs the square of the cluster's size for every change. The
controller keeps the last 16 maps and sends the entries that differ: under 50 bytes for one restarted node of
1,000, in a test whose nodes have no disks. A log of changes was rejected, because each kind of change would
need its own replay code, while a difference of two maps needs none.
