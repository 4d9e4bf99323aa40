package promises_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutant is a build that breaks one promise, by one replacement in a file under internal/.
type mutant struct {
	name, file, original, replacement string
	// expected matches the failure of TestPromises.
	expected string
	flags    []string
}

var mutants = []mutant{
	{
		name: "acknowledge after three copies", file: "extent/lane.go", expected: promiseCopies,
		// The early return skips the latency statistics, which index all four responses.
		original: "if len(attempt.acknowledged) < writeReplicaCount {",
		replacement: `if len(attempt.acknowledged) == writeReplicaCount-1 && !attempt.extent.hasOutlivedLease() { return true, nil }
		if len(attempt.acknowledged) < writeReplicaCount {`,
	},
	{
		name: "acknowledge a log entry before it is written", file: "journal/group_commit.go", expected: promiseJournal,
		original: "if len(q.records) == 0 && !q.isWriting {", replacement: "if q != nil {",
	},
	{
		name: "count four copies as enough", file: "topology/placement.go", expected: promiseFiveCopies,
		original: "ExtentCopies = 5", replacement: "ExtentCopies = 4",
	},
	{
		name: "ignore deletes", file: "metadata/state_object.go", expected: "stale answer",
		original: "return Status_STATUS_OK, batch.Delete(mainTable, command.Key)", replacement: "return Status_STATUS_OK, nil",
	},
	{
		name: "answer HEAD from an old record", file: "object/read.go", expected: "HEAD .* stale answer",
		original: "func (s *Service) HeadObject(ctx context.Context, input GetInput) (output GetOutput, err error) {",
		replacement: `var lastHead = make(chan GetOutput, 1)
		func (s *Service) HeadObject(ctx context.Context, input GetInput) (output GetOutput, err error) {
			select { case output = <-lastHead: return output, nil; default: }
			defer func() { if err == nil { select { case lastHead <- output: default: } } }()`,
	},
	{
		name: "omit the last byte", file: "object/read.go", expected: "partial answer",
		original: "Length: int64(record.Size)}", replacement: "Length: max(0, int64(record.Size)-1)}",
	},
	{
		name: "list a key twice", file: "object/list.go", expected: "malformed listing",
		original: "entry := &page.Entries[index]", replacement: "entry := &page.Entries[index-index%2]",
	},
	{
		name: "ignore conditions, seen only in the history", file: "metadata/state_object.go", expected: promiseOrder, flags: []string{"-history-only"},
		original: "return Status_STATUS_PRECONDITION_FAILED", replacement: "",
	},
	{
		name: "serve a deleted bucket", file: "metadata/state_bucket.go", expected: promiseBuckets,
		original: "return !s.closedBuckets.contains(id, generation)", replacement: "return true",
	},
	{
		name: "refuse writes while a node is down", file: "metadata/client_object.go", expected: promiseAvailability,
		original: "return c.commitInBucket(ctx, bucket, command)",
		replacement: `for _, node := range c.view.Snapshot().Nodes { if c.view.GetDowntime(node.Id) > 0 { return ErrUnavailable } }
		return c.commitInBucket(ctx, bucket, command)`,
	},
	{
		name: "wait 9 s for a majority", file: "object/deadline.go", expected: promiseErrors,
		original: "stepTimeout = 4500 * time.Millisecond", replacement: "stepTimeout = 9 * time.Second",
	},
	{
		name: "exit when a disk fails", file: "node/diskhealth.go", expected: promiseRecovery,
		original: `n.logger.Error("the disk has failed", "disk", watched.Path(), "error", err)`, replacement: "n.cancel(err)",
	},
	{
		name: "skip fsync of extents", file: "extent/volume.go", expected: promiseSurvival, flags: []string{"-power-loss"},
		original: "err = file.SyncData()", replacement: "level.name = false",
	},
	{
		name: "skip checksums", file: "extent/frame.go", expected: "corrupt answer",
		original: "return end >= 0 && crc32", replacement: "return end >= 0 || crc32",
	},
	{
		name: "ignore invalidations", file: "coherence/holder.go", expected: "stale answer",
		original: "current.revoke(hash)", replacement: "",
	},
	{
		name: "keep leases after they expire", file: "coherence/holder.go", expected: "stale answer|" + promiseErrors,
		original: "current.expiry.Store(int64(expiry))", replacement: "current.expiry.Store(int64(expiry.Add(time.Hour)))",
	},
	{
		name: "ignore conditions", file: "metadata/state_object.go", expected: "wrong result of a condition",
		original: "return Status_STATUS_PRECONDITION_FAILED", replacement: "",
	},
	{
		name: "apply a retried commit again", file: "metadata/state.go", expected: "wrong result of a condition|stale answer|" + promiseOrder,
		original: "entry.Find(command.Sequence); found", replacement: "entry.Find(command.Sequence); found && false",
	},
	{
		name: "omit a key from listings", file: "object/list.go", expected: "LIST .* stale answer",
		original: "output.Objects = append(", replacement: "if index == 99 {\ncontinue\n}\noutput.Objects = append(",
	},
	{
		name: "acknowledge a failed commit", file: "metadata/client_object.go", expected: promiseErrors + "|stale answer",
		original:    "return c.commitInBucket(ctx, bucket, command)",
		replacement: "if err := c.commitInBucket(ctx, bucket, command); ctx.Err() == nil && !errors.Is(err, ErrOutcomeUnknown) {\nreturn err\n}\nreturn nil",
	},
	{
		name: "read from one zone only", file: "extent/reader.go", expected: promiseAvailability + "|" + promiseSurvival,
		original: "r.rankReplicas(disks, blocks.segment, startedAt)", replacement: "r.rankReplicas(disks[:min(2, len(disks))], blocks.segment, startedAt)",
	},
	{
		name: "never copy a replica", file: "extent/restore.go", expected: promiseRepair,
		original: "response *ReplicaResponse) error {", replacement: "response *ReplicaResponse) error {\nif request != nil {\nreturn ErrUnavailable\n}",
	},
}

// editSource returns the absolute path of the mutant's file, and its content with the replacement.
func (m mutant) editSource(t *testing.T) (path, source string) {
	path, err := filepath.Abs(filepath.Join("../../internal", m.file))
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(content), m.original), "occurrences of %q in %s", m.original, path)
	return path, strings.Replace(string(content), m.original, m.replacement, 1)
}

// TestMutantsMatchTheSource needs no build tag, so a change to a mutated line fails at once.
func TestMutantsMatchTheSource(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) { mutant.editSource(t) })
	}
}
