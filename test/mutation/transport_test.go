//go:build mutation

package mutation

import "testing"

func TestTransportRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "request-proves-liveness", directory: "internal/rpc", run: "TestOneWayPartitionIsDetected"},
		{failpoint: "accept-forged-sealed-data", directory: "internal/rpc", run: "TestChangedSealedDataClosesTheConnection"},
		{failpoint: "count-relay-twice", directory: "internal/extent/writer", run: "TestI9RelayedAppendWaitsForTheSecondDisk"},
		{failpoint: "slice-of-damaged-block", directory: "internal/extent/reader", run: "TestI11SliceComesFromAnIntactBlock"},
		{failpoint: "ignore-queue-timeout", directory: "internal/extent/reader", run: "TestOverloadedDisksServeEachReadAboutOnce"},
		{failpoint: "ignore-queue-timeout", directory: "internal/extent/encoder", run: "TestHedgeLeavesBusyDisks"},
		{failpoint: "time-out-closed-window", directory: "internal/httpserver", run: "TestSlowReaderIsServedWhileItsWindowIsClosed"},
		{failpoint: "trust-half-close", directory: "internal/httpserver", run: "TestProbeDistinguishesACloseFromAHalfClose"},
	})
}
