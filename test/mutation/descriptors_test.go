//go:build mutation

package mutation

import "testing"

func TestDescriptorRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "admit-every-connection", directory: "internal/httpserver", run: "TestConnectionLimit"},
		{failpoint: "keep-unauthenticated-connections", directory: "internal/descriptors"},
	})
}
