package journal

import (
	"fmt"
	"path"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// A voter that a recovery has timed out can return with entries in the term gap that it does not know to be committed.
// Usually they were in flight at a crash. If four other disks were rolled back they were acknowledged, and no
// replica can tell which. So it saves them in a file before it gives them up. See journal/decisions/undetectable-rollbacks.md.

// discardedDirectory holds one checksummed LogRecord for each saved suffix, until an operator deletes it.
const discardedDirectory = "discarded"

// suffixSave is the state of saveSuffix for the log that ends at last.
type suffixSave struct {
	last      position
	isDurable bool
}

// saveEntriesInGaps is saveSuffix for a snapshot or a removal that comes from a history with gaps.
func (g *group) saveEntriesInGaps(gaps []*TermGap) (isSaved bool) {
	index := g.log.getLast().index
	for index > g.log.commit && isInTermGap(position{g.log.getSlot(index).term, index}, gaps) {
		index--
	}
	return g.saveSuffix(index + 1)
}

// saveReplacedEntries is saveSuffix for the entries that request replaces, if a term gap may cover them.
func (g *group) saveReplacedEntries(request *Message) (isSaved bool) {
	if !request.isRaft(raftpb.MsgApp) || request.Term < max(g.log.term, g.log.getLast().term+minTermGap) {
		return true
	}
	if slot := g.log.getSlot(request.Index); request.Index > g.log.commit && (slot == nil || slot.term != request.LogTerm) {
		return true // The library rejects request.
	}
	previousTerm := request.LogTerm
	for _, entry := range request.Entries {
		if slot := g.log.getSlot(entry.Index); entry.Index > g.log.commit && slot != nil && slot.term != entry.Term {
			// A later leader that precedes the gap has every committed entry.
			isUncommitted := entry.Term > g.log.getLast().term && entry.Term < previousTerm+minTermGap
			return isUncommitted || g.saveSuffix(entry.Index)
		}
		previousTerm = entry.Term
	}
	return true
}

// saveSuffix reports whether the uncommitted entries from firstIndex on may be discarded. Otherwise it writes them in the background.
func (g *group) saveSuffix(firstIndex uint64) (isSaved bool) {
	save, last := &g.divergence.suffixSave, g.log.getLast()
	if save.last == last {
		return save.isDurable
	}
	var entries []*raftpb.Entry
	for index := firstIndex; index <= last.index; index++ {
		entries = append(entries, g.log.getSlot(index).entry)
	}
	hasCommands := func(entry *raftpb.Entry) bool { return len(entry.Data) > 0 && holdsCommands(entry) }
	if !slices.ContainsFunc(entries, hasCommands) || failpoint.IsEnabled("discard-unsaved-entries") {
		return true
	}
	*save = suffixSave{last: last}
	store, record := g.store, &LogRecord{ShardId: g.id, Term: g.log.term, Commit: g.log.commit, Entries: convertEntriesFromRaft(entries)}
	store.startWorker(func() error {
		filePath, err := store.writeDiscardedEntries(record, last)
		if err != nil {
			return fmt.Errorf("save the entries %d to %d of shard %d: %w", firstIndex, last.index, g.id, err)
		}
		g.logger.Error("the shard has recovered without entries of this replica: they were acknowledged only if four other journal disks were rolled back",
			"first_index", firstIndex, "last_index", last.index, "saved_in", filePath)
		store.update(func() { save.isDurable = save.isDurable || save.last == last })
		return nil
	})
	return false
}

func (s *Store) writeDiscardedEntries(record *LogRecord, last position) (filePath string, err error) {
	content, err := record.MarshalVT()
	if err != nil {
		return "", err
	}
	directory := path.Join(s.config.Directory, discardedDirectory)
	if err := s.config.Disk.MakeDirectory(directory); err != nil {
		return "", err
	}
	filePath = path.Join(directory, fmt.Sprintf("shard-%d-term-%d-index-%d", record.ShardId, last.term, last.index))
	return filePath, s.config.Disk.WriteChecksummedFile(filePath, content)
}

func (s *Store) countDiscardedFiles() {
	names, _ := s.config.Disk.FS().List(path.Join(s.config.Directory, discardedDirectory)) // The directory is usually absent.
	s.metrics.discardedFiles.Set(float64(len(names)))
}
