//go:build mutation

package mutation

import "testing"

// I5, I11
func TestForwardedLookupRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "reuse-delivery-ids", directory: "internal/metadata/client", run: "TestI5LateDelivery"},
		{failpoint: "forward-unverified-block", directory: "internal/node", run: "TestI11ReplicaDelivers"},
	})
}
