package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyTokenIsRefused(t *testing.T) {
	_, err := NewTransport(Config{})
	require.ErrorContains(t, err, "Token is empty")
}

func TestTransportsWithDifferentTokensCannotCallEachOther(t *testing.T) {
	member := startTCPTransport(t)
	outsider := startTransport(t, Config{ListenAddress: "127.0.0.1:0", Token: "another token"})
	for _, err := range []error{callEcho(t, member, outsider.Address()), callEcho(t, outsider, member.Address())} {
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, errWrongToken)
	}
}

// The clients of this test skip their own verification, so that the listener's check decides.
func TestListenerServesOnlyClientsThatHoldTheKey(t *testing.T) {
	listener := startTCPTransport(t)
	var servedCount atomic.Int32
	customMethod.HandleInline(listener, func(_ Peer, _ *blob, reply func(*blob, error)) {
		servedCount.Add(1)
		reply(&blob{}, nil)
	})
	outsider, err := newTLSConfig("another token")
	require.NoError(t, err)
	member := listener.tlsConfig.Certificates
	withTLS := func(certificates []tls.Certificate, protocols ...string) func(net.Conn) net.Conn {
		return func(raw net.Conn) net.Conn {
			return tls.Client(raw, &tls.Config{InsecureSkipVerify: true, Certificates: certificates, NextProtos: protocols})
		}
	}
	copiedCertificate := []tls.Certificate{{Certificate: member[0].Certificate, PrivateKey: outsider.Certificates[0].PrivateKey}}
	cases := map[string]struct {
		wrap          func(net.Conn) net.Conn
		expectedCount int32
	}{
		"right token":             {withTLS(member, protocolName), 1},
		"plain text":              {func(raw net.Conn) net.Conn { return raw }, 0},
		"no certificate":          {withTLS(nil, protocolName), 0},
		"wrong token":             {withTLS(outsider.Certificates, protocolName), 0},
		"certificate without key": {withTLS(copiedCertificate, protocolName), 0},
		"other protocol version":  {withTLS(member, "tyto/3"), 0},
		"no protocol version":     {withTLS(member), 0},
	}
	frames := encodeFrames(t, frameHeader{kind: kindHello, callID: ProtocolVersion << 32}, frameHeader{kind: kindRequest, method: customMethod.id, callID: 1})
	for name, testCase := range cases {
		raw, err := TCPNetwork.Dial(t.Context(), listener.Address())
		require.NoError(t, err)
		stream := testCase.wrap(raw)
		if _, err := stream.Write(frames); err == nil {
			// Either the response or the end of the connection follows the listener's decision.
			for header := (frameHeader{}); err == nil && header.kind != kindResponse; {
				header, _, err = (&frameReader{source: stream}).readFrame()
			}
		}
		require.NoError(t, raw.Close())
		require.Equal(t, testCase.expectedCount, servedCount.Swap(0), name)
	}
}
