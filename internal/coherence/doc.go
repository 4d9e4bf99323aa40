// Package coherence decides when a gateway may serve a cached object record.
// It holds both sides of the protocol as state machines without I/O; package
// metadata connects them to the network and to the journal.
package coherence
