package compaction

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	bucketName   = "lake"
	testInterval = time.Second
	waitTimeout  = 30 * time.Second
)

// fixture joins a cluster of extent stores and a cluster of metadata shards, node by node.
type fixture struct {
	t       *testing.T
	extents *extenttest.Cluster
	shards  *metadatatest.Cluster
	gateway *metadatatest.Gateway
	bucket  *metadata.Bucket
	records *interceptedMetadata
	// stopCompaction is idempotent.
	stopCompaction func()
	lossState      atomic.Value
	// rewrittenID is the extent for which Config.NeedsRewrite holds.
	rewrittenID atomic.Uint64
	// tuneConfig, if not nil, changes the configuration of each service.
	tuneConfig func(*Config)
	// expected holds the content of each live key.
	expected map[string][]byte
}

// interceptedMetadata uses the extent table of the extent stores, and reports the steps of compaction.
type interceptedMetadata struct {
	*metadataclient.Client
	table  *extenttest.Table
	onStep atomic.Pointer[func(ctx context.Context, step string) error]
}

func (m *interceptedMetadata) runStep(ctx context.Context, name string, step func() error) error {
	onStep := m.onStep.Load()
	if onStep == nil {
		return step()
	}
	if err := (*onStep)(ctx, "before "+name); err != nil {
		return err
	}
	if err := step(); err != nil {
		return err
	}
	return (*onStep)(ctx, "after "+name)
}

func (m *interceptedMetadata) ScanExtents(_ context.Context, _ *topology.Shard, visit func(*extent.Row) error) error {
	for _, row := range m.table.ListRows() {
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

func (m *interceptedMetadata) GetExtentSample(ctx context.Context, id extent.ID) (*extent.Sample, error) {
	row, _ := m.table.GetExtent(ctx, id) // An absent row has an empty sample.
	return &extent.Sample{Frames: row.GetSample().GetFrames()}, nil
}

func (m *interceptedMetadata) GetExtent(ctx context.Context, id extent.ID) (*extent.Row, error) {
	return m.table.GetExtent(ctx, id)
}

func (m *interceptedMetadata) UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error {
	return m.runStep(ctx, "deletion", func() error { return m.table.UpdateExtent(ctx, id, update) })
}

func (m *interceptedMetadata) FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) (isLive []bool, err error) {
	err = m.runStep(ctx, "fence", func() (err error) {
		isLive, err = m.Client.FenceAndFindLiveFrames(ctx, id, frames)
		return err
	})
	return isLive, err
}

func (m *interceptedMetadata) MoveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, segments []*extent.Segment) error {
	return m.runStep(ctx, "move", func() error { return m.Client.MoveFrames(ctx, id, frames, segments) })
}

// runInCluster runs test in virtual time, with compaction not started yet.
func runInCluster(t *testing.T, test func(t *testing.T, f *fixture)) {
	metadatatest.RunInModes(t, func(t *testing.T, mode coherence.Mode) {
		splits := metadata.InitialSplitKeys()
		f := &fixture{t: t, expected: make(map[string][]byte)}
		f.lossState.Store(references.LossNone)
		f.shards = metadatatest.Start(t, metadatatest.Config{SplitKeys: [][]byte{splits[0], splits[2]}, Coherence: mode})
		f.extents, f.gateway = extenttest.Start(t), f.shards.AddGateway()
		f.records = &interceptedMetadata{Client: f.shards.AddGateway().Client, table: f.extents.Table}
		var err error
		f.bucket, err = f.gateway.CreateBucket(t.Context(), bucketName)
		require.NoError(t, err)
		f.startWriters()
		test(t, f)
	})
}

func (f *fixture) startWriters() {
	for _, node := range f.extents.Nodes {
		node.StartWriter(writer.Config{MaxExtentAge: 2 * time.Second})
	}
}

func (f *fixture) getConfig(index int) Config {
	node := f.extents.Nodes[index]
	return Config{
		Transport: node.Transport, View: node.View, Clock: node.Clock, Metadata: f.records, Writer: node.Writer,
		GetStore: func() *journal.Store { return f.shards.Nodes[index].Store },
		Interval: testInterval,

		GetLossState:     func(context.Context) references.LossState { return f.lossState.Load().(references.LossState) },
		NeedsRewrite:     func(row *extent.Row) bool { return row.Id == f.rewrittenID.Load() && !row.IsUnreferenced() },
		ReadCommittedMap: func(context.Context) (*topology.Map, error) { return node.View.Snapshot().Map, nil },
	}
}

// newServices makes every node a worker, and starts no pass.
func (f *fixture) newServices() (services []*Service) {
	for index := range f.extents.Nodes {
		config := f.getConfig(index)
		if f.tuneConfig != nil {
			f.tuneConfig(&config)
		}
		services = append(services, NewService(config))
	}
	return services
}

