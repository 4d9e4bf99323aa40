package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const (
	unversioned = metadata.Versioning_VERSIONING_UNSPECIFIED
	enabled     = metadata.Versioning_VERSIONING_ENABLED
	suspended   = metadata.Versioning_VERSIONING_SUSPENDED
)

const entryFormat = "%q %x marker=%t latest=%t tags=%s"

// modelFrame is the only frame of a part. No other frame is ever in its extent.
type modelFrame struct {
	key      string
	writeID  []byte
	extentID uint64
}

type modelVersion struct {
	id       []byte
	isMarker bool
	tags     string
	// frames is shared with the versions that have the same bytes.
	frames []*modelFrame
}

// versionModel sends commands to a shard, and has the versions that S3 would have.
type versionModel struct {
	*memoryShard
	random     *rand.Rand
	versioning metadata.Versioning
	// hasVersioned is set once the shard has added a version with versioning.
	hasVersioned bool
	// versions has the newest first.
	versions   map[string][]*modelVersion
	frames     []*modelFrame
	lastNumber uint64
}

func newVersionModel(t *testing.T, seed uint64) *versionModel {
	return &versionModel{memoryShard: newMemoryShard(t), random: rand.New(rand.NewPCG(seed, 0)), versions: make(map[string][]*modelVersion)}
}

func (m *versionModel) newNumber() uint64 {
	m.lastNumber++
	return m.lastNumber
}

func (m *versionModel) newID(size int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, size-8), m.newNumber())
}

func (m *versionModel) send(operation metadata.Operation, key string, command *metadata.Command) metadata.Status {
	m.lastSequence++
	command.Operation, command.Key, command.Sequence, command.ProtocolVersion = operation, encodeTestKey(key), m.lastSequence, metadata.CommandVersion
	if operations[operation].scope == scopeBucket {
		command.Versioning, command.BucketGeneration = m.versioning, 2*m.lastSequence
	}
	return m.applyBatch(&metadata.CommandBatch{SessionId: 1, Watermark: m.lastSequence}, command).Statuses[0]
}

func (m *versionModel) run(operation metadata.Operation, key string, command *metadata.Command) {
	require.Equal(m.t, metadata.Status_STATUS_OK, m.send(operation, key, command), "%v", command)
}

// drawTime imitates clocks that differ by two seconds.
func (m *versionModel) drawTime() int64 {
	return 1e12 + 300*int64(m.lastSequence) + m.random.Int64N(2000)
}

func (m *versionModel) newParts(key string, count int) (frames []*modelFrame, parts []*metadata.Part) {
	for index := range count {
		frame := &modelFrame{key, m.newID(metadata.ObjectIDSize), m.newNumber()}
		frames, parts = append(frames, frame), append(parts, &metadata.Part{
			WriteId: frame.writeID, Size: 1, Offset: uint64(index), Number: uint32(index + 1), Segments: []*extent.Segment{{ExtentId: frame.extentID, Length: 1}},
		})
	}
	m.frames = append(m.frames, frames...)
	return frames, parts
}

func (m *versionModel) removeFromModel(key string, id []byte) {
	m.versions[key] = slices.DeleteFunc(m.versions[key], func(version *modelVersion) bool { return bytes.Equal(version.id, id) })
}

func (m *versionModel) addToModel(key string, added *modelVersion) {
	if m.hasVersioned = m.hasVersioned || m.versioning != unversioned; m.versioning != enabled {
		added.id = metadata.NullVersionID
		m.removeFromModel(key, added.id)
	}
	if m.hasVersioned || !added.isMarker {
		m.versions[key] = slices.Insert(m.versions[key], 0, added)
	}
}

func (m *versionModel) put(key string, partCount int, isExternal bool) {
	frames, parts := m.newParts(key, partCount)
	object, command := &metadata.Object{Size: uint64(partCount), WriteId: m.newID(metadata.ObjectIDSize), ModifiedTime: m.drawTime(), Parts: parts}, &metadata.Command{}
	if isExternal {
		command.Parts, object.Parts, object.ExternalPartCount = parts, nil, uint32(partCount)
	}
	command.Value, command.GatewayTime = metadata.EncodeRecord(object), object.ModifiedTime
	m.run(metadata.Operation_OPERATION_PUT_OBJECT, key, command)
	m.addToModel(key, &modelVersion{id: object.WriteId, frames: frames})
}

