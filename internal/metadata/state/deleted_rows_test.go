package state

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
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

func TestEntryOfExpiriesVisitsTheDeletedNewerVersionsOnce(t *testing.T) {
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

	var commands []*metadata.Command
	for _, expired := range model.versions["key"][1+retainedCount:] {
		commands = append(commands, model.newExpiry(expired.id, retainedCount))
	}
	require.Equal(t, slices.Repeat([]metadata.Status{metadata.Status_STATUS_OK}, expiredCount), model.applyEntry(counter, commands...))
	require.LessOrEqual(t, counter.visitCount, deletedCount)
}

func TestExpiryCountsTheRetainedVersionsAgainAfterAnyChangeOfThem(t *testing.T) {
	t.Parallel()
	const retainedCount = 2
	for name, newRemoval := range map[string]func(*versionModel, []byte) *metadata.Command{
		"rule without a count": func(m *versionModel, id []byte) *metadata.Command { return m.newExpiry(id, 0) },
		"deletion": func(_ *versionModel, id []byte) *metadata.Command {
			return &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey("key"), VersionId: id}
		},
	} {
		model := newVersionModel(t, 1)
		model.versioning = enabled
		for range 1 + retainedCount + 2 {
			model.put("key", 0, false)
		}
		versions := model.versions["key"]
		actual := model.applyEntry(model.memoryShard,
			model.newExpiry(versions[4].id, retainedCount), newRemoval(model, versions[1].id), model.newExpiry(versions[3].id, retainedCount))
		require.Equal(t, []metadata.Status{metadata.Status_STATUS_OK, metadata.Status_STATUS_OK, metadata.Status_STATUS_PRECONDITION_FAILED}, actual, name)
	}
}

func (m *versionModel) newExpiry(id []byte, retainedCount uint32) *metadata.Command {
	version := m.readVersion("key", id)
	return &metadata.Command{
		Operation: metadata.Operation_OPERATION_EXPIRE_VERSION, Key: encodeTestKey("key"), VersionId: id,
		RetainedCount: retainedCount, Conditions: &metadata.Conditions{WriteId: version.WriteId, Revision: version.Revision},
	}
}

func (m *versionModel) applyEntry(batch journal.Batch, commands ...*metadata.Command) []metadata.Status {
	entry := metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: 1, Watermark: m.lastSequence})
	for _, command := range commands {
		m.lastSequence++
		command.Sequence, command.BucketGeneration = m.lastSequence, 2*m.lastSequence
		command.ProtocolVersion, command.Versioning = metadata.CommandVersion, enabled
		entry = metadata.AppendCommand(entry, command)
	}
	result, err := m.state.Apply(batch, entry)
	require.NoError(m.t, err)
	return result.(*metadata.CommitResponse).Statuses
}

// Pebble steps over every earlier write of a key when it reads a deleted one. Each 404 in a versioned bucket makes this query.
func TestReadOfADeleteMarkerDoesNotVisitTheDeletedRow(t *testing.T) {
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
	require.Zero(t, counter.visitCount)
}