// newReclaimer returns a service on which reclaimExtent can be called.
func (f *fixture) newReclaimer() *Service {
	service := f.newServices()[1]
	service.workers.Go(service.pollPins)
	f.t.Cleanup(func() {
		service.cancel()
		service.workers.Wait()
	})
	return service
}

func (f *fixture) startCompaction() {
	ctx, cancel := context.WithCancel(f.t.Context())
	var services sync.WaitGroup
	for _, service := range f.newServices() {
		services.Go(func() { service.Run(ctx) })
	}
	f.stopCompaction = func() {
		cancel()
		services.Wait()
	}
	f.t.Cleanup(f.stopCompaction)
}

// findCandidate examines row as a pass does, and returns nil if it does not qualify.
func (f *fixture) findCandidate(service *Service, row *extent.Row) (found *candidate) {
	batch := service.newExaminationBatch(0, func(next *candidate) error {
		found = next
		return nil
	})
	require.NoError(f.t, batch.addRow(row))
	require.NoError(f.t, batch.flushRows())
	return found
}

// pauseAt blocks the first goroutine that reaches step until resume is called or its context ends.
func (f *fixture) pauseAt(step string) (waitForPause, resume func()) {
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	onStep := func(ctx context.Context, actual string) error {
		if actual == step && isPaused.CompareAndSwap(false, true) {
			select {
			case <-resumed:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
	f.records.onStep.Store(&onStep)
	return func() { f.extents.WaitUntil(waitTimeout, isPaused.Load) }, sync.OnceFunc(func() { close(resumed) })
}

// pendingWrite is durable bytes that no record references yet.
type pendingWrite struct {
	key     string
	data    []byte
	part    *metadata.Part
	written *writer.Written
}

func (w *pendingWrite) getExtent() extent.ID { return extent.ID(w.part.Segments[0].ExtentId) }

func (f *fixture) writeBytes(key string, size int) *pendingWrite {
	object := extenttest.NewObject(size)
	owner := extent.Owner{BucketID: f.bucket.Id, Key: key, WriteID: object.Owner.WriteID}
	written, err := f.extents.Nodes[0].Writer.WriteBytes(f.t.Context(), owner, object.Data)
	require.NoError(f.t, err)
	return &pendingWrite{key, object.Data, &metadata.Part{WriteId: owner.WriteID[:], Size: uint64(size), Segments: written.Segments}, written}
}

func (f *fixture) commitWrite(write *pendingWrite) error {
	defer write.written.Release()
	object := &metadata.Object{WriteId: write.part.WriteId, Size: write.part.Size, Parts: []*metadata.Part{write.part}}
	err := f.gateway.PutObject(f.t.Context(), f.bucket, write.key, object, nil)
	if err == nil {
		f.expected[write.key] = write.data
	}
	return err
}

func (f *fixture) putObject(key string, size int) extent.ID {
	write := f.writeBytes(key, size)
	require.NoError(f.t, f.commitWrite(write))
	return write.getExtent()
}

func (f *fixture) deleteObject(key string) {
	require.NoError(f.t, f.gateway.DeleteObject(f.t.Context(), bucketName, key, nil))
	delete(f.expected, key)
}

// requireContent reads every live key through the record cache.
func (f *fixture) requireContent() {
	f.t.Helper()
	for key, expected := range f.expected {
		object, err := f.gateway.GetObject(f.t.Context(), bucketName, key)
		require.NoError(f.t, err)
		parts, err := f.gateway.ReadParts(f.t.Context(), bucketName, key, object, 0, object.Size)
		require.NoError(f.t, err)
		var actual []byte
		for _, part := range parts {
			stream := f.extents.Nodes[4].Reader.Open(f.t.Context(), extent.WriteID(part.WriteId), part.Segments, 0, int64(part.Size))
			data, err := extenttest.ReadStream(stream)
			require.NoError(f.t, err, "key %s", key)
			actual = append(actual, data...)
		}
		require.Equal(f.t, expected, actual, "key %s", key)
	}
}

func (f *fixture) hasRow(id extent.ID) bool {
	_, err := f.extents.Table.GetExtent(f.t.Context(), id)
	return err == nil
}

func (f *fixture) countReplicas(id extent.ID) (count int) {
	for _, node := range f.extents.Nodes {
		for disk := range node.Disks {
			if f.extents.ReadReplica(disk, id) != nil {
				count++
			}
		}
	}
	return count
}

func (f *fixture) waitUntilReclaimed(id extent.ID) {
	f.t.Helper()
	f.extents.WaitUntil(waitTimeout, func() bool { return !f.hasRow(id) && f.countReplicas(id) == 0 })
}

func (f *fixture) waitUntilClosed(id extent.ID) {
	f.t.Helper()
	f.extents.WaitUntil(waitTimeout, func() bool { return f.extents.GetRow(id).State == extent.State_STATE_CLOSED })
}
