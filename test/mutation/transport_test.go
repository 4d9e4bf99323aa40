//go:build mutation

package mutation

import "testing"

func TestTransportRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "request-proves-liveness", directory: "internal/rpc", run: "TestOneWayPartitionIsDetected"},
		{failpoint: "trust-half-close", directory: "internal/httpserver", run: "TestProbeDistinguishesACloseFromAHalfClose"},
	})
}
