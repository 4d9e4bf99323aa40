package logqueue

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestQueueKeepsTheOldestLinesWhileItsOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 10
		reader, writer := io.Pipe()
		queue := &Queue{Output: writer}
		var expected []byte
		// The first line leaves the queue, and blocks in the output.
		for index := range 1 + maxQueuedBytes/lineBytes + excessCount {
			fmt.Fprintf(queue, "%*d\n", lineBytes-1, index)
			expected = fmt.Appendf(expected, "%*d\n", lineBytes-1, index)
			synctest.Wait()
		}
		queue.Flush()
		require.EqualValues(t, excessCount, queue.GetDroppedCount())
		go func() {
			queue.Flush()
			writer.Close()
		}()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected[:len(expected)-excessCount*lineBytes], actual)
	})
}
