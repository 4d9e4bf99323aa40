package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testToken = "token of the test cluster"

// blob is a message whose encoding is its data.
type blob struct{ data []byte }

func newBlob(data string) *blob { return &blob{[]byte(data)} }

func (b *blob) SizeVT() int { return len(b.data) }

func (b *blob) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, b.data), nil }

func (b *blob) UnmarshalVTUnsafe(buffer []byte) error {
	b.data = buffer
	return nil
}

var (
	echoMethod       = NewMethod[blob, blob](1, ClassData)
	inlineEchoMethod = NewMethod[blob, blob](2, ClassData)
	customMethod     = NewMethod[blob, blob](3, ClassData)
)

// startTransport returns a transport that serves both echo methods.
func startTransport(t testing.TB, config Config) *Transport {
	t.Helper()
	transport, err := NewTransport(config)
	require.NoError(t, err)
	t.Cleanup(transport.Close)
	echoMethod.Handle(transport, func(_ context.Context, _ Peer, request *blob) (*blob, error) { return request, nil })
	inlineEchoMethod.HandleInline(transport, func(_ Peer, request *blob, reply func(*blob, error)) { reply(request, nil) })
	transport.Start()
	return transport
}

func startTCPTransport(t testing.TB) *Transport {
	return startTransport(t, Config{ListenAddress: "127.0.0.1:0", Token: testToken})
}

func startMemoryTransport(t testing.TB, network *MemoryNetwork, name string) *Transport {
	return startTransport(t, Config{Network: network.Host(name), ListenAddress: name, Token: testToken})
}

// startMemoryPair returns transports with the host names and addresses "a" and "b".
func startMemoryPair(t testing.TB) (network *MemoryNetwork, a, b *Transport) {
	network = NewMemoryNetwork()
	return network, startMemoryTransport(t, network, "a"), startMemoryTransport(t, network, "b")
}

func callEcho(t testing.TB, from *Transport, address string) error {
	response, err := echoMethod.Call(t.Context(), from, address, newBlob("ping"))
	if err == nil {
		require.Equal(t, "ping", string(response.data))
	}
	return err
}
