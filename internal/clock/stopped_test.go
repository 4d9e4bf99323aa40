package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedClockContinuesFromItsLastReading(t *testing.T) {
	const stopDuration = 20 * time.Millisecond
	for name, stoppable := range map[string]interface {
		Clock
		SetStopped(bool)
	}{"simulated": NewSimulated(), "system": new(OffsetSystem)} {
		t.Run(name, func(t *testing.T) {
			trueStart := System{}.Now()
			stoppable.SetStopped(true)
			stoppedAt := stoppable.Now()
			time.Sleep(stopDuration)
			stoppable.SetStopped(true)
			require.Equal(t, stoppedAt, stoppable.Now())

			stoppable.SetStopped(false)
			time.Sleep(time.Millisecond)
			counted := stoppable.Now().Sub(stoppedAt)
			require.Positive(t, counted)
			require.LessOrEqual(t, counted, System{}.Now().Sub(trueStart)-stopDuration)
		})
	}
}
