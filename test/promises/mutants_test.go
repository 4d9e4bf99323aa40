//go:build mutants

package promises_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/test/clustertest"
)

// mutants are builds that each break one promise, by one replacement in a file under internal/.
var mutants = []struct {
	name, file, original, replacement string
	// expected matches the failure of TestPromises.
	expected string
	flags    []string
}{
	{
		name: "acknowledge after three copies", file: "extent/lane.go", expected: promiseCopies,
		original: "len(attempt.acknowledged) < writeReplicaCount", replacement: "len(attempt.acknowledged) < writeReplicaCount-1",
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
		original: "disks = r.rankReplicas(disks, blocks.segment, startedAt)", replacement: "disks = disks[:min(2, len(disks))]",
	},
	{
		name: "never copy a replica", file: "extent/restore.go", expected: promiseRepair,
		original: "response *ReplicaResponse) error {", replacement: "response *ReplicaResponse) error {\nif request != nil {\nreturn ErrUnavailable\n}",
	},
}

// TestMutantsAreDetected shows that the checks of TestPromises can fail. It takes several minutes:
//
//	go test -tags mutants -run TestMutants -timeout 1h ./test/promises
func TestMutantsAreDetected(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("../../internal", mutant.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), mutant.original), "occurrences of %q in %s", mutant.original, path)

			directory := t.TempDir()
			mutated, overlay, binary := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tyto")
			require.NoError(t, os.WriteFile(mutated, []byte(strings.Replace(string(source), mutant.original, mutant.replacement, 1)), 0o600))
			replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutated}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replacements, 0o600))
			require.NoError(t, clustertest.Build(binary, "-overlay", overlay))

			command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"-test.run=TestPromises", "-duration=3m", "-rate=600"}, mutant.flags...)...)
			command.Env = append(os.Environ(), clustertest.BinaryVariable+"="+binary)
			output, err := command.CombinedOutput()
			if logs := regexp.MustCompile(`the logs are in (\S+)`).FindSubmatch(output); logs != nil {
				defer os.RemoveAll(string(logs[1]))
			}
			require.Error(t, err, "the mutant passed:\n%s", output)
			failure := regexp.MustCompile(".*(" + mutant.expected + ").*").Find(output)
			require.NotNil(t, failure, "expected %q in:\n%s", mutant.expected, output)
			t.Logf("detected: %s", strings.TrimSpace(string(failure)))
		})
	}
}
