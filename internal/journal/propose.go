package journal

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = 8 << 20

const (
	maxQueuedBytes = 32 << 20
	maxQueuedCount = 1 << 16
	// maxEntryBytes is the size at which an entry takes no more commands.
	maxEntryBytes = 512 << 10
	// maxPendingEntries bounds the entries that are proposed and not yet applied.
	maxPendingEntries = 16
	// The time between entries is delayPerOverlap for each command that a new one finds unfinished, on average and beyond
	// freeOverlap. One client then never waits, and a busy shard waits getMaxBatchDelay (journal/decisions/small-writes.md).
	delayPerOverlap = 16 * time.Millisecond
	freeOverlap     = 0.15
	// An entry costs ten envelopes, which lengthen the queues that delay its commit. So the time between entries may rise to
	// congestionDelayFactor times that queueing, up to maxCongestionDelay (journal/decisions/journal-messages.md).
	congestionDelayFactor = 1.5
	maxCongestionDelay    = 25 * time.Millisecond
)

// The first byte of a normal entry's data. Empty data is a new leader's first entry, or that of probeDiskDuringRangeChange.
const (
	// commandsEntry is followed by commands, each with its length as a uvarint.
	commandsEntry = 1
	// splitEntry is followed by a SplitCommand.
	splitEntry = 2
	// freezeEntry is followed by nothing.
	freezeEntry = 3
	// mergeEntry is followed by a MergeCommand.
	mergeEntry = 4
)

type proposal struct {
	command []byte
	done    func(result any, err error)
}

type pendingEntry struct {
	index     uint64
	proposals []proposal
}

// proposalQueue holds a leader's commands from Propose until they are applied.
type proposalQueue struct {
	queued      []proposal
	queuedBytes int
	pending     []pendingEntry
	lastEntry   clock.Instant
	// meanOverlap is a moving average of the commands that were queued or pending when another arrived, counting at most two.
	meanOverlap float64
}

// Propose orders command in the shard's log. It never blocks. If term is not 0, the command can be
// committed only in that term. command must not change until done runs.
//
// done runs exactly once, never on the calling goroutine, and must not block. On success it receives
// the result of Apply, in log order, after the command's writes are visible to reads.
// *NotLeaderError and ErrOverloaded mean that the command was not proposed. ErrOutcomeUnknown comes
// only after the replica has stopped leading in the term.
func (r *Replica) Propose(term uint64, command []byte, done func(result any, err error)) {
	if len(command) > MaxCommandBytes {
		go done(nil, fmt.Errorf("journal: command has %d bytes, the limit is %d", len(command), MaxCommandBytes))
		return
	}
	isQueued := false
	err := r.updateLeader(term, func(l *leadership) error {
		queue := &l.proposals
		if queue.queuedBytes+len(command) > maxQueuedBytes || len(queue.queued) >= maxQueuedCount {
			return ErrOverloaded
		}
		flow.UpdateMean(&queue.meanOverlap, float64(min(len(queue.queued)+len(queue.pending), 2)), 16)
		queue.queued = append(queue.queued, proposal{command, done})
		queue.queuedBytes += len(command)
		isQueued = true
		r.group.proposeQueued()
		return nil
	})
	if !isQueued {
		go done(nil, err)
	}
}

// GatherProposals keeps the commands of all shards queued until release is called, so that those proposed in
// between share entries and envelopes. The caller must not block before it calls release.
func (s *Store) GatherProposals() (release func()) {
	s.update(func() { s.gathering.callerCount++ })
	return func() {
		s.update(func() {
			if s.gathering.callerCount--; s.gathering.callerCount > 0 {
				return
			}
			for _, g := range s.gathering.groups {
				if g.leadership != nil {
					g.proposeQueued()
				}
			}
			s.gathering.groups = slices.Delete(s.gathering.groups, 0, len(s.gathering.groups))
		})
	}
}

// gathering is the state of GatherProposals.
type gathering struct {
	callerCount int
	// groups have held back queued commands.
	groups []*group
}

