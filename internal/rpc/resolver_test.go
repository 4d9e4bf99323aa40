package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

func TestLookupOutlastsTheDialThatStartsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		answer, failure := []string{"127.0.0.1"}, error(nil)
		resolver := hostResolver{hosts: map[string]*hostEntry{}, lookupHost: func(ctx context.Context, _ string) ([]string, error) {
			if !clock.Sleep(ctx, lookupDuration) {
				return nil, ctx.Err()
			}
			return answer, failure
		}}
		// resolveAndWait returns the result for a dial, once the lookup that it started has ended.
		resolveAndWait := func() []string {
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			defer cancel()
			addresses, err := resolver.resolveHost(ctx, "peer")
			require.Equal(t, len(addresses) == 0, err != nil)
			require.Equal(t, len(addresses) == 0, ctx.Err() != nil)
			time.Sleep(lookupDuration)
			synctest.Wait()
			return addresses
		}
		require.Empty(t, resolveAndWait())
		answer = []string{"127.0.0.2"}
		require.Equal(t, []string{"127.0.0.1"}, resolveAndWait())
		answer, failure = nil, &net.DNSError{IsTimeout: true}
		require.Equal(t, []string{"127.0.0.2"}, resolveAndWait())
		failure = &net.DNSError{IsNotFound: true}
		require.Equal(t, []string{"127.0.0.2"}, resolveAndWait())
		require.Empty(t, resolveAndWait())
	})
}

func TestDialTriesEveryAddressOfAHost(t *testing.T) {
	network := newTCPNetwork(func(context.Context, string) ([]string, error) { return []string{"::1", "127.0.0.1"}, nil })
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	connection, err := network.Dial(t.Context(), "peer:"+port)
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, listener.Addr().String(), connection.RemoteAddr().String())
}
