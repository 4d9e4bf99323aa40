// Package flow divides a node's disks, link and memory among its kinds of work. It also holds the backoffs and latency estimators.
package flow

// Notify leaves a token in signal, a channel of capacity 1, unless it has one. It does not block.
func Notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
