//go:build !linux

package flow

func (systemSocket) readPathState() pathState { return pathState{} }

func (systemSocket) setSendWindow(int) (isSupported bool) { return false }

func (systemSocket) setReceiveWindow(int) {}
