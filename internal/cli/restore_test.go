package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreTimeIsInThePast(t *testing.T) {
	now := time.Date(2027, 1, 10, 8, 0, 0, 0, time.UTC)
	for _, text := range []string{"15m", "2027-01-10T08:45:00+01:00"} {
		actual, err := parseRestoreTime(text, now)
		require.NoError(t, err)
		require.Equal(t, 15*time.Minute, now.Sub(actual), text)
	}
	for _, text := range []string{"", "0", "-15m", "2027-01-10", "2027-01-10T07:00:00", "2027-01-10T08:00:01Z"} {
		_, err := parseRestoreTime(text, now)
		require.ErrorContains(t, err, "expected a past time", text)
	}
}
