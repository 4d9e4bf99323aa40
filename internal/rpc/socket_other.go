//go:build !linux

package rpc

func (s *socket) readNetwork(destination []byte) (int, error) { return s.Conn.Read(destination) }
