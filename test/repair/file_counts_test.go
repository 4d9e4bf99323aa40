package repair_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

// checkFileCounts returns an error if an extent has fewer than five files, unless each ends within the first batch.
// No byte of such an extent was acknowledged, and its files stay until its epoch has ended
// (journal/bugs/torn-first-batch-fails-the-repair-test.md).
func checkFileCounts(replicas map[string][]byte) error {
	contents := make(map[string][][]byte)
	for path, content := range replicas {
		contents[filepath.Base(path)] = append(contents[filepath.Base(path)], content)
	}
	for name, files := range contents {
		id, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			return err
		}
		if len(files) < 5 && slices.ContainsFunc(files, func(content []byte) bool { return !endsWithinFirstBatch(extent.ID(id), content) }) {
			return fmt.Errorf("extent %s has %d files", name, len(files))
		}
	}
	return nil
}

// endsWithinFirstBatch returns false for a file that is damaged before its end.
func endsWithinFirstBatch(id extent.ID, content []byte) bool {
	isReadBeyondEnd := false
	scanner := &extent.Scanner{ID: id, Limit: extent.MaxBatchSize, Sources: []*extent.ScanSource{{
		GetWindowSize: func() int { return extent.Alignment },
		Read: func(_ context.Context, offset uint64, length int) ([]byte, error) {
			isReadBeyondEnd = int(offset)+length > len(content)
			return content[min(int(offset), len(content)):min(int(offset)+length, len(content))], nil
		},
	}}}
	for {
		// A seal keeps the frames up to the last one that ends at an aligned offset.
		if _, err := scanner.ScanFrame(context.Background(), false); err != nil || scanner.Offset%extent.Alignment == 0 {
			return err != nil && isReadBeyondEnd
		}
	}
}

func TestFileCountsExemptOnlyATornFirstBatch(t *testing.T) {
	const id = extent.ID(7)
	batch := extent.PadBatch(extent.AppendFrame(nil, &extent.Owner{Key: "key"}, 0, [][]byte{make([]byte, 60_000)}))
	extent.StampBatch(batch, id, 0)
	check := func(files ...[]byte) error {
		replicas := make(map[string][]byte)
		for index, content := range files {
			replicas[fmt.Sprintf("disk%d/%v", index, id)] = content
		}
		return checkFileCounts(replicas)
	}
	torn, damaged := batch[:32<<10], slices.Concat([]byte{0}, batch[1:])
	require.NoError(t, check(batch, batch, batch, batch, batch))
	require.NoError(t, check(torn, torn, torn))
	require.ErrorContains(t, check(batch, batch, batch, batch), "has 4 files")
	require.ErrorContains(t, check(torn, batch, torn), "has 3 files")
	require.ErrorContains(t, check(damaged), "has 1 files")
}
