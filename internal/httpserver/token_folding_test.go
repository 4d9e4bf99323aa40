package httpserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransferEncodingWithANonASCIILetterIsRefused(t *testing.T) {
	exchange := &Exchange{ContentLength: LengthAbsent}
	require.Error(t, exchange.parseHead([]byte("PUT /bucket/key HTTP/1.1\r\nHost: example\r\nTransfer-Encoding: chun\u212Aed\r\n")))
}

func TestConnectionOptionWithANonASCIILetterIsIgnored(t *testing.T) {
	exchange := &Exchange{ContentLength: LengthAbsent}
	require.NoError(t, exchange.parseHead([]byte("GET /bucket/key HTTP/1.0\r\nConnection: \u212Aeep-alive\r\n")))
	require.False(t, exchange.isKeepAlive)
}