func (m *versionModel) upload(key string, partOperation metadata.Operation) {
	frames, parts := m.newParts(key, 2)
	uploadID, object := m.newID(8), &metadata.Object{Size: 2, WriteId: m.newID(metadata.ObjectIDSize), ModifiedTime: m.drawTime()}
	m.run(metadata.Operation_OPERATION_CREATE_UPLOAD, key, &metadata.Command{UploadId: uploadID, Value: metadata.EncodeRecord(&metadata.Upload{Id: uploadID})})
	for _, part := range parts {
		m.run(partOperation, key, &metadata.Command{UploadId: uploadID, PartNumber: part.Number, Value: metadata.EncodeRecord(part)})
	}
	m.run(metadata.Operation_OPERATION_COMPLETE_UPLOAD, key, &metadata.Command{UploadId: uploadID, Parts: parts, Value: metadata.EncodeRecord(object), GatewayTime: object.ModifiedTime})
	m.addToModel(key, &modelVersion{id: object.WriteId, frames: frames})
}

func (m *versionModel) delete(key string) {
	command := &metadata.Command{GatewayTime: m.drawTime()}
	if m.versioning != unversioned {
		command.NewWriteId = m.newID(metadata.MarkerIDSize)
	}
	m.run(metadata.Operation_OPERATION_DELETE_OBJECT, key, command)
	m.addToModel(key, &modelVersion{id: command.NewWriteId, isMarker: true})
}

func (m *versionModel) remove(key string, id []byte) {
	m.run(metadata.Operation_OPERATION_DELETE_OBJECT, key, &metadata.Command{VersionId: id, GatewayTime: m.drawTime()})
	m.removeFromModel(key, id)
}

func (m *versionModel) restore(key string, source *modelVersion) {
	stored := m.readVersion(key, source.id)
	update := &metadata.Object{WriteId: stored.WriteId, Revision: stored.Revision, Tags: []byte("restored"), ModifiedTime: m.drawTime()}
	command := &metadata.Command{VersionId: source.id, NewWriteId: m.newID(metadata.ObjectIDSize), Value: metadata.EncodeRecord(update), GatewayTime: update.ModifiedTime}
	m.run(metadata.Operation_OPERATION_SET_ATTRIBUTES, key, command)
	m.addToModel(key, &modelVersion{id: command.NewWriteId, tags: "restored", frames: source.frames})
}

func (m *versionModel) readVersion(key string, id []byte) *metadata.Object {
	version := &metadata.Object{}
	response := m.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_VERSION, Key: encodeTestKey(key), VersionId: id, BucketGeneration: 1 << 60})
	require.NoError(m.t, metadata.DecodeRecord(response.Value, version), "version %x of %q: %v", id, key, response.Status)
	return version
}

func (m *versionModel) locate(frame *modelFrame, writeID []byte) (row []byte, isLive bool) {
	objectKey := encodeTestKey(frame.key)
	response := m.read(&metadata.ReadRequest{
		Query: metadata.Query_QUERY_LIVENESS, Key: objectKey, ExtentId: frame.extentID, Frames: []*metadata.FrameQuery{{Key: objectKey, WriteId: writeID}},
	})
	return response.RowLocators[0], response.IsLive[0]
}

// move acts as compaction does, and runs concurrent between its first lookup and its first command.
func (m *versionModel) move(frame *modelFrame, concurrent func()) {
	segment := &extent.Segment{ExtentId: m.newNumber(), Length: 1}
	for round := range 3 {
		row, isLive := m.locate(frame, frame.writeID)
		if !isLive {
			return
		}
		if round == 0 {
			concurrent()
		}
		operation := metadata.Operation_OPERATION_MOVE_SEGMENTS
		if len(row) > 0 {
			operation = metadata.Operation_OPERATION_MOVE_LOCATED_SEGMENTS
		}
		command := &metadata.Command{Moves: []*metadata.SegmentMove{{OldExtentId: frame.extentID, Segment: segment, Row: row}}}
		if m.send(operation, frame.key, command) == metadata.Status_STATUS_OK {
			frame.extentID = segment.ExtentId
			return
		}
	}
	require.Fail(m.t, "the move did not end")
}

func (m *versionModel) writeRandomly(key string) {
	var existing *modelVersion
	if versions := m.versions[key]; len(versions) > 0 {
		existing = versions[m.random.IntN(len(versions))*m.random.IntN(2)]
	}
	switch draw := m.random.IntN(14); {
	case draw < 2:
		m.put(key, m.random.IntN(3), false)
	case draw == 2:
		m.put(key, 3, true)
	case draw == 3:
		m.upload(key, metadata.Operation_OPERATION_PUT_PART)
	case draw == 4:
		m.upload(key, metadata.Operation_OPERATION_PUT_LONG_PART)
	case draw == 5 || existing == nil:
		m.delete(key)
	case draw < 11 || existing.isMarker:
		m.remove(key, existing.id)
	case draw < 13:
		m.restore(key, existing)
	default:
		existing.tags = fmt.Sprint(m.newNumber())
		m.run(metadata.Operation_OPERATION_SET_TAGS, key, &metadata.Command{VersionId: existing.id, Value: []byte(existing.tags)})
	}
}

