# File descriptors

## Problem

The S3 port accepted 100,000 connections whatever the process's limit was, and the admin and RPC ports had no bound.
`TestIdleConnectionsCannotTakeTheDescriptorsOfStorage` runs nine processes under `ulimit -n 1024` and opens 1,500 idle
connections to one port of each. On `b35770d`, the next PUT of an established client gets 503, "Too few replicas are
reachable". Storage was not bounded by the limit either: Pebble alone cached up to 1,000 open tables, and every shard
could read the log at once.

## Options

| Option | Verdict |
|---|---|
| Raise the limit at start | The Go runtime already raises it to the hard limit |
| Retry storage operations after `EMFILE` | The clients keep the descriptors |
| Close new connections at a bound | Protects storage, but idle connections then exclude every new client for five minutes |
| A short timeout before the first request | A tuned constant; reconnecting defeats it |
| A share for each use, and eviction of the oldest unauthenticated connection | Chosen |

Eviction is synchronous in the accept loop, because `Close` returns only when the descriptor is free. The S3 server runs
small requests while it holds the descriptor, so a request whose connection was evicted must end before it waits for
admission or storage. `MarkAuthenticated` decides that race, and costs one atomic load after a connection's first request.

A fixed fraction for connections between nodes is wrong at either 9 or 1,000 nodes, so that share follows the cluster map.

## Result

Established and new clients complete a PUT and a GET on every node while the connections are held.

| Port with 1,500 idle connections | Mean open descriptors per node |
|---|---|
| S3 | 415 |
| Admin | 105 |
| RPC | 139 |

A host that opens a whole share of connections within one client's handshake still evicts that new client. Established
connections are not affected.
