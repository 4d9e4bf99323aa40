package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/extent"
)

// listUsedRows returns the rows of the extents that have bytes.
func (c *testCluster) listUsedRows() (rows []*extent.Row, err error) {
	err = c.nodes["c3"].services.Load().metadataClient.ScanExtents(c.t.Context(), nil, func(row *extent.Row) error {
		if row.Length > 0 {
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

// The journals, and the disks that had the object's replicas, are from the end of the window. The other disks are from its start.
func TestI19SnapshotsWithinTheWindowKeepTheObject(t *testing.T) {
	t.Parallel()
	const window = 40 * time.Second
	for name, test := range map[string]struct {
		encodeAfter      time.Duration
		minEncodedLength int64
		deadLength       int
	}{"encoded": {time.Second, 1, 0}, "merged": {time.Second, 1 << 20, 0}, "compacted": {time.Hour, 1, 250_000}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				expected := strings.Repeat("x", 61_000)
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, cluster.putObject("a1", "bucket", "key", expected))
				require.NoError(t, cluster.putObject("a1", "bucket", "replaced", strings.Repeat("y", test.deadLength)))
				require.NoError(t, cluster.scrubAllNodes()) // Closes the extent.
				rows, err := cluster.listUsedRows()
				require.NoError(t, err)
				require.Len(t, rows, 1)
				source, sourceDisks := rows[0], make(map[string][]int)
				for _, name := range nineNodes {
					for index, entry := range cluster.nodes[name].services.Load().view.Self().Disks {
						if slices.Contains(source.Disks, entry.Id) {
							sourceDisks[name] = append(sourceDisks[name], index)
						}
					}
				}

				require.NoError(t, cluster.putObject("a1", "bucket", "replaced", ""))
				older := cluster.stopNodes(nineNodes)
				for index := range older {
					older[index].EncodeAfter, older[index].SnapshotWindow, older[index].EpochInterval = test.encodeAfter, window, window/4
					older[index].Tune = func(componentConfig any) {
						shortenEncodingDelays(componentConfig)
						if config, isCompaction := componentConfig.(*compaction.Config); isCompaction {
							config.MinEncodedLength = test.minEncodedLength
						}
					}
				}
				cluster.startNodes(older)
				cluster.runFor(time.Second)
				cluster.waitUntil(func() error {
					rows, err := cluster.listUsedRows()
					index := slices.IndexFunc(rows, func(row *extent.Row) bool { return row.IsEncoded() || name == "compacted" && row.Id != source.Id })
					if index < 0 || (rows[index].Id == source.Id) != (name == "encoded") {
						return fmt.Errorf("rows: %v, error: %w", rows, err)
					}
					return nil
				})
				cluster.runFor(window / 4)
				assert.Equal(t, extent.Replicated.CopyCount, cluster.countReplicasByExtent()[extent.ID(source.Id)])

				rows, err = cluster.listUsedRows()
				require.NoError(t, err)
				for _, row := range rows {
					if row.Id != source.Id { // In a larger cluster, the copies would be on other disks.
						cluster.truncateReplicas(extent.ID(row.Id), source.Disks, 0)
					}
				}

				newer := cluster.stopNodes(nineNodes)
				for index, config := range newer {
					for diskIndex := range config.Disks {
						if !slices.Contains(sourceDisks[config.Name], diskIndex) {
							config.Disks[diskIndex] = older[index].Disks[diskIndex]
						}
					}
				}
				cluster.startNodes(newer)
				cluster.runFor(5 * time.Second)
				cluster.waitUntil(func() error {
					if actual := cluster.getContentOrError("c3", "bucket", "key"); actual != expected {
						return fmt.Errorf("the object is unreadable: %.200s", actual)
					}
					return nil
				})
				if cluster.waitUntilReclaimed(extent.ID(source.Id)); name != "compacted" {
					cluster.waitUntilEncoded()
				}
				require.True(t, expected == cluster.getContentOrError("b2", "bucket", "key"), "the object is unreadable after the retention")
			})
		})
	}
}
