//go:build race

package socketio

import "sync/atomic"

// transferCount shows the race detector that a write happens before the read that receives it, as package syscall does.
var transferCount atomic.Uint64

func noteSending()  { transferCount.Add(1) }
func noteReceived() { transferCount.Load() }
