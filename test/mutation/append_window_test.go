//go:build mutation

package mutation

import "testing"

// TestAppendWindowRules covers I17.
func TestAppendWindowRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "write-early-append", directory: "internal/extent/store", run: "TestEarlyAppendsWait"},
		{failpoint: "acknowledge-before-earlier-appends", directory: "internal/extent/writer", run: "TestAppendIsAcknowledgedOnlyAfter"},
		{failpoint: "acknowledge-three-copies", directory: "internal/extent/writer", run: "TestAppendIsAcknowledgedOnlyAfter"},
		{failpoint: "move-only-oldest-batch", directory: "internal/extent/writer", run: "TestEveryLaterBatchMoves"},
		{failpoint: "exceed-append-window", directory: "internal/extent/writer", run: "TestWindowStaysWithin"},
		{failpoint: "overlap-appends-in-version-1", directory: "internal/extent/writer", run: "TestAppendsOverlapOnly"},
		{failpoint: "seal-describes-last-append", directory: "internal/repair", run: "TestWholeUnacknowledgedWindow"},
	})
}
