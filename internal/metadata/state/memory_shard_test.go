package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const localTable = journal.TableCount

// memoryShard is a journal.Batch over maps. It lets a test choose the exact order of commands,
// restarts and splits.
type memoryShard struct {
	t      *testing.T
	shard  *topology.Shard
	tables [journal.TableCount + 1]map[string][]byte
	state  *Machine
	// readCount and writeCount count operations on rows of any table.
	readCount, writeCount int
	// stepCount counts the moves of iterators.
	stepCount int
	// onRead, if set, runs once before the operation that makes readCount reach onReadAt.
	onRead   func()
	onReadAt int
	// lastSequence is the sequence number of the last command of applyAt.
	lastSequence uint64
	// protocolVersion is that of the commands of applyAt.
	protocolVersion uint32
}

func newMemoryShard(t *testing.T) *memoryShard {
	shard := &memoryShard{t: t, protocolVersion: metadata.TimeFloorVersion, shard: &topology.Shard{Id: 1}}
	for table := range shard.tables {
		shard.tables[table] = make(map[string][]byte)
	}
	shard.reopen()
	return shard
}

// reopen loads the state machine from the rows, as a restart or a snapshot does.
func (m *memoryShard) reopen() {
	var err error
	m.state, err = Load(m)
	require.NoError(m.t, err)
}

func (m *memoryShard) split(key []byte) (right *memoryShard) {
	right = &memoryShard{t: m.t, lastSequence: m.lastSequence, protocolVersion: m.protocolVersion, shard: &topology.Shard{Id: m.shard.Id + 1, StartKey: key, EndKey: m.shard.EndKey}}
	m.shard = &topology.Shard{Id: m.shard.Id, StartKey: m.shard.StartKey, EndKey: key}
	for table := range m.tables {
		right.tables[table] = maps.Clone(m.tables[table])
	}
	m.reopen()
	right.reopen()
	return right
}

// mergeIntoEmptyShard returns a neighbor without a history that has absorbed m.
func (m *memoryShard) mergeIntoEmptyShard() *memoryShard {
	merged := newMemoryShard(m.t)
	merged.lastSequence, merged.protocolVersion = m.lastSequence, m.protocolVersion
	copy(merged.tables[:localTable], m.tables[:localTable])
	require.NoError(m.t, merged.state.MergeLocal(merged, m))
	merged.reopen()
	return merged
}

func (m *memoryShard) applyBatch(header *metadata.CommandBatch, commands ...*metadata.Command) *metadata.CommitResponse {
	header.FormatVersion = metadata.FormatVersion
	batch := metadata.EncodeMessage(header)
	for _, command := range commands {
		batch = metadata.AppendCommand(batch, command)
	}
	result, err := m.state.Apply(m, batch)
	require.NoError(m.t, err)
	require.NoError(m.t, m.state.Flush(m))
	return result.(*metadata.CommitResponse)
}

// apply uses session 1 and the sequence number in command.
func (m *memoryShard) apply(command *metadata.Command) metadata.Status {
	return m.applyBatch(&metadata.CommandBatch{SessionId: 1}, command).Statuses[0]
}

func (m *memoryShard) read(request *metadata.ReadRequest) *metadata.ReadResponse {
	response, err := m.state.Read(m, request)
	require.NoError(m.t, err)
	return response
}

func (m *memoryShard) countRead() {
	if m.readCount++; m.onRead != nil && m.readCount >= m.onReadAt {
		onRead := m.onRead
		m.onRead = nil
		onRead()
	}
}

func (m *memoryShard) checkRange(table journal.Table, key []byte) error {
	if table != localTable && !m.shard.Contains(key) {
		return fmt.Errorf("key %q is outside shard %d", key, m.shard.Id)
	}
	return nil
}

func (m *memoryShard) Shard() *topology.Shard { return m.shard }

func (m *memoryShard) Get(table journal.Table, key []byte) ([]byte, bool, error) {
	m.countRead()
	value, found := m.tables[table][string(key)]
	return bytes.Clone(value), found, m.checkRange(table, key)
}

func (m *memoryShard) Set(table journal.Table, key, value []byte) error {
	m.writeCount++
	m.tables[table][string(key)] = bytes.Clone(value)
	return m.checkRange(table, key)
}

func (m *memoryShard) Delete(table journal.Table, key []byte) error {
	m.writeCount++
	delete(m.tables[table], string(key))
	return m.checkRange(table, key)
}

func (m *memoryShard) DeleteRange(table journal.Table, lower, upper []byte) error {
	span := keys.Span{Start: lower, End: upper}
	maps.DeleteFunc(m.tables[table], func(key string, _ []byte) bool { return span.Contains([]byte(key)) })
	return nil
}

func (m *memoryShard) GetLocal(key []byte) ([]byte, bool, error) { return m.Get(localTable, key) }
func (m *memoryShard) SetLocal(key, value []byte) error          { return m.Set(localTable, key, value) }
func (m *memoryShard) DeleteLocal(key []byte) error              { return m.Delete(localTable, key) }

func (m *memoryShard) ScanLocal(prefix []byte, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(m.tables[localTable])) {
		if strings.HasPrefix(key, string(prefix)) {
			if err := visit([]byte(key), m.tables[localTable][key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadSnapshot leaves the writes of onRead out of the snapshot.
func (m *memoryShard) ReadSnapshot(read func(journal.Reader) error) error {
	if m.onRead == nil {
		return read(m)
	}
	snapshot := *m
	for table, rows := range m.tables {
		snapshot.tables[table] = maps.Clone(rows)
	}
	m.onRead = nil
	err := read(&snapshot)
	m.onRead, m.readCount = snapshot.onRead, snapshot.readCount
	return err
}

func (m *memoryShard) NewIterator(table journal.Table, lower, upper []byte) (journal.Iterator, error) {
	m.countRead()
	span := routing.GetSpan(m.shard).Intersect(keys.Span{Start: lower, End: upper})
	rows := maps.Clone(m.tables[table])
	maps.DeleteFunc(rows, func(key string, _ []byte) bool { return !span.Contains([]byte(key)) })
	return &memoryIterator{shard: m, rows: rows, keys: slices.Sorted(maps.Keys(rows))}, nil
}

type memoryIterator struct {
	shard *memoryShard
	rows  map[string][]byte
	keys  []string
	index int
}

func (i *memoryIterator) moveTo(index int) bool {
	i.shard.stepCount++
	i.index = index
	return i.Valid()
}

func (i *memoryIterator) SeekGE(key []byte) bool {
	index, _ := slices.BinarySearch(i.keys, string(key))
	return i.moveTo(index)
}

func (i *memoryIterator) SeekLT(key []byte) bool {
	i.SeekGE(key)
	return i.moveTo(i.index - 1)
}

func (i *memoryIterator) First() bool                  { return i.moveTo(0) }
func (i *memoryIterator) Last() bool                   { return i.moveTo(len(i.keys) - 1) }
func (i *memoryIterator) Next() bool                   { return i.moveTo(i.index + 1) }
func (i *memoryIterator) Valid() bool                  { return i.index >= 0 && i.index < len(i.keys) }
func (i *memoryIterator) Key() []byte                  { return []byte(i.keys[i.index]) }
func (i *memoryIterator) ValueAndErr() ([]byte, error) { return i.rows[i.keys[i.index]], nil }
func (i *memoryIterator) Error() error                 { return nil }
func (i *memoryIterator) Close() error                 { return nil }
