package rpc

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fragmentingConn pauses after each byte of a write once isEnabled is set, so that the reader drains its socket.
type fragmentingConn struct {
	net.Conn
	isEnabled bool
}

func (c *fragmentingConn) Write(data []byte) (int, error) {
	if !c.isEnabled {
		return c.Conn.Write(data)
	}
	for index := range data {
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
		time.Sleep(50 * time.Microsecond)
	}
	return len(data), nil
}

// dialShared opens a shared connection to transport over TCP, and exchanges the hellos.
func dialShared(t *testing.T, transport *Transport) (*tls.Conn, *fragmentingConn) {
	raw, err := net.Dial("tcp", transport.Address())
	require.NoError(t, err)
	t.Cleanup(func() { _ = raw.Close() })
	conn := &fragmentingConn{Conn: raw}
	stream := tls.Client(conn, transport.tlsConfig)
	_, err = stream.Write(encodeFrames(t, frameHeader{kind: kindHello, callID: ProtocolVersion << 32, method: helloShared}))
	require.NoError(t, err)
	_, _, err = (&frameReader{source: stream}).readFrame()
	require.NoError(t, err)
	return stream, conn
}

func encodeOneWayPiece(t *testing.T) []byte {
	return appendPiece(nil, getChannelIndex(ClassData, true), 0, encodeFrames(t, frameHeader{kind: kindOneWay, method: customMethod.id}))
}

func TestReaderContinuesAfterAWaitAtAnyByte(t *testing.T) {
	transport, received := startTCPTransport(t), make(chan string, 2)
	customMethod.HandleInline(transport, func(_ Peer, request *blob, _ func(*blob, error)) { received <- string(request.data) })
	stream, conn := dialShared(t, transport)
	conn.isEnabled = true
	// Records of three bytes divide the piece header, the frame header and the payload.
	for pieces := append(encodeOneWayPiece(t), encodeOneWayPiece(t)...); len(pieces) > 0; pieces = pieces[3:] {
		_, err := stream.Write(pieces[:3])
		require.NoError(t, err)
	}
	require.Equal(t, []string{"payload", "payload"}, []string{<-received, <-received})
}

func TestReaderNoticesAFINThatArrivesWithData(t *testing.T) {
	transport, started, resumed := startTCPTransport(t), make(chan struct{}, 2), make(chan struct{})
	customMethod.HandleInline(transport, func(Peer, *blob, func(*blob, error)) {
		started <- struct{}{}
		<-resumed
	})
	stream, conn := dialShared(t, transport)
	_, err := stream.Write(encodeOneWayPiece(t))
	require.NoError(t, err)
	<-started
	_, err = stream.Write(encodeOneWayPiece(t))
	require.NoError(t, err)
	require.NoError(t, conn.Conn.(*net.TCPConn).CloseWrite())
	close(resumed)

	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err)
	require.Len(t, started, 1)
}

func TestCloseEndsAReaderWithContinuousInput(t *testing.T) {
	transport, received := startTCPTransport(t), make(chan struct{}, 1)
	customMethod.HandleInline(transport, func(Peer, *blob, func(*blob, error)) {
		select {
		case received <- struct{}{}:
		default:
			time.Sleep(time.Microsecond) // The sender stays ahead.
		}
	})
	stream, _ := dialShared(t, transport)
	piece, stopped := encodeOneWayPiece(t), make(chan struct{})
	go func() {
		defer close(stopped)
		for err := error(nil); err == nil; {
			_, err = stream.Write(piece)
		}
	}()
	<-received
	transport.Close()
	_ = stream.NetConn().Close()
	<-stopped
}
