package rpc

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestLargePayloadEndsAtPageBoundary(t *testing.T) {
	for _, isPooling := range []bool{false, true} {
		for _, size := range []int{chunkBytes + 1, 1 << 20, 4<<20 + 27} {
			expected := bytes.Repeat([]byte{byte(size)}, size)
			encoded, err := appendFrame(nil, frameHeader{kind: kindRequest}, text(expected), size)
			require.NoError(t, err)
			reader := frameReader{source: bytes.NewReader(encoded), isPooling: isPooling}
			header, actual, err := reader.readFrame()
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
			require.Equal(t, isPooling, header.buffer != nil)
			require.Zero(t, (uintptr(unsafe.Pointer(&actual[0]))+uintptr(size))%pageBytes)
		}
	}
}
