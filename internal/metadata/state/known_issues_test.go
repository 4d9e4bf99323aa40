package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// tombstoneCounter counts the accesses to the deleted rows of one table, which Pebble keeps until a compaction.
type tombstoneCounter struct {
	*memoryShard
	table       journal.Table
	deletedKeys []string
	// visitCount counts each Get of a deleted row, and each deleted row that precedes the first row of a new iterator.
	visitCount int
}

// trackDeletions runs deleteRows, and returns a counter for the rows of table that it has deleted.
func trackDeletions(shard *memoryShard, table journal.Table, deleteRows func()) *tombstoneCounter {
	earlierKeys := slices.Collect(maps.Keys(shard.tables[table]))
	deleteRows()
	deletedKeys := slices.DeleteFunc(earlierKeys, func(key string) bool { return shard.tables[table][key] != nil })
	return &tombstoneCounter{memoryShard: shard, table: table, deletedKeys: deletedKeys}
}

func (c *tombstoneCounter) ReadSnapshot(read func(journal.Reader) error) error { return read(c) }

func (c *tombstoneCounter) Get(table journal.Table, key []byte) ([]byte, bool, error) {
	if table == c.table && slices.Contains(c.deletedKeys, string(key)) {
		c.visitCount++
	}
	return c.memoryShard.Get(table, key)
}

func (c *tombstoneCounter) NewIterator(table journal.Table, lower, upper []byte) (journal.Iterator, error) {
	iterator, err := c.memoryShard.NewIterator(table, lower, upper)
	if err != nil || table != c.table {
		return iterator, err
	}
	skipped := keys.Span{Start: lower, End: upper}
	if iterator.First() {
		skipped.End = iterator.Key()
	}
	for _, key := range c.deletedKeys {
		if skipped.Contains([]byte(key)) {
			c.visitCount++
		}
	}
	return iterator, nil
}

func TestKnownIssueEachExpiryVisitsTheDeletedNewerVersions(t *testing.T) {
	t.Parallel()
	const deletedCount, expiredCount, retainedCount = 100, 20, 3
	model := newVersionModel(t, 1)
	model.versioning = enabled
	for range deletedCount + 1 + retainedCount + expiredCount {
		model.put("key", 0, false)
	}
	counter := trackDeletions(model.memoryShard, metadata.VersionTable, func() {
		for range deletedCount {
			model.remove("key", model.versions["key"][0].id)
		}
	})
	require.Len(t, counter.deletedKeys, deletedCount)

	entry := metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: 1, Watermark: model.lastSequence})
	for _, expired := range model.versions["key"][1+retainedCount:] {
		version := model.readVersion("key", expired.id)
		model.lastSequence++
		entry = metadata.AppendCommand(entry, &metadata.Command{
			Operation: metadata.Operation_OPERATION_EXPIRE_VERSION, Key: encodeTestKey("key"), VersionId: expired.id,
			RetainedCount: retainedCount, Conditions: &metadata.Conditions{WriteId: version.WriteId, Revision: version.Revision},
			Sequence: model.lastSequence, ProtocolVersion: metadata.CommandVersion, Versioning: enabled, BucketGeneration: 2 * model.lastSequence,
		})
	}
	result, err := model.state.Apply(counter, entry)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]metadata.Status{metadata.Status_STATUS_OK}, expiredCount), result.(*metadata.CommitResponse).Statuses)
	var violation error
	if counter.visitCount > 2*deletedCount {
		violation = fmt.Errorf("one entry of %d commands visited %d deleted rows %d times in all", expiredCount, deletedCount, counter.visitCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// Pebble steps over every earlier write of a key when it reads a deleted one. Each 404 in a versioned bucket makes this query.
func TestKnownIssueEachReadOfADeleteMarkerVisitsTheDeletedRow(t *testing.T) {
	t.Parallel()
	const readCount = 20
	model := newVersionModel(t, 1)
	model.versioning = enabled
	model.put("key", 0, false)
	counter := trackDeletions(model.memoryShard, metadata.MainTable, func() { model.delete("key") })
	require.Len(t, counter.deletedKeys, 1)
	for range readCount {
		response, err := model.state.Read(counter, &metadata.ReadRequest{Query: metadata.Query_QUERY_VERSION, Key: encodeTestKey("key")})
		require.NoError(t, err)
		version := &metadata.Object{}
		require.NoError(t, metadata.DecodeRecord(response.Value, version))
		require.True(t, version.IsDeleteMarker)
	}
	var violation error
	if counter.visitCount > 1 {
		violation = fmt.Errorf("%d reads of a delete marker visited the deleted row %d times", readCount, counter.visitCount)
	}
	knownissue.ExpectFailure(t, violation)
}