func (m *versionModel) listVersions(limit uint32) (listed []string) {
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_VERSION_PAGE, Key: encodeTestKey(""), Limit: limit, BucketGeneration: 1 << 60}
	previousTime := int64(0)
	for len(request.Key) > 0 {
		response := m.read(request)
		for _, row := range response.Rows {
			version := &metadata.Object{}
			require.NoError(m.t, metadata.DecodeRecord(row.Value, version))
			require.True(m.t, version.IsLatest() || version.ModifiedTime <= min(previousTime, version.NoncurrentTime), "times of %q", row.Key)
			previousTime = version.ModifiedTime
			listed = append(listed, fmt.Sprintf(entryFormat, row.Key, version.GetVersionID(), version.IsDeleteMarker, version.IsLatest(), version.Tags))
		}
		request.Key = response.ResumeKey
	}
	return listed
}

func (m *versionModel) listReferencedExtents() (ids []uint64) {
	for request := (&metadata.ReadRequest{Query: metadata.Query_QUERY_REFERENCED_EXTENTS, Key: encodeTestKey(""), Limit: 4}); len(request.Key) > 0; {
		response := m.read(request)
		ids, request.Key = append(ids, response.ExtentIds...), response.ResumeKey
	}
	slices.Sort(ids)
	return ids
}

// check compares the listing, every version's segments, and the references with the model.
func (m *versionModel) check() {
	var expectedListing []string
	liveExtents := make(map[uint64]bool)
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		m.run(metadata.Operation_OPERATION_DROP_LAYOUT, key, &metadata.Command{})
		for index, version := range m.versions[key] {
			expectedListing = append(expectedListing, fmt.Sprintf(entryFormat, key, version.id, version.isMarker, index == 0, version.tags))
			stored := m.readVersion(key, version.id)
			if stored.ExternalPartCount > 0 {
				stored.Parts = m.read(&metadata.ReadRequest{
					Query: metadata.Query_QUERY_LAYOUT, Key: encodeTestKey(key), BucketGeneration: 1 << 60,
					WriteId: stored.WriteId, ContentId: stored.ContentId, Limit: stored.ExternalPartCount, Length: stored.Size,
				}).Parts
			}
			require.Len(m.t, stored.Parts, len(version.frames), "parts of version %x of %q", version.id, key)
			for partIndex, frame := range version.frames {
				require.Equal(m.t, frame.extentID, stored.Parts[partIndex].Segments[0].ExtentId, "version %x of %q", version.id, key)
				liveExtents[frame.extentID] = true
			}
		}
	}
	require.Equal(m.t, expectedListing, m.listVersions(1+m.random.Uint32N(4)))
	require.Equal(m.t, slices.Sorted(maps.Keys(liveExtents)), m.listReferencedExtents())
	m.frames = slices.DeleteFunc(m.frames, func(frame *modelFrame) bool {
		_, isLive := m.locate(frame, [][]byte{frame.writeID, nil, make([]byte, metadata.ObjectIDSize)}[m.random.IntN(3)])
		require.Equal(m.t, liveExtents[frame.extentID], isLive, "liveness of a frame of %q", frame.key)
		return !isLive
	})
	for _, value := range m.tables[metadata.VersionTable] {
		version := &metadata.Object{}
		require.NoError(m.t, metadata.DecodeRecord(value, version))
		require.Empty(m.t, metadata.GetExtentIDs(version.Parts...), "no reader looks for segments in the version table")
	}
}

func TestVersionsMatchAModelThroughMovesRestartsAndMerges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		m := newVersionModel(t, seed)
		for step := range 70 {
			key := []string{"a", "a\x00"}[m.random.IntN(2)]
			switch draw := m.random.IntN(20); {
			case step == 6:
				m.versioning = enabled
			case step > 6 && draw < 2:
				// A rebuild of the root shard can lose the configuration.
				m.versioning = []metadata.Versioning{enabled, enabled, enabled, suspended, unversioned}[m.random.IntN(5)]
			case draw == 2:
				m.memoryShard = m.split(encodeTestKey("")).mergeIntoEmptyShard()
			case draw < 8 && len(m.frames) > 0:
				frame := m.frames[len(m.frames)-1-m.random.IntN(len(m.frames))*m.random.IntN(2)]
				m.move(frame, func() { m.writeRandomly(frame.key) })
			default:
				m.writeRandomly(key)
			}
			m.check()
		}
		for key := range m.versions {
			for len(m.versions[key]) > 0 {
				m.remove(key, m.versions[key][0].id)
			}
		}
		m.check()
		m.run(metadata.Operation_OPERATION_CLOSE_BUCKET, "", &metadata.Command{BucketGeneration: 1})
		require.Empty(t, m.state.versionedBuckets)
		for table := range metadata.UsedTableCount {
			require.Empty(t, m.tables[table], "rows of table %d with seed %d", table, seed)
		}
	}
}

