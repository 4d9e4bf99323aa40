//go:build !linux

package socketio

func setQueuePriority(uintptr, int) {}
