package rpc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentCallsReceiveTheirOwnResponses(t *testing.T) {
	tcpCaller, tcpCallee := startTCPTransport(t), startTCPTransport(t)
	_, memoryCaller, memoryCallee := startMemoryPair(t)
	pairs := map[string][2]*Transport{
		"tcp": {tcpCaller, tcpCallee}, "memory": {memoryCaller, memoryCallee}, "own address": {tcpCaller, tcpCaller},
	}
	sizes := []int{0, 1, 200, 4096, chunkBytes - headerBytes, chunkBytes, 70_000, 1 << 20}
	for name, pair := range pairs {
		t.Run(name, func(t *testing.T) {
			var group errgroup.Group
			for worker := range 16 {
				group.Go(func() error {
					source := rand.NewChaCha8([32]byte{byte(worker)})
					method := []Method[blob, blob]{echoMethod, inlineEchoMethod}[worker%2].WithClass(Class(worker % 3))
					for index := range 32 {
						expected := make([]byte, sizes[(worker+index)%len(sizes)])
						_, _ = source.Read(expected)
						actual, err := method.Call(t.Context(), pair[0], pair[1].Address(), &blob{expected})
						if err != nil {
							return err
						}
						if !bytes.Equal(expected, actual.data) {
							return fmt.Errorf("wrong response to a request of %d bytes", len(expected))
						}
					}
					return nil
				})
			}
			require.NoError(t, group.Wait())
		})
	}
}
