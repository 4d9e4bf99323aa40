//go:build mutation

package mutation

import "testing"

func TestVersionTimeRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "version-time-from-gateway", directory: "internal/object", run: "TestDateConditions"},
		{failpoint: "delete-without-tombstone", directory: "internal/object", run: "TestDateConditions"},
		{failpoint: "shared-date-is-unmodified", directory: "internal/object", run: "TestDateConditions"},
		{failpoint: "time-bound-omits-old-records", directory: "internal/metadata/state", run: "TestVersionsFollowRecords"},
	})
}
