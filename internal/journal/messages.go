package journal

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxEnvelopeBytes is the size of entries at which an envelope leaves without waiting for more.
const maxEnvelopeBytes = 4 << 20

var (
	deliverMethod  = rpc.NewMethod[Envelope, rpc.Empty](0x0101, rpc.ClassControl)
	snapshotMethod = rpc.NewMethod[SnapshotRequest, SnapshotResponse](0x0102, rpc.ClassBulk)
	mergeMethod    = rpc.NewMethod[MergeRequest, MergeResponse](0x0103, rpc.ClassBulk)
	surveyMethod   = rpc.NewMethod[SurveyRequest, SurveyResponse](0x0104, rpc.ClassControl)
	rebuildMethod  = rpc.NewMethod[RebuildRequest, rpc.Empty](0x0105, rpc.ClassControl)
	fenceMethod    = rpc.NewMethod[FenceRequest, SurveyResponse](0x010A, rpc.ClassControl)
	// Release 0.3 uses 0x010B.
	createShardMethod = rpc.NewMethod[CreateShardRequest, rpc.Empty](0x010C, rpc.ClassControl)
)

// outbox collects the messages of one update, in one envelope per destination.
type outbox struct {
	// envelopes beyond the length are kept for reuse.
	envelopes  []*Envelope
	indexes    map[topology.StoreID]int
	entryBytes int
}

func (o *outbox) clear() {
	for _, envelope := range o.envelopes {
		clear(envelope.Messages)
		envelope.Messages = envelope.Messages[:0]
	}
	clear(o.indexes)
	o.envelopes, o.entryBytes = o.envelopes[:0], 0
}

func (o *outbox) getEnvelope(to topology.StoreID) *Envelope {
	if index, found := o.indexes[to]; found {
		return o.envelopes[index]
	}
	if o.indexes == nil {
		o.indexes = make(map[topology.StoreID]int)
	}
	index := len(o.envelopes)
	if index < cap(o.envelopes) && o.envelopes[:index+1][index] != nil {
		o.envelopes = o.envelopes[:index+1]
	} else {
		o.envelopes = append(o.envelopes, &Envelope{})
	}
	o.indexes[to], o.envelopes[index].ToStore = index, to
	return o.envelopes[index]
}

// send queues message, which leaves at the end of the update. It may be lost.
func (s *Store) send(to topology.StoreID, message *Message) {
	if topology.GetStoreNode(to) == topology.GetStoreNode(s.ID()) {
		return // A replaced store of this node is still listed as a voter.
	}
	envelope := s.outbox.getEnvelope(to)
	envelope.Messages = append(envelope.Messages, message)
	for _, entry := range message.Entries {
		s.outbox.entryBytes += len(entry.Data)
	}
	if s.outbox.entryBytes > maxEnvelopeBytes {
		s.sendOutbox()
	}
}

func (s *Store) sendOutbox() {
	if s.writeMarker(); len(s.outbox.envelopes) == 0 {
		return
	}
	var messageCount int
	for _, envelope := range s.outbox.envelopes {
		envelope.FromStore = s.ID()
		messageCount += len(envelope.Messages)
		s.metrics.envelopes[classifyEnvelope(envelope)].Inc()
		if address := s.getAddress(envelope.ToStore); address != "" {
			_ = deliverMethod.Send(s.config.Transport, address, envelope) // Raft repeats what is lost.
		}
	}
	s.metrics.messages.Add(float64(messageCount))
	s.outbox.clear()
}

func (s *Store) getAddress(store topology.StoreID) string {
	return s.config.View.GetAddress(topology.GetStoreNode(store))
}

func (s *Store) handleEnvelope(_ rpc.Peer, envelope *Envelope, _ func(*rpc.Empty, error)) {
	// The stores of superseded nodes elect no leader, whose entries would make them count as diverged.
	if envelope.ToStore != s.ID() || s.config.View.IsSuperseded() {
		return
	}
	s.update(func() {
		delete(s.absenceTimes, envelope.FromStore)
		for _, message := range envelope.Messages {
			if message.Kind == Kind_KIND_PING || message.Kind == Kind_KIND_PONG {
				s.handlePing(envelope.FromStore, message)
				continue
			}
			if s.keepEarlyReport(envelope.FromStore, message) || s.keepEarlyVoteRequest(envelope.FromStore, message) {
				continue
			}
			s.handleEarlyPoll(envelope.FromStore, message)
			// KIND_MISSING ends the polls of a store that is not a member.
			hasConflict := s.compareOverlappingShards(envelope.FromStore, message) && !message.State.isMember(s.ID())
			group := s.groups[message.ShardId]
			if group != nil {
				group.handleMessage(envelope.FromStore, message)
			}
			if (group == nil || group.needsSnapshot) && !hasConflict && (message.isRaft(raftpb.MsgHeartbeat) || message.Kind == Kind_KIND_POLL) {
				s.send(envelope.FromStore, s.describeMissing(message))
			}
		}
	})
}

func (m *Message) isRaft(messageType raftpb.MessageType) bool {
	return m.Kind == Kind_KIND_RAFT && m.RaftType == int32(messageType)
}

// convertToRaft returns a message that points into m.
func (m *Message) convertToRaft(from, to topology.StoreID) *raftpb.Message {
	converted := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.RaftType), From: &from, To: &to, Term: &m.Term, LogTerm: &m.LogTerm,
		Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	if len(m.Entries) > 0 {
		converted.Entries = make([]*raftpb.Entry, len(m.Entries))
		for index, entry := range m.Entries {
			converted.Entries[index] = entry.convertToRaft()
		}
	}
	return converted
}

func (e *Entry) convertToRaft() *raftpb.Entry {
	return &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data}
}

func convertMessageFromRaft(shard topology.ShardID, m *raftpb.Message) *Message {
	return &Message{
		ShardId: shard, RaftType: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Entries: convertEntriesFromRaft(m.Entries), Commit: m.GetCommit(), Reject: m.GetReject(),
		RejectHint: m.GetRejectHint(), Context: m.Context,
	}
}

func convertEntriesFromRaft(entries []*raftpb.Entry) []*Entry {
	converted := make([]*Entry, len(entries))
	for index, entry := range entries {
		converted[index] = &Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return converted
}
