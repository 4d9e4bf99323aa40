package extent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestI19RetentionEndsAfterBothTheEpochsAndTheTime(t *testing.T) {
	const startEpoch = 10
	startTime := time.Unix(1_800_000_000, 0)
	newSnapshot := func(epoch uint32, availableBytes uint64) *topology.Snapshot {
		return topology.NewSnapshot(&topology.Map{Epoch: epoch, Nodes: []*topology.Node{{Id: 1, Zone: "a", Disks: []*topology.Disk{
			{Id: 1, TotalBytes: 100, AvailableBytes: availableBytes}, {Id: 2, TotalBytes: 100},
		}}}})
	}
	policy := RetentionPolicy{Window: 25 * time.Minute, EpochInterval: 10 * time.Minute}
	row := &Row{Disks: []topology.DiskID{1}, Retention: policy.NewRetention(newSnapshot(startEpoch, 50), startTime)}
	for name, test := range map[string]struct {
		epochCount     uint32
		elapsed        time.Duration
		availableBytes uint64
		expected       bool
	}{
		"the clock is ahead":              {3, time.Hour, 50, true},
		"the epochs were skipped":         {64, 24 * time.Minute, 50, true},
		"the clock has stopped":           {200, 0, 50, false},
		"both have passed":                {4, 26 * time.Minute, 50, false},
		"the encoder's clock was ahead":   {4, -time.Hour, 50, false},
		"a replica's disk is nearly full": {0, 0, 4, false},
	} {
		require.Equal(t, test.expected, row.IsRetained(newSnapshot(startEpoch+test.epochCount, test.availableBytes), startTime.Add(test.elapsed)), name)
	}
	for _, isRecent := range []bool{false, true} {
		row.Retention.IsRecent = isRecent
		require.True(t, row.IsRetained(newSnapshot(startEpoch, 20), startTime))
		require.Equal(t, !isRecent, row.IsRetained(newSnapshot(startEpoch, 19), startTime))
	}
	require.Nil(t, RetentionPolicy{}.NewRetention(newSnapshot(startEpoch, 50), startTime))
}
