package rpc

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// dataBlob is a blob whose bytes from the eighth on are its large field.
type dataBlob struct{ blob }

func (b *dataBlob) SplitData() (head, data []byte, err error) { return b.data[:7], b.data[7:], nil }

func newDataBlob(size int) *dataBlob {
	message := &dataBlob{blob{make([]byte, size)}}
	_, _ = rand.Read(message.data)
	return message
}

var dataEchoMethod = NewMethod[dataBlob, dataBlob](4, ClassBulk)

// tappedNetwork passes each write of the connections that it dials to onWrite, which may modify it.
type tappedNetwork struct {
	Network
	onWrite func([]byte)
}

type tappedStream struct {
	net.Conn
	onWrite func([]byte)
}

func (n tappedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	stream, err := n.Network.Dial(ctx, address)
	return tappedStream{stream, n.onWrite}, err
}

func (s tappedStream) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	s.onWrite(data)
	return s.Conn.Write(data)
}

// startDataEcho returns a transport that serves dataEchoMethod.
func startDataEcho(t *testing.T, network Network, version uint32) *Transport {
	transport, err := NewTransport(Config{Network: network, ListenAddress: "127.0.0.1:0", Token: testToken})
	require.NoError(t, err)
	t.Cleanup(transport.Close)
	transport.helloVersion = version
	dataEchoMethod.Handle(transport, func(_ context.Context, _ Peer, request *dataBlob) (*dataBlob, error) { return request, nil })
	transport.Start()
	return transport
}

func requireDataEcho(t *testing.T, from, to *Transport, request *dataBlob) {
	response, err := dataEchoMethod.Call(t.Context(), from, to.Address(), request)
	require.NoError(t, err)
	require.True(t, bytes.Equal(request.data, response.data), "the echo of %d bytes differs", len(request.data))
}

func TestSealedAndPlainFramesShareAConnection(t *testing.T) {
	caller := startDataEcho(t, TCPNetwork, ProtocolVersion)
	for name, callee := range map[string]*Transport{
		"current": startDataEcho(t, TCPNetwork, ProtocolVersion), "older": startDataEcho(t, TCPNetwork, MinProtocolVersion), "loopback": caller,
	} {
		requireDataEcho(t, caller, callee, newDataBlob(minSealedBytes*2))
		require.Equal(t, name != "loopback", caller.getPeer(callee.Address()).clients[ClassBulk].Load().connection.Load().sendsSealedData)
		var calls sync.WaitGroup
		for _, size := range []int{8, 40_000, minSealedBytes + 6, minSealedBytes + 7, sealedPieceBytes + 7, sealedPieceBytes + 8, 9, 1<<20 + 7, 100} {
			calls.Go(func() { requireDataEcho(t, caller, callee, newDataBlob(size)) })
		}
		calls.Wait()
	}
}

func TestSealedDataIsEncryptedOnceAlongARelay(t *testing.T) {
	var mutex sync.Mutex
	var streams [2][]byte
	startTapped := func(index int) *Transport {
		return startDataEcho(t, tappedNetwork{TCPNetwork, func(data []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			streams[index] = append(streams[index], data...)
		}}, ProtocolVersion)
	}
	source, relay, target := startTapped(0), startTapped(1), startDataEcho(t, TCPNetwork, ProtocolVersion)
	requireDataEcho(t, source, relay, newDataBlob(8))
	requireDataEcho(t, relay, target, newDataBlob(8))
	dataEchoMethod.HandleSealed(relay, func(_ context.Context, _ Peer, request *dataBlob, sealed *SealedData) (response *dataBlob, err error) {
		done := make(chan struct{})
		dataEchoMethod.GoSealed(relay, target.Address(), request, sealed, 0, func(echo *dataBlob, callError error) {
			response, err = echo, callError
			close(done)
		})
		<-done
		return response, err
	})
	request := newDataBlob(sealedPieceBytes + 5000)
	requireDataEcho(t, source, relay, request)
	mutex.Lock()
	defer mutex.Unlock()
	require.False(t, bytes.Contains(streams[0], request.data[1000:1016]), "the data was sent in the clear")
	require.True(t, bytes.Contains(streams[1], streams[0][len(streams[0])-sealedPieceBytes:][:1000]), "the relay sent another ciphertext")
}

func TestChangedSealedDataClosesTheConnection(t *testing.T) {
	var isDamaging atomic.Bool
	caller := startDataEcho(t, tappedNetwork{TCPNetwork, func(data []byte) {
		if len(data) > minSealedBytes && isDamaging.Load() {
			data[len(data)/2] ^= 1
		}
	}}, ProtocolVersion)
	callee := startDataEcho(t, TCPNetwork, ProtocolVersion)
	requireDataEcho(t, caller, callee, newDataBlob(8))
	isDamaging.Store(true)
	_, err := dataEchoMethod.Call(t.Context(), caller, callee.Address(), newDataBlob(2*minSealedBytes))
	require.ErrorIs(t, err, ErrConnectionLost)
}

func TestSealedDataOutlivesItsPlaintext(t *testing.T) {
	data := newDataBlob(sealedPieceBytes + 1).data
	expected := bytes.Clone(data)
	var sealed SealedData
	defer sealed.Release()
	sealed.Seal(data)
	clear(data)
	require.True(t, bytes.Equal(expected, sealed.Decrypt()))
}