// proposeQueued turns the queued commands into entries, if it is time to.
func (g *group) proposeQueued() {
	l := g.leadership
	queue := &l.proposals
	for len(queue.queued) > 0 && len(queue.pending) < maxPendingEntries && g.isEstablished() {
		if l.suspension != nil && l.suspension.areLeasesRevoked {
			return
		}
		if gathering := &g.store.gathering; gathering.callerCount > 0 {
			if !slices.Contains(gathering.groups, g) {
				gathering.groups = append(gathering.groups, g)
			}
			return
		}
		delay := g.getMaxBatchDelay()
		if len(g.listUncommitted()) == 0 {
			delay = min(delay, time.Duration((queue.meanOverlap-freeOverlap)*float64(delayPerOverlap)))
		}
		if due := queue.lastEntry.Add(delay); g.store.now < due && queue.queuedBytes < maxEntryBytes {
			g.advanceAt(due)
			return
		}
		data, proposals := queue.takeEntry()
		queue.lastEntry = g.store.now
		queue.pending = append(queue.pending, pendingEntry{g.log.getLast().index + 1, proposals})
		g.store.metrics.commands.Add(float64(len(proposals)))
		g.proposeEntries(data)
		g.sendDeferredRound()
	}
}

// getMaxBatchDelay counts the excess of the mean commit latency over the least one as queueing. Distance alone adds no delay.
func (g *group) getMaxBatchDelay() time.Duration {
	deferral := &g.leadership.deferral
	congestionDelay := time.Duration(congestionDelayFactor * float64(deferral.meanCommitLatency-deferral.minCommitLatency))
	return max(g.getTiming().MaxBatchDelay, min(congestionDelay, maxCongestionDelay))
}

// proposeEntries appends one entry for each element of data. They travel in one message, and so usually commit together.
func (g *group) proposeEntries(data ...[]byte) {
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.store.ID())}
	for _, entryData := range data {
		message.Entries = append(message.Entries, &raftpb.Entry{Data: entryData})
	}
	// The library drops only the proposals of a replica that does not lead.
	if err := g.node.Step(message); err != nil {
		panic(fmt.Errorf("propose to shard %d: %w", g.id, err))
	}
	g.store.metrics.entries.Add(float64(len(data)))
	g.processReady(nil)
}

func (q *proposalQueue) takeEntry() ([]byte, []proposal) {
	count, commandBytes := 0, 0
	for ; count < len(q.queued) && commandBytes < maxEntryBytes; count++ {
		commandBytes += len(q.queued[count].command)
	}
	proposals := q.queued[:count:count]
	q.queued, q.queuedBytes = q.queued[count:], q.queuedBytes-commandBytes
	if len(q.queued) == 0 {
		q.queued = make([]proposal, 0, count)
	}
	data := append(make([]byte, 0, 1+commandBytes+count*binary.MaxVarintLen32), commandsEntry)
	for _, proposal := range proposals {
		data = append(binary.AppendUvarint(data, uint64(len(proposal.command))), proposal.command...)
	}
	return data, proposals
}

// takeApplied removes and returns the pending entries up to index.
func (q *proposalQueue) takeApplied(index uint64) []pendingEntry {
	count := 0
	for count < len(q.pending) && q.pending[count].index <= index {
		count++
	}
	applied := q.pending[:count:count]
	q.pending = append([]pendingEntry(nil), q.pending[count:]...)
	return applied
}

func (q *proposalQueue) failQueued(err error) {
	failProposals(q.queued, err)
	q.queued, q.queuedBytes = nil, 0
}

func (q *proposalQueue) failPending() {
	for _, entry := range q.pending {
		failProposals(entry.proposals, ErrOutcomeUnknown)
	}
	q.pending = nil
}

// failProposals runs the callbacks on a new goroutine, because the caller holds the store's mutex
// and the group's worker may be waiting for a stalled disk.
func failProposals(proposals []proposal, err error) {
	if len(proposals) == 0 {
		return
	}
	go func() {
		for _, proposal := range proposals {
			proposal.done(nil, err)
		}
	}()
}

// visitCommands visits the commands of a commandsEntry.
func visitCommands(shard topology.ShardID, data []byte, visit func(command []byte) error) error {
	for data = data[1:]; len(data) > 0; {
		length, headerBytes := binary.Uvarint(data)
		if headerBytes <= 0 || length > uint64(len(data)-headerBytes) {
			return fmt.Errorf("%w: shard %d has an entry with an invalid command length", ErrCorrupt, shard)
		}
		end := headerBytes + int(length)
		if err := visit(data[headerBytes:end:end]); err != nil {
			return err
		}
		data = data[end:]
	}
	return nil
}
