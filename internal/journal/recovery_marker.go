package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// markerGrowthBytes is how far the marker's file may exceed twice its live contents before it is rewritten.
const markerGrowthBytes = 64 << 10

// marker records in the machine's memory what each replica has promised, before the promise is sent (I3). It
// outlives the process but not the machine, and no restore of a disk changes it, so the next process can check
// its disk against it. The file is a sequence of Marker messages, which decodes as their merge.
// It is guarded by the store's mutex. See journal/bugs/rollback-timeout-serves-old-value.md.
type marker struct {
	// disk is nil if the store keeps no marker.
	disk *disk.Disk
	path string
	file disk.File
	// marks has the latest synced mark of each present or removed replica, and changed those that the file lacks.
	marks, changed map[topology.ShardID]*ReplicaMark
	// lastSegment is the number of the log's last segment, or of the one that is being created.
	lastSegment uint64
	// runID and syncedRunID are those of Marker. They tell apart copies of the store whose terms and segment numbers overlap.
	runID, syncedRunID uint64
	// remainingBytes may be appended before the next rewrite.
	remainingBytes int
	// failure is the error of the last write. While it is not nil, no file has this process's boot IDs.
	failure error
	// isDowngradeRefused is true once no node can return to a build that keeps no marker.
	isDowngradeRefused bool
}

// GetMarkerSuffix returns the end of the file name of the marker of the store at the absolute path directory.
// A copy of the store in another directory has its own marker.
func GetMarkerSuffix(directory string) string {
	return fmt.Sprintf("-%016x", xxhash.Sum64String(directory))
}

// openMarker compares groups with the marker of the previous process, and replaces that marker.
func (s *Store) openMarker(groups []*group, syncedRunID uint64) {
	m := &s.marker
	m.marks, m.changed = make(map[topology.ShardID]*ReplicaMark), make(map[topology.ShardID]*ReplicaMark)
	if m.disk = s.config.MarkerDisk; m.disk == nil {
		return
	}
	prefix := fmt.Sprintf("journal-%016x", s.ID())
	m.path = m.disk.Join(prefix + GetMarkerSuffix(s.config.Directory))
	previous := &Marker{}
	content, err := m.disk.ReadFile(m.path)
	if err == nil {
		err = previous.UnmarshalVT(trimTornAppend(content))
	}
	if err != nil {
		s.config.Logger.Info("the journal store has no marker of an earlier process", "error", err)
		previous.Reset()
	}
	if segments := s.logQueue.segments; len(segments) > 0 {
		m.lastSegment = segments[len(segments)-1].segment
	}
	m.syncedRunID = syncedRunID
	m.runID = max(syncedRunID, previous.RunId, uint64(max(0, s.config.Clock.Wall().UnixMicro()))) + 1 + rand.Uint64N(1<<20)
	isOutdated, hasLostPromises := false, false
	if err == nil {
		isOutdated, hasLostPromises = s.compareWithMarker(previous)
	}
	if isOutdated && !hasLostPromises {
		s.config.Logger.Warn("the marker is outdated, because the store has since run without it")
	}
	if hasLostPromises {
		s.config.Logger.Warn("the journal store is older than what it has acknowledged: its disk was rolled back or damaged")
	}
	for shard := range s.tombstones {
		m.setMark(shard, &ReplicaMark{})
	}
	for shard, mark := range previous.Replicas {
		if s.groups[shard] == nil && (mark.IsRolledBack || !s.keepsPromises(shard, mark)) {
			m.setMark(shard, &ReplicaMark{IsRolledBack: true}) // A split, a snapshot or another restore can create the replica.
		}
	}
	for _, g := range groups {
		mark := previous.Replicas[g.id]
		g.recovery.isRolledBack = g.recovery.isRolledBack || hasLostPromises || mark.GetIsRolledBack()
		if !hasLostPromises && !isOutdated && (mark.GetIsRestored() || mark != nil && failpoint.IsEnabled("marker-trusts-unrestored-replica")) {
			g.recovery.isIntact, g.recovery.floor = true, position{mark.FloorTerm, mark.FloorIndex}
			g.recovery.isDowngradeRefused, g.recovery.isRolledBack = mark.IsDowngradeRefused, mark.IsRolledBack
			g.boots = bootVector{own: mark.BootId, others: mark.BootIds, digest: computeBootDigest(mark.BootIds)}
		}
		// A confirmed floor of the parent that precedes the split proves that this replica has lost nothing either.
		g.recovery.isFirstReplica = !g.recovery.isIntact && s.tombstones[g.id] == 0
		m.setMark(g.id, g.makeMark())
		if g.isRolledBack() {
			g.persistRollback()
		}
	}
	if err = m.removeLinks(prefix, content); err == nil {
		err = s.tryWriteMarker()
	}
	if err == nil {
		return
	}
	s.config.Logger.Warn("the marker of the earlier process cannot be replaced, so this start counts as a reboot", "error", err)
	m.failure = err
	for _, g := range groups { // The new boot IDs outdate that marker.
		g.recovery.isIntact, g.recovery.floor, g.boots = false, position{}, newBootVector(s.config.Clock.Wall())
		m.setMark(g.id, g.makeMark())
	}
}

