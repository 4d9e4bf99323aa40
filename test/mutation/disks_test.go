//go:build mutation

package mutation

import "testing"

// I9
func TestDiskRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "ignore-shared-device", directory: "internal/repair", run: "TestTwoCopiesOnOneDevice"},
		{failpoint: "ignore-refused-direct-io", directory: "internal/disk", run: "TestCheckAlignment|TestRefusedDirectWrite"},
	})
}
