package rpc

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestCallsAreCountedByMethodAndOrigin(t *testing.T) {
	registry := prometheus.NewRegistry()
	caller, callee := startTCPTransport(t), startTransport(t, Config{ListenAddress: "127.0.0.1:0", Token: testToken, Registerer: registry})
	require.NoError(t, inlineEchoMethod.Send(caller, callee.Address(), newBlob("one-way")))
	for _, from := range []*Transport{caller, caller, callee} {
		require.NoError(t, callEcho(t, from, callee.Address()))
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	actual := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			var labels []string
			for _, label := range metric.Label {
				labels = append(labels, label.GetValue())
			}
			if count := metric.GetCounter().GetValue(); family.GetName() == "tyto_rpc_calls_total" && count > 0 {
				actual[strings.Join(labels, " ")] = count
			}
		}
	}
	require.Equal(t, map[string]float64{"0x0001 rpc.blob remote": 2, "0x0001 rpc.blob local": 1, "0x0002 rpc.blob remote": 1}, actual)
}

func TestTransferredBytesAreCountedOnceByTheDialer(t *testing.T) {
	const payloadBytes, overheadBytes = 1 << 20, 32 << 10
	caller, callee := startTCPTransport(t), startTCPTransport(t)
	_, err := echoMethod.Call(t.Context(), caller, callee.Address(), &blob{make([]byte, payloadBytes)})
	require.NoError(t, err)
	require.InDelta(t, 2*payloadBytes, caller.TakeTransferredBytes(callee.Address()), overheadBytes)
	require.InDelta(t, 0, caller.TakeTransferredBytes(callee.Address()), overheadBytes)
	require.Zero(t, callee.TakeTransferredBytes(caller.Address()))
}
