package coherence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A gateway's lease clock steps forward by the time that it has lost, and callers read it before they lock the queue.
func TestReadingFromBeforeAClockStepDoesNotLengthenTheFlushDelay(t *testing.T) {
	var queue Queue[string]
	steppedTime := queueStartTime.Add(time.Minute)
	hot := Validation[string]{Key: manifestKey, Hash: manifestHash, Cached: storeHotEntry(t, newStringCache(), queueStartTime)}
	queue.Add(hot, steppedTime)
	queue.Finish(steppedTime)
	_, _, action := queue.Add(hot, queueStartTime)
	require.Equal(t, HotKeyInterval, action.FlushDelay)
	require.NotNil(t, queue.Flush(steppedTime.Add(action.FlushDelay)).Send)
}
