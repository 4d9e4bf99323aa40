package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffRisesFromMinToMax(t *testing.T) {
	t.Parallel()
	for backoff, expected := range map[Backoff][]time.Duration{
		{Min: 2, Max: 10}:           {2, 4, 8, 10, 10},
		{Min: 10, Max: 22, Step: 5}: {10, 15, 20, 22, 22},
		{Min: 1, Max: 9, Step: 5}:   {1, 6, 9},
		{Min: 20, Max: 10}:          {10, 10},
	} {
		var delay time.Duration
		for _, expectedDelay := range expected {
			delay = backoff.GetNextDelay(delay)
			require.Equal(t, expectedDelay, delay, "%+v", backoff)
		}
	}
}
