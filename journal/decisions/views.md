# Leases that end by a change of view

**Problem.** Since `quorum` became the default, the gateways' caches save no message: every read calls a leader, which runs a round with its followers.
Leases avoid both, but they end by time, and [two stopped clocks](../bugs/two-stopped-clocks-stale-read.md) give a stale read.

`--coherence views` ends leases by messages. `internal/views/doc.go` has the rules.
