//go:build mutation

package mutation

import "testing"

// I12, I14
func TestReclamationRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "delete-selected-segment-rows", directory: "internal/metadata/state", run: "TestSegmentRowsLastAsLongAsTheirUploadOrLayout"},
		{failpoint: "ignore-frame-outside-its-row", directory: "internal/metadata/client", run: "TestI12MoveFollowsAFrameOutOfItsLocatedRow"},
		{failpoint: "delete-standby-after-timeout", directory: "internal/compaction", run: "TestI14Writer"},
		{failpoint: "date-upload-in-fenced-epoch", directory: "internal/compaction", run: "TestI14Gateway"},
	})
}

func TestDownloadRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "delete-pinned-extent", directory: "internal/node", run: "TestDownloadOutlasts"},
		{failpoint: "end-download-at-first-failure", directory: "internal/object", run: "TestBodyResumes"},
		{failpoint: "time-out-slow-reader", directory: "internal/httpserver", run: "TestWriteTimesOut"},
	})
}
