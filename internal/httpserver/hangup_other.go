//go:build !linux

package httpserver

import "golang.org/x/sys/unix"

// hangupEvent is the event of poll for a peer that has closed its sending side.
const hangupEvent = unix.POLLHUP

// isOutputAcknowledged is never reached, because hangupEvent is among failureEvents: a half-close counts as a close.
func isOutputAcknowledged(uintptr) bool { return false }

// isWindowClosed cannot tell a slow reader from a lost one.
func isWindowClosed(uintptr) bool { return false }