// compareWithMarker reports whether the log has a segment that previous does not know, and whether the disk lacks
// anything that previous records. An outdated marker still proves such a loss.
func (s *Store) compareWithMarker(previous *Marker) (isOutdated, hasLostPromises bool) {
	// Every version starts a segment before its first promise.
	runID, hasLaterSegment := s.marker.syncedRunID, s.marker.lastSegment > previous.LastSegment
	isOutdated = hasLaterSegment || runID != previous.SyncedRunId && runID != previous.RunId
	wasDowngraded := runID == 0 && hasLaterSegment
	hasLostPromises = runID < previous.SyncedRunId && !wasDowngraded && !failpoint.IsEnabled("marker-ignores-rollback")
	for shard, mark := range previous.Replicas {
		hasLostPromises = hasLostPromises || !s.keepsPromises(shard, mark)
	}
	return isOutdated && !failpoint.IsEnabled("marker-ignores-later-segment"), hasLostPromises
}

// trimTornAppend removes an incomplete last mark, whose promise was never sent. SIGKILL ends a write only between pages.
func trimTornAppend(content []byte) []byte {
	for offset := 0; offset < len(content) && len(content)%disk.Alignment == 0; {
		_, _, fieldBytes := protowire.ConsumeField(content[offset:])
		if fieldBytes < 0 {
			return content[:offset]
		}
		offset += fieldBytes
	}
	return content
}

// removeLinks deletes the other names that a move of the store has given the marker with content. Such a link has
// the boot IDs that this process keeps, so no voter could tell that it is outdated, nor that its directory is.
func (m *marker) removeLinks(prefix string, content []byte) error {
	if len(content) == 0 || failpoint.IsEnabled("keep-marker-links") {
		return nil
	}
	names, err := m.disk.FS().List(m.disk.Path())
	for _, name := range names {
		path := m.disk.Join(name)
		if !strings.HasPrefix(name, prefix) || path == m.path {
			continue
		}
		otherContent, linkErr := m.disk.ReadFile(path)
		if bytes.Equal(otherContent, content) {
			linkErr = m.disk.FS().Remove(path)
		}
		err = errors.Join(err, linkErr)
	}
	return err
}

// tickMarker renews the marks when an upgrade completes, and repeats a failed write.
func (s *Store) tickMarker() {
	m := &s.marker
	if isRefused := s.config.View.Snapshot().HasProtocolVersion(3); isRefused != m.isDowngradeRefused {
		m.isDowngradeRefused = isRefused
		for _, g := range s.groups {
			g.isMarkedRestored = false
		}
	}
	if m.failure != nil {
		m.failure = m.rewriteFile()
	}
}

// keepsPromises reports whether the store's replica of shard has at least the vote, the log and the fence of mark.
func (s *Store) keepsPromises(shard topology.ShardID, mark *ReplicaMark) bool {
	g := s.groups[shard]
	switch {
	case mark.Term == 0 && mark.IsRolledBack, failpoint.IsEnabled("marker-ignores-rollback"):
		return true
	case g == nil || mark.Term == 0:
		return s.tombstones[shard] != 0
	}
	keepsVote := g.log.term > mark.Term || g.log.term == mark.Term && (mark.Vote == 0 || g.log.vote == mark.Vote)
	return keepsVote && comparePositions(g.log.getLast(), position{mark.LastTerm, mark.LastIndex}) >= 0 &&
		s.getLastFence(shard).GetNumber() >= mark.FenceNumber
}

