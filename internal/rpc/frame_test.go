package rpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrames(t testing.TB, headers ...frameHeader) (frames []byte) {
	for _, header := range headers {
		var err error
		frames, err = appendFrame(frames, header, text("payload"), len("payload"))
		require.NoError(t, err)
	}
	return frames
}

func addFrameSeeds(f *testing.F) {
	for kind := range kindKeepalive + 2 {
		for method := range MethodID(4) {
			f.Add(encodeFrames(f, frameHeader{kind: kindHello, callID: ProtocolVersion << 32}, frameHeader{kind: kind, method: method, callID: 1}))
		}
	}
	f.Add(encodeFrames(f, frameHeader{kind: kindHello, callID: ProtocolVersion << 32, status: classCount}))
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
}

func FuzzFramesEncodeToTheBytesTheyWereReadFrom(f *testing.F) {
	addFrameSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		actual := []byte{}
		for {
			header, payload, err := reader.readFrame()
			if err != nil {
				break
			}
			actual, err = appendFrame(actual, header, text(payload), len(payload))
			require.NoError(t, err)
		}
		require.True(t, bytes.HasPrefix(input, actual))
	})
}

func FuzzListenerKeepsServingAfterArbitraryFrames(f *testing.F) {
	addFrameSeeds(f)
	network, a, _ := startMemoryPair(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		raw, err := network.Host("fuzzer").Dial(t.Context(), "b")
		require.NoError(t, err)
		defer raw.Close()
		stream := tls.Client(raw, a.tlsConfig)
		_, err = stream.Write(input)
		require.NoError(t, err)
		require.NoError(t, stream.CloseWrite())
		_, _ = io.Copy(io.Discard, stream)
		require.NoError(t, callEcho(t, a, "b"))
	})
}
