# The identity of a peer

## Problem

The transport accepted every peer that held the join token. Two clusters may share a token, and both number
their nodes, disks and shards from 1. In `TestNodeOfAnotherClusterAnswersNoRequest`, a node of a second cluster
takes the address of a shard's leader while a gateway is paused, and then answers that gateway's GET from the
wrong cluster's rows.

## Options

| Option | Verdict |
|---|---|
| A cluster ID in each request | Every present and future handler must check it, and every message pays for it |
| Derive the TLS key from the token and the cluster ID | A joining node has no ID, and protocol version 1 cannot connect |
| The dialer names its cluster in its hello | A version 1 listener checks nothing, and requests that follow the hello have an unknown outcome |
| Both ends send a hello before the first request | Chosen. One more round trip per connection, nothing per message |

## Details

- **Joining.** A first idea was to restrict a connection until its node has joined, and then lift the restriction.
  That needs a second exchange on a live connection. Instead, joins have their own class, and a node closes all
  connections when it joins, so the identities of a connection never change.
- **Seeds.** A node without disks has no cluster ID at each start, and took the map of the first seed that answered.
  It now asks every seed for its cluster first. If only a foreign seed is reachable, the node still joins that
  cluster: its configuration then describes nothing else.
- **Version 1 peers.** Trusting them during an upgrade would leave the fault open for as long as the map lists
  one. They refuse an empty discovery request with a text that names their cluster, so the dialer sends one before
  its first call. A listener dials the advertised address for the same purpose. Two version 1 nodes do not check
  each other.
- **Another member at a stale address.** Raft, snapshot, rebuild, extent, lookup and invalidation messages name a
  store, disk, shard or session. Four calls named nothing and attributed the answer to the node that they meant:
  the incarnation query (a live writer could be taken for dead), the survey before a rebuild, scrub and traffic. They
  use `CallNode`. Comparing the hello with the map would not do: the map lists both nodes at that address.