func (g *group) makeMark() *ReplicaMark {
	last, isRestored := g.log.getLast(), g.recovery.isIntact || g.isRestored()
	return &ReplicaMark{
		Term: g.log.term, Vote: g.log.vote, LastTerm: last.term, LastIndex: last.index, FenceNumber: g.store.getLastFence(g.id).GetNumber(),
		IsRestored: isRestored, IsRolledBack: g.recovery.isRolledBack && !isRestored,
		FloorTerm: g.recovery.floor.term, FloorIndex: g.recovery.floor.index,
		IsDowngradeRefused: g.recovery.canConfirmMarkers() || g.isRestored() && g.store.marker.isDowngradeRefused,
	}
}

// enqueueMark records the replica's current promises once they are synced, before the responses that wait for that sync.
func (g *group) enqueueMark() {
	if m := &g.store.marker; m.disk != nil {
		mark, bootID := g.makeMark(), g.boots.own
		g.isMarkedRestored = mark.IsRestored
		g.store.logQueue.runAfterSync(func() {
			mark.IsRestored = mark.IsRestored && g.boots.own == bootID // discardMarker does not reach a queued mark.
			m.setMark(g.id, mark)
		})
	}
}

func (m *marker) setMark(shard topology.ShardID, mark *ReplicaMark) {
	m.marks[shard], m.changed[shard] = mark, mark
}

// markBootIDs makes the current update record the replica's boot IDs, which do not wait for the log.
func (g *group) markBootIDs() {
	if m := &g.store.marker; m.marks[g.id] != nil {
		m.changed[g.id] = m.marks[g.id]
	}
}

// markSegment precedes the creation of a log segment.
func (s *Store) markSegment(number uint64) {
	s.update(func() {
		s.marker.lastSegment = number
		s.marker.closeFile() // The update then rewrites it.
	})
}

// markRunSynced follows each sync of the log, in the update that records its promises.
func (m *marker) markRunSynced() {
	if m.syncedRunID != m.runID {
		m.syncedRunID = m.runID
		m.closeFile() // The update then rewrites it.
	}
}

// writeMarker must precede the sending of any message.
func (s *Store) writeMarker() {
	if err := s.tryWriteMarker(); err != nil {
		s.outbox.clear()
		s.fail(err)
	}
}

// tryWriteMarker deletes a marker that it cannot keep current, and returns an error only if that fails too.
func (s *Store) tryWriteMarker() error {
	m := &s.marker
	if m.disk == nil || len(m.changed) == 0 && m.file != nil {
		return nil
	}
	for shard, mark := range m.changed {
		if g := s.groups[shard]; g != nil {
			mark.BootId, mark.BootIds = g.boots.own, g.boots.others
		}
	}
	defer clear(m.changed)
	if m.failure != nil {
		return nil
	}
	err := m.appendChanges()
	if err == nil {
		return nil
	}
	s.config.Logger.Warn("writing the marker failed, so the next start cannot prove that the disk is intact", "path", m.path, "error", err)
	m.closeFile()
	// The error may have marked the disk as failed, so the removal bypasses that check.
	if err := m.disk.FS().Unwrap().Remove(m.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.New("remove the outdated marker: " + err.Error()) // Not wrapped, because the store's own disk is intact.
	}
	m.failure = err
	return nil
}

func (m *marker) appendChanges() error {
	if m.file == nil || m.remainingBytes <= 0 {
		return m.rewriteFile()
	}
	content, err := (&Marker{Replicas: m.changed}).MarshalVT()
	if err == nil {
		_, err = m.file.Write(content)
	}
	m.remainingBytes -= len(content)
	return err
}

func (m *marker) rewriteFile() error {
	m.closeFile()
	content, err := (&Marker{Replicas: m.marks, LastSegment: m.lastSegment, RunId: m.runID, SyncedRunId: m.syncedRunID}).MarshalVT()
	if err != nil {
		return err
	}
	file, err := m.disk.OpenFile(m.path+".tmp", disk.Create)
	if err != nil {
		return err
	}
	m.file, m.remainingBytes = file, len(content)+markerGrowthBytes
	if _, err := file.Write(content); err != nil {
		return err
	}
	return m.disk.FS().Rename(m.path+".tmp", m.path)
}

func (m *marker) closeFile() {
	if m.file != nil {
		_ = m.file.Close() // The file is in memory, so every completed write is kept.
		m.file = nil
	}
}
