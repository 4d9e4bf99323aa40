//go:build !linux

package httpserver

import "golang.org/x/sys/unix"

// hangupEvent is the event of poll for a peer that has closed its sending side.
const hangupEvent = unix.POLLHUP
