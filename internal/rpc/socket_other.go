//go:build !linux

package rpc

// delayAcknowledgments has no effect, because only Linux has TCP_QUICKACK.
func (*socket) delayAcknowledgments() {}
