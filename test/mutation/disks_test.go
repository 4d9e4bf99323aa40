//go:build mutation

package mutation

import "testing"

// I12
func TestRetentionRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "delete-last-version", directory: "internal/node", run: "TestRestoreWithNewerJournalsKeepsTheFormerVersion"},
		{failpoint: "delete-before-record-check", directory: "internal/repair", run: "TestOrphanIsKeptUntil"},
		{failpoint: "ignore-row-format", directory: "internal/node", run: "TestExtentsOfAnUnknownFormat"},
		{failpoint: "delete-unknown-owner-after-loss", directory: "internal/repair", run: "TestOrphanWithAnUnknownOwnerIsKept"},
	})
}

// I9
func TestDiskRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "ignore-shared-device", directory: "internal/repair", run: "TestTwoCopiesOnOneDevice"},
		{failpoint: "ignore-refused-direct-io", directory: "internal/disk", run: "TestCheckAlignment|TestRefusedDirectWrite"},
	})
}

// I10
func TestAppendRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "append-to-open-file-after-fence", directory: "internal/extent/store", run: "TestAppendNoticesAChangeOfItsOpenFile"},
		{failpoint: "acknowledge-before-fifth-copy", directory: "internal/extent/writer", run: "TestWriteReturnsWithFiveCopiesAlthoughTheThirdZoneIsSlower"},
		{failpoint: "keep-torn-write-after-live-frame", directory: "internal/repair", run: "TestTornWriteAfterADamagedLiveFrameIsCutOff"},
		{failpoint: "await-fifth-copy-of-crashed-writer", directory: "internal/repair", run: "TestTimeUntilTheFifthCopyIsBounded/gateway_is_down"},
		{failpoint: "reuse-offset-of-lost-hedge", directory: "internal/extent/writer", run: "TestEarlyHedgeAvoidsAStall"},
	})
}
