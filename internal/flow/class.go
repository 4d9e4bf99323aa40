package flow

// Class is the priority of an operation on a disk. Consensus has no class: the journal's I/O never waits in a scheduler.
type Class uint8

const (
	// ClassSmallRead and ClassSmallWrite never wait for a window. They are separate so that fsyncs do not delay reads.
	ClassSmallRead Class = iota
	ClassSmallWrite
	// ClassLarge is for the large payloads of clients.
	ClassLarge
	// ClassBackground is for repair, scrub, encoding and compaction.
	ClassBackground

	classCount = iota
)

// largeWeight is the bytes of ClassLarge for each byte of ClassBackground while both wait for one resource.
const largeWeight = 3

func (c Class) isSmall() bool { return c < ClassLarge }
