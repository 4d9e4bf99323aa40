//go:build mutation

package mutation

import "testing"

// I12
func TestReferenceScanRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "keep-unknown-owner-forever", directory: "internal/repair", run: "TestReferenceScanFreesGarbage"},
		{failpoint: "accept-partial-reference-scan", directory: "internal/repair", run: "TestReferenceScanOfAScrub"},
		{failpoint: "restore-row-without-damaged-frame", directory: "internal/repair", run: "TestReferenceScanRestores"},
		{failpoint: "reference-scan-without-fence", directory: "internal/metadata/client", run: "TestI12ReferenceScanCovers"},
		{failpoint: "reference-scan-skips-uploads", directory: "internal/metadata/client", run: "TestI12ReferenceScanCovers"},
	})
}
