// Package state is the deterministic state machine of a metadata shard. It applies commands and answers
// queries on the rows that the journal passes to it, and uses neither the network nor a clock.
package state
