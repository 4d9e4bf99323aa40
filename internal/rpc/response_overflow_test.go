package rpc

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A call whose error response cannot be queued has no other way to end.
func TestOverflowOfErrorResponsesClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const errorBytes = 1<<20 - headerBytes
		network, a, b := startMemoryPair(t)
		handlerError := errors.New(strings.Repeat("e", errorBytes))
		customMethod.HandleInline(b, func(_ Peer, _ *blob, reply func(*blob, error)) { reply(nil, handlerError) })
		require.NoError(t, callEcho(t, a, "b"))
		network.SetBlocked("b", "a", true)
		callCount := (4*settingsByClass[ClassMetadata].queueBytes+pipeBytes)/errorBytes + 4
		results := make(chan error, callCount)
		for range callCount {
			customMethod.WithClass(ClassMetadata).Go(a, "b", &blob{}, 0, func(_ *blob, err error) { results <- err })
		}
		synctest.Wait()
		require.Zero(t, len(b.listConnections()), "open connections after a response was discarded")
		network.Heal()
		for range callCount {
			require.Error(t, <-results)
		}
		_, err := echoMethod.WithClass(ClassMetadata).Call(t.Context(), a, "b", &blob{})
		require.NoError(t, err)
	})
}