func TestWorkOnAKeyDoesNotGrowWithItsVersions(t *testing.T) {
	t.Parallel()
	m := newVersionModel(t, 1)
	m.versioning = enabled
	for range 500 {
		m.put("a", 1, false)
	}
	for name, request := range map[string]func(){
		"PUT":       func() { m.put("a", 1, false) },
		"DELETE":    func() { m.delete("a") },
		"promotion": func() { m.remove("a", m.versions["a"][0].id) },
		"removal":   func() { m.remove("a", m.versions["a"][250].id) },
		"restore":   func() { m.restore("a", m.versions["a"][250]) },
		"move":      func() { m.move(m.frames[10], func() {}) },
		"reference page": func() {
			m.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_REFERENCED_EXTENTS, Key: encodeTestKey(""), Limit: 4})
		},
		"version page": func() {
			m.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_VERSION_PAGE, Key: keys.EncodeVersion(encodeTestKey("a"), 100), Limit: 4})
		},
	} {
		m.readCount, m.writeCount, m.stepCount = 0, 0, 0
		request()
		require.Less(t, m.readCount+m.writeCount+m.stepCount, 40, name)
	}
}

func TestEntryCopiesABoundedNumberOfLayoutRows(t *testing.T) {
	t.Parallel()
	m := newVersionModel(t, 1)
	m.put("a", maxCopiedLayoutRows+1, true)
	var commands []*metadata.Command
	for index, key := range []string{"a", "b"} {
		commands = append(commands, &metadata.Command{
			Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Sequence: uint64(index), Key: encodeTestKey(key), Versioning: enabled, GatewayTime: 1,
		})
	}
	actual := m.applyBatch(&metadata.CommandBatch{SessionId: 2}, commands...).Statuses
	require.Equal(t, []metadata.Status{metadata.Status_STATUS_OK, metadata.Status_STATUS_OVERLOADED}, actual)
	m.versioning = enabled
	m.delete("b")
}

func TestLayoutOfAReplacedObjectFromBeforeVersioningStaysReadable(t *testing.T) {
	t.Parallel()
	m := newVersionModel(t, 1)
	m.upload("a", metadata.Operation_OPERATION_PUT_LONG_PART)
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_LAYOUT, Key: encodeTestKey("a"), WriteId: m.getObject("a").WriteId, Limit: 2, Length: 2}
	expected := m.read(request)
	m.versioning = enabled
	m.onRead, m.onReadAt = func() { m.put("a", 3, true) }, m.readCount+2
	require.True(t, expected.EqualVT(m.read(request)))
	m.remove("a", metadata.NullVersionID)
	require.Equal(t, metadata.Status_STATUS_OBJECT_REPLACED, m.read(request).Status)
}

func TestI13BucketWithOnlyADeleteMarkerIsNotDrained(t *testing.T) {
	t.Parallel()
	m := newVersionModel(t, 1)
	m.versioning = enabled
	m.delete("a")
	m.run(metadata.Operation_OPERATION_CLOSE_BUCKET, "", &metadata.Command{BucketGeneration: 1})
	actual := m.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_BUCKET_IS_DRAINED, Key: encodeTestKey(""), BucketGeneration: 1})
	require.Equal(t, metadata.Status_STATUS_BUCKET_NOT_EMPTY, actual.Status)
}

func TestVersionFieldsNeedTheirProtocolVersion(t *testing.T) {
	t.Parallel()
	for _, command := range []*metadata.Command{{Versioning: suspended}, {VersionId: metadata.NullVersionID}} {
		command.Operation, command.Key = metadata.Operation_OPERATION_DELETE_OBJECT, encodeTestKey("a")
		summary, err := InspectBatch(metadata.AppendCommand(metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion}), command))
		require.NoError(t, err)
		require.EqualValues(t, 4, summary.MinProtocolVersion)
	}
}

func TestAbsentContentRowDoesNotFailTheStore(t *testing.T) {
	t.Parallel()
	m := newVersionModel(t, 1)
	m.versioning = enabled
	m.put("a", 1, false)
	m.delete("a")
	require.NoError(t, m.Delete(metadata.ContentTable, keys.EncodeContentPart(encodeTestKey("a"), m.frames[0].writeID)))
	m.remove("a", m.versions["a"][0].id)
	require.Empty(t, m.getObject("a").Parts[0].Segments)
}
