// Package flow holds the rate limits, backoffs and latency estimators that pace a node's traffic.
package flow

// Notify leaves a token in signal, a channel of capacity 1, unless it has one. It does not block.
func Notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
