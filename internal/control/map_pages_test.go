package control

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func buildLongKey(index int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(index)), make([]byte, 1025)...)
}

func buildMapWithLongKeys(shardCount int) *topology.Map {
	clusterMap := &topology.Map{
		Version: 1, Nodes: []*topology.Node{{Id: 1}}, AccessKeys: []*topology.AccessKey{{Id: "key"}},
	}
	for index := range shardCount {
		clusterMap.Shards = append(clusterMap.Shards, &topology.Shard{Id: uint64(index + 1), StartKey: buildLongKey(2 * index), EndKey: buildLongKey(2*index + 2)})
	}
	return clusterMap
}

// splitMappedShard returns the map after a split of the shard that buildMapWithLongKeys put at index.
func splitMappedShard(base *topology.Map, index int) *topology.Map {
	next := base.CloneSharingShards()
	next.Version++
	for half := range 2 {
		start := 2*index + half
		updateDirectory(next, &topology.Shard{Id: uint64(index + 1 + half<<32), Generation: 1, StartKey: buildLongKey(start), EndKey: buildLongKey(start + 1)})
	}
	return next
}

type fakeRootRow struct {
	version uint64
	value   []byte
}

// fakeRootTable holds each deletion back until applyDeletions, like a controller that is paused.
type fakeRootTable struct {
	mutex        sync.Mutex
	rows         map[string]fakeRootRow
	deletions    map[string]uint64
	writtenBytes int
}

func newFakeRootTable() *fakeRootTable {
	return &fakeRootTable{rows: map[string]fakeRootRow{}, deletions: map[string]uint64{}}
}

func (f *fakeRootTable) GetRootRow(_ context.Context, name string) ([]byte, uint64, error) {
	return f.rows[name].value, f.rows[name].version, nil
}

func (f *fakeRootTable) SwapRootRow(ctx context.Context, name string, expectedVersion uint64, value []byte) (uint64, error) {
	return expectedVersion + 1, f.SwapMapPage(ctx, name, expectedVersion, expectedVersion+1, value)
}

func (f *fakeRootTable) ListMapPages(context.Context) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for name, row := range f.rows {
		versions[name] = row.version
	}
	delete(versions, mapRowName)
	return versions, nil
}

func (f *fakeRootTable) GetMapPage(_ context.Context, hash string) ([]byte, error) {
	return f.rows[hash].value, nil
}

func (f *fakeRootTable) SwapMapPage(_ context.Context, hash string, expectedVersion, newVersion uint64, content []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case len(content) > journal.MaxCommandBytes:
		return errors.New("the command is too large")
	case f.rows[hash].version != expectedVersion:
		return metadata.ErrConflict
	case newVersion == 0:
		f.deletions[hash] = expectedVersion
	default:
		f.rows[hash] = fakeRootRow{newVersion, content}
		f.writtenBytes += len(content)
	}
	return nil
}

func (f *fakeRootTable) applyDeletions() {
	for hash, expectedVersion := range f.deletions {
		if f.rows[hash].version == expectedVersion {
			delete(f.rows, hash)
		}
	}
}

func (f *fakeRootTable) readMap(t *testing.T) *storedMap {
	stored, err := readStoredMap(t.Context(), f)
	require.NoError(t, err)
	return stored
}

func (f *fakeRootTable) commitMap(t *testing.T, next *topology.Map) {
	require.NoError(t, f.readMap(t).replaceMap(t.Context(), next, nil))
	f.requireMap(t, next)
}

func (f *fakeRootTable) requireMap(t *testing.T, expected *topology.Map) {
	actual, err := f.readMap(t).loadMap(t.Context(), topology.Pages{})
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual))
}

func TestSplitRewritesAFractionOfTheStoredMap(t *testing.T) {
	table, base := newFakeRootTable(), buildMapWithLongKeys(7400)
	table.commitMap(t, base)
	table.writtenBytes = 0
	table.commitMap(t, splitMappedShard(base, 10))
	t.Logf("a split wrote %d of %d bytes", table.writtenBytes, base.SizeVT())
	require.Less(t, table.writtenBytes, base.SizeVT()/50)
}

func TestDeposedControllerCannotDamageTheStoredMap(t *testing.T) {
	table, base := newFakeRootTable(), buildMapWithLongKeys(200)
	table.commitMap(t, base)
	deposed := table.readMap(t)
	table.commitMap(t, splitMappedShard(base, 10))
	require.ErrorIs(t, deposed.replaceMap(t.Context(), splitMappedShard(base, 150), nil), metadata.ErrConflict)

	// This map needs the page whose deletion is pending.
	restored := base.CloneVT()
	restored.Version = 3
	table.commitMap(t, restored)
	table.applyDeletions()
	table.requireMap(t, restored)
	require.Equal(t, 1+len(topology.Paginate(restored, nil).Pages), len(table.rows), "no unused page remains")
}

func TestMapThatRelease1StoredInOneRowIsReadAndReplaced(t *testing.T) {
	table, expected := newFakeRootTable(), buildMapWithLongKeys(200)
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)
	_, err = table.SwapRootRow(t.Context(), mapRowName, 0, encoded)
	require.NoError(t, err)
	table.requireMap(t, expected)

	expected = splitMappedShard(expected, 100)
	table.commitMap(t, expected)
	table.requireMap(t, expected)
}

// 62,000 shards on 1,000 nodes correspond to 7,400 on 120.
func TestMapLargerThanAFrameIsTransferredWhileItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := rpc.NewTransport(rpc.Config{AdvertiseAddress: "source", Token: "token"})
		require.NoError(t, err)
		defer transport.Close()
		offered := buildMapWithLongKeys(62_000)
		require.Greater(t, offered.SizeVT(), rpc.MaxMessageBytes)
		view := topology.NewView(1, offered)
		NewDiscovery(Config{Transport: transport, View: view, KeyLease: NewKeyLease(clock.System{}), CappedClock: &CappedClock{Clock: clock.System{}}})
		response, err := discoveryMethod.Call(t.Context(), transport, "source", &DiscoveryRequest{AcceptsPages: true})
		require.NoError(t, err)

		expected := splitMappedShard(offered, 30_000)
		view.Update(expected)
		actual, err := receiveMap(t.Context(), transport, nil, response.Map, response.MapOffer)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual))
	})
}

// changingRootTable calls changeMap before it answers the first read of a page.
type changingRootTable struct {
	*fakeRootTable
	changeMap func()
}

func (c changingRootTable) GetMapPage(ctx context.Context, hash string) ([]byte, error) {
	c.changeMap()
	return c.fakeRootTable.GetMapPage(ctx, hash)
}

func TestCommittedMapIsReadWhileAChangeDeletesItsPages(t *testing.T) {
	table, base := newFakeRootTable(), buildMapWithLongKeys(200)
	table.commitMap(t, base)
	expected, view := splitMappedShard(base, 10), topology.NewView(1, &topology.Map{})
	actual, err := ReadCommittedMap(t.Context(), changingRootTable{table, sync.OnceFunc(func() {
		table.commitMap(t, expected)
		table.applyDeletions()
	})}, view)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual))

	delete(table.rows, string(table.readMap(t).manifest.PageHashes[0]))
	_, err = ReadCommittedMap(t.Context(), table, view)
	require.ErrorContains(t, err, "of the cluster map is missing")
}
