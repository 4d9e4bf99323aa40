package session

import "slices"

// Table is the sessions of one shard. Its content is a function of the commands that the shard has
// applied, so it is equal on all replicas. It is not safe for concurrent use.
//
// Evicting a session raises the table's floor above the session's. A session that the table does
// not have is admitted only if its floor is at least the table's, so an evicted one never is.
type Table struct {
	capacity int
	floor    uint64
	// minFloor is at most the floor of any entry. It only saves searches, and can differ between replicas.
	minFloor uint64
	// logicalTime is the highest lastUsed of any entry.
	logicalTime uint64
	entries     map[uint64]*Entry
	// changed lists the entries that were used or evicted since the last Flush.
	changed []*Entry
}

// Entry is the state of one session.
type Entry struct {
	id        uint64
	floor     uint64
	lastUsed  uint64
	applied   window
	refusals  []refusalSet
	isChanged bool
}

// refusalSet holds the applied numbers with one status other than 0. It has the watermark of Entry.applied.
type refusalSet struct {
	status int32
	window
}

// NewTable returns a table without sessions. makeRoom describes capacity.
func NewTable(capacity int, floor uint64) *Table {
	return &Table{capacity: capacity, floor: floor, entries: make(map[uint64]*Entry)}
}

// Load adds a row that Flush produced.
func (t *Table) Load(id uint64, row *Row) {
	entry := &Entry{id: id, floor: row.Floor, lastUsed: row.LastUsed, applied: window{row.Watermark, row.Applied}}
	for _, outcome := range row.Outcomes {
		entry.Record(outcome.Sequence, outcome.Status)
	}
	t.entries[id] = entry
	t.logicalTime = max(t.logicalTime, row.LastUsed)
}

// Floor returns the lowest floor that a new session needs.
func (t *Table) Floor() uint64 { return t.floor }

// Open returns the entry for a batch of a session, or nil if the session may have been evicted.
func (t *Table) Open(id, floor, watermark uint64) *Entry {
	entry := t.entries[id]
	if entry == nil {
		if floor < t.floor {
			return nil
		}
		t.makeRoom(floor)
		t.minFloor = min(t.minFloor, floor)
		entry = &Entry{id: id, floor: floor}
		t.entries[id] = entry
	}
	t.logicalTime++
	entry.lastUsed = t.logicalTime
	entry.advanceTo(watermark)
	t.markChanged(entry)
	return entry
}

func (t *Table) remove(entry *Entry) {
	delete(t.entries, entry.id)
	t.markChanged(entry)
}

func (t *Table) markChanged(entry *Entry) {
	if !entry.isChanged {
		entry.isChanged = true
		t.changed = append(t.changed, entry)
	}
}

// Merge adds the sessions of the adjacent shard that this one absorbs. A session that only one
// table has is dropped if the other may have evicted it, because its outcomes there are unknown.
func (t *Table) Merge(other *Table) {
	for id, entry := range t.entries {
		if other.entries[id] == nil && entry.floor < other.floor {
			t.remove(entry)
		}
	}
	for id, source := range other.entries {
		entry := t.entries[id]
		if entry == nil {
			if source.floor < t.floor {
				continue
			}
			entry = &Entry{id: id, floor: source.floor}
			t.entries[id] = entry
		}
		entry.merge(source)
		t.markChanged(entry)
	}
	t.floor = max(t.floor, other.floor)
	t.logicalTime, t.minFloor = 0, 0
	for _, entry := range t.entries {
		t.logicalTime = max(t.logicalTime, entry.lastUsed)
	}
}

// Flush passes each changed session to write, with a nil row if it was evicted. write must not
// retain the row.
func (t *Table) Flush(write func(id uint64, row *Row) error) error {
	for _, entry := range t.changed {
		entry.isChanged = false
		var row *Row
		if t.entries[entry.id] == entry {
			row = &Row{
				Floor: entry.floor, LastUsed: entry.lastUsed,
				Watermark: entry.applied.watermark, Applied: entry.applied.words, Outcomes: entry.listOutcomes(),
			}
		}
		if err := write(entry.id, row); err != nil {
			return err
		}
	}
	clear(t.changed)
	t.changed = t.changed[:0]
	return nil
}

func (e *Entry) advanceTo(watermark uint64) {
	e.applied.advanceTo(watermark)
	for index := range e.refusals {
		e.refusals[index].advanceTo(watermark)
	}
	e.refusals = slices.DeleteFunc(e.refusals, func(set refusalSet) bool { return len(set.words) == 0 })
}

func (e *Entry) listOutcomes() (outcomes []*Outcome) {
	for _, set := range e.refusals {
		set.visitMembers(func(sequence uint64) { outcomes = append(outcomes, &Outcome{Sequence: sequence, Status: set.status}) })
	}
	return outcomes
}

func (e *Entry) merge(source *Entry) {
	e.lastUsed = max(e.lastUsed, source.lastUsed)
	e.advanceTo(source.applied.watermark)
	end := source.applied.watermark + uint64(len(source.applied.words))*wordBits
	for sequence := e.applied.watermark; sequence < end; sequence++ {
		if status, found := source.Find(sequence); found && !e.applied.contains(sequence) {
			e.Record(sequence, status)
		}
	}
}

// IsInWindow reports whether the entry knows if sequence was applied. Find and Record require it.
func (e *Entry) IsInWindow(sequence uint64) bool {
	return sequence >= e.applied.watermark && sequence-e.applied.watermark < MaxWindow
}

// Find returns the outcome of sequence, and false if it has not been applied.
func (e *Entry) Find(sequence uint64) (int32, bool) {
	if !e.applied.contains(sequence) {
		return 0, false
	}
	for _, set := range e.refusals {
		if set.contains(sequence) {
			return set.status, true
		}
	}
	return 0, true
}

// Record stores the outcome of sequence. Status 0 takes one bit, and any other takes two.
func (e *Entry) Record(sequence uint64, status int32) {
	e.applied.add(sequence)
	if status == 0 {
		return
	}
	index := slices.IndexFunc(e.refusals, func(set refusalSet) bool { return set.status == status })
	if index < 0 {
		index, e.refusals = len(e.refusals), append(e.refusals, refusalSet{status, window{watermark: e.applied.watermark}})
	}
	e.refusals[index].add(sequence)
}
