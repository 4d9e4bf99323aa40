package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After an outage, the conditional write that was called last can be the first to commit.
func TestLateConditionalWriteDoesNotMultiplyTheSearch(t *testing.T) {
	const concurrentCount = 40
	newPut := func(value, ifMatch string, call, returned int64) Operation {
		return Operation{Request: Request{Kind: Put, Key: "key", Value: value, IfMatch: ifMatch}, Response: Response{Outcome: OK}, Call: call, Return: returned}
	}
	operations := []Operation{newPut("first", "", 1, 2)}
	for index := range int64(concurrentCount) {
		operations = append(operations, newPut(fmt.Sprint("concurrent", index), "", 10+index, 200+index))
	}
	operations = append(operations, newPut("conditional", "first", 100, 101))
	require.NoError(t, Check(operations, time.Minute))
	require.ErrorIs(t, Check(append(operations, newPut("second conditional", "first", 102, 103)), time.Minute), ErrNotLinearizable)
}
