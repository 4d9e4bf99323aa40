package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

func TestConvertTimeNeedsARecentEarlierSampleOfTheSameProcess(t *testing.T) {
	const local, remote, second = clock.Instant(time.Hour), clock.Instant(5 * time.Hour), clock.Instant(time.Second)
	for name, test := range map[string]struct {
		bootID                         uint64
		leaseStart, sendTime, expected clock.Instant
	}{
		"later start":   {1, remote + second, local + 2*second, local.Add(convertDuration(time.Second))},
		"equal start":   {1, remote, local + second, 0},
		"other process": {2, remote + second, local + 2*second, 0},
		"old sample":    {1, remote + second, local.Add(unknownLoss), 0},
	} {
		var peer Peer
		require.Zero(t, peer.ConvertTime(remote-1, &Reading{BootId: 1, Time: int64(remote)}, local))
		actual := peer.ConvertTime(test.leaseStart, &Reading{BootId: test.bootID, Time: int64(remote + 2*second)}, test.sendTime)
		require.Equal(t, test.expected, actual, name)
	}
}
