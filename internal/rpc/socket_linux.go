package rpc

import "golang.org/x/sys/unix"

// delayAcknowledgments lets the next data segment carry the ACK. Linux leaves that mode whenever its
// delayed-ACK timer expires, and then sends a pure ACK even just before a response.
func (s *socket) delayAcknowledgments() { s.setTCPOption(unix.TCP_QUICKACK, 0) }
