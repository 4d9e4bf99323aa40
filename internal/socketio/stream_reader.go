package socketio

// StreamReader reads a TCP socket that carries small messages in both directions, so that their acknowledgments
// travel with data. Its zero value is ready, and it must be the socket's only reader.
//
// Linux sends a pure ACK when a read empties the receive queue after two short segments, even if a reply follows at once.
// So the reader only peeks at the last byte, and removes that with the next input (journal/decisions/pure-acknowledgments.md).
type StreamReader struct {
	// hasRetainedByte is set if the queue starts with a byte that Read has already returned.
	hasRetainedByte bool
}
