//go:build !race

package socketio

func noteSending()  {}
func noteReceived() {}
