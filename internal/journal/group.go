package journal

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxAppendBytes   = 1 << 20
	maxInflightBytes = 4 << 20
	maxInflightCount = 256
	maxApplyingBytes = 4 << 20
	// A follower takes no more entries while it has this many bytes to apply.
	maxUnappliedBytes = 64 << 20
)

// group is one store's member of one Raft group. Its fields are guarded by the store's mutex, except
// where noted. The library's timers are never ticked: election.go and leader.go keep the deadlines
// on the store's clock.
type group struct {
	store  *Store
	id     topology.ShardID
	logger *slog.Logger
	// state is the applied state. Only the group's worker replaces it, and nothing modifies it.
	// Its applied index is 0 while the first snapshot is being installed.
	state *ShardState
	log   *shardLog
	// node is nil while the worker opens, replaces or removes the state. Messages are then dropped.
	node *raft.RawNode
	// replica is nil while no state machine is open.
	replica *Replica
	role    raft.StateType
	leader  topology.StoreID
	// leadership is not nil exactly while role is StateLeader.
	leadership *leadership
	recovery   recovery
	election   election
	boots      bootVector
	divergence divergence
	backlog    rangeChangeBacklog
	// confirmedContact is when the replica last had a leader and an entry of its term, or 0.
	confirmedContact clock.Instant
	// deferredResponses wait for the response of a second zone, by sender.
	deferredResponses map[topology.StoreID]*Message
	// sendHeartbeatResponse is not nil while the response to a heartbeat waits for the log's sync.
	sendHeartbeatResponse func()
	// isMarkedRestored is IsRestored of the last mark that was enqueued.
	isMarkedRestored bool

	// followedLeader is read without the mutex.
	followedLeader atomic.Pointer[followedLeader]
	// leaseNonce identifies the read grants for this group. newestRound is the term and the round of its newest heartbeat.
	leaseNonce  int64
	newestRound position

	// listedShard is the result of findListedShard in searchedMap.
	searchedMap *topology.Snapshot
	listedShard *topology.Shard

	// replicatedIndex is an index that every replica of the shard has reached.
	replicatedIndex uint64
	evictableIndex  uint64
	isLoading       bool
	// No snapshot to a store starts before its snapshotAfter.
	snapshotAfter map[topology.StoreID]clock.Instant

	// needsSnapshot is true if the next entry is a merge that this store cannot apply.
	needsSnapshot bool
	// A frozen shard offers itself to its neighbor no earlier than offerAfter.
	offerAfter clock.Instant
	// Until supersededUntil the replica is passive, because a rebuild or a merge has excluded it.
	supersededUntil clock.Instant
	// supersededRebuildsHash is the RebuildSet.Hash of a history that a leader of an independent rebuild has superseded,
	// or 0. That leader may have acknowledged writes, so the log stores it, and only a forced recovery ends it.
	supersededRebuildsHash uint64
	// supersededGeneration is the highest generation that a replica which this one supersedes has reported.
	supersededGeneration uint64
	// formerVoters may have a replica of another history in the shard's range, and lastAnnouncement is their last poll.
	formerVoters     []topology.StoreID
	lastAnnouncement clock.Instant

	// The worker's tasks.
	applyQueue      []*raftpb.Entry
	applyQueueBytes int
	incoming        *incomingSnapshot
	rebuild         *rebuildTask
	// removalGeneration is not 0 once the replica is to be removed.
	removalGeneration uint64
	wake              chan struct{}

	// timer calls advance at timerDeadline, which is 0 if it is not set.
	timer         *time.Timer
	timerDeadline clock.Instant
	// changed, if not nil, is closed after the next event.
	changed chan struct{}
}

// addGroup reserves the shard's range. The group is inert until its worker starts.
func (s *Store) addGroup(state *ShardState, log *shardLog) *group {
	g := &group{
		store: s, id: state.Shard.Id, logger: s.config.Logger.With("shard", state.Shard.Id),
		state: state, log: log, leaseNonce: newLeaseNonce(), deferredResponses: make(map[topology.StoreID]*Message),
		recovery: newRecovery(), boots: newBootVector(s.config.Clock.Wall()), wake: make(chan struct{}, 1),
		election: election{lastContact: s.openedAt, lastLeaseContact: s.openedAt, lastMessageTime: s.now}, snapshotAfter: make(map[topology.StoreID]clock.Instant),
	}
	g.recovery.isRolledBack = log.isRolledBack || s.marker.marks[g.id].GetIsRolledBack()
	g.divergence.wasReportedBeforeStart = log.isDiverged
	g.supersededRebuildsHash = log.supersededRebuildsHash
	g.adoptEarlyReports()
	s.groups[g.id] = g
	return g
}

func (g *group) getTiming() *Timing { return &g.store.config.Timing }

func (g *group) alignLog() {
	if g.log.alignWithState(g.state.getApplied()) {
		g.enqueueRecord(nil, true)
	}
}

// openNode starts Raft from the applied state and the log.
func (g *group) openNode() {
	g.alignLog()
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.store.ID(), Storage: raftStorage{g}, Applied: g.state.AppliedIndex,
		ElectionTick: 2, HeartbeatTick: 1,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Errorf("open shard %d: %w", g.id, err))
	}
	g.node, g.role, g.leader, g.needsSnapshot = node, raft.StateFollower, 0, false
	g.formerVoters, g.recovery.rivals = g.listFormerVoters(), rivalCheck{}
	if g.postponeElection(); g.recovery.isComplete && g.log.term == initialTerm {
		g.startFirstElection()
	}
	g.processReady(nil)
	g.advance()
}

// closeNode stops Raft and closes the replica's handle.
func (g *group) closeNode() {
	g.recordOwnedRange()
	if g.leadership != nil {
		g.announceResignation(0)
		g.endLeadership()
	}
	g.node, g.role, g.leader = nil, raft.StateFollower, 0
	g.applyQueue, g.applyQueueBytes, g.backlog = nil, 0, rangeChangeBacklog{}
	if g.timer != nil {
		g.timer.Stop()
		g.timerDeadline = 0
	}
	g.withdrawFollowedLeader()
	g.closeReplica()
}

func (g *group) extendDeadlines(pause time.Duration) {
	g.election.extendDeadlines(g.store.now, pause)
	if g.leadership != nil {
		g.leadership.quorumDeadline = g.leadership.quorumDeadline.Add(pause)
	}
}

func (g *group) tick() {
	g.sendDeferredHeartbeatResponse()
	g.checkDirectoryForRebuild()
	g.enforceSupersession()
	g.election.reduceMargin(g.store.pacing.timeoutMargin)
	g.advance()
	if g.leadership != nil && g.leadership.quiescence.isQuiescent {
		g.tickQuiescentLeader()
	} else if g.leadership != nil {
		g.tickLeader()
	} else if g.node != nil {
		g.tickRecovery()
	}
	if g.node != nil {
		g.tickMerge()
	}
	if g.node != nil {
		g.persistRollback()
		g.announceRebuild()
	}
	if g.node != nil && !g.isMarkedRestored && g.isRestored() {
		g.enqueueMark()
	}
	g.tickDivergence()
	g.updateLacksSpace()
	g.confirmContact()
	if len(g.applyQueue) > 0 {
		signal(g.wake)
	}
	g.signalChange()
}

// advance does what is due, and sets the timer for the next deadline.
func (g *group) advance() {
	switch {
	case g.node == nil:
	case g.leadership != nil:
		g.advanceLeader()
	case !g.recovery.isComplete:
		g.advanceRecovery()
	default:
		g.advanceElection()
	}
}

// advanceAt makes advance run at deadline. A distant deadline is left to a later tick, so that a
// healthy follower sets no timer.
func (g *group) advanceAt(deadline clock.Instant) {
	delay := deadline.Sub(g.store.now)
	if delay > g.getTiming().HeartbeatInterval || g.timerDeadline != 0 && g.timerDeadline <= deadline {
		return
	}
	g.timerDeadline = deadline
	delay += time.Microsecond // A slow clock must not make the timer fire ever more often.
	if g.timer != nil {
		g.timer.Reset(delay)
		return
	}
	g.timer = time.AfterFunc(delay, func() {
		g.store.update(func() {
			g.timerDeadline = 0
			g.advance()
		})
	})
}

func (g *group) getChangeSignal() chan struct{} {
	if g.changed == nil {
		g.changed = make(chan struct{})
	}
	return g.changed
}

func (g *group) signalChange() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

func (g *group) handleMessage(from topology.StoreID, message *Message) {
	if g.node == nil {
		if message.Kind == Kind_KIND_POLL {
			g.store.send(from, &Message{ShardId: g.id, Kind: Kind_KIND_OPENING})
		}
		return
	}
	if !g.acceptAcrossRebuild(from, message) {
		return
	}
	switch message.Kind {
	case Kind_KIND_RAFT:
		g.handleRaftMessage(from, message)
	case Kind_KIND_POLL:
		g.handlePoll(from, message)
	case Kind_KIND_REPORT:
		g.recordRivals(from, message)
		g.handleReport(from, message)
	case Kind_KIND_MISSING:
		g.recordRivals(from, message)
		g.recordMissing(from, message)
		g.handleMissing(from)
	case Kind_KIND_OPENING:
		g.recovery.evidence.lastOpening = g.store.now
	case Kind_KIND_RELEASE_REQUEST:
		g.handleReleaseRequest(from, message)
	case Kind_KIND_RELEASE:
		g.handleRelease(from, message)
	case Kind_KIND_RESIGNATION:
		g.handleResignation(from, message)
	case Kind_KIND_FLUSH:
		g.store.startEarlyFlush()
	case Kind_KIND_ACTIVATION:
		g.handleActivation(true)
	}
}

// handleRaftMessage applies the rules that the library lacks, and then passes message to it.
func (g *group) handleRaftMessage(from topology.StoreID, message *Message) {
	isFromLeader := message.isRaft(raftpb.MsgHeartbeat) || message.isRaft(raftpb.MsgApp)
	if isFromLeader {
		g.election.lastMessageTime, g.recovery.lastSender = g.store.now, from
	}
	if !g.recovery.isComplete && !failpoint.IsEnabled("answer-during-recovery") {
		return // I3
	}
	if !g.acceptHistory(from, message) || !g.acceptBootIDs(from, message) {
		return
	}
	isAccepted := true
	if isFromLeader {
		isAccepted = g.acceptLeaderMessage(message)
	} else if message.isRaft(raftpb.MsgVote) || message.isRaft(raftpb.MsgPreVote) {
		isAccepted = g.acceptVoteRequest(message)
	} else if message.isRaft(raftpb.MsgVoteResp) {
		isAccepted = g.acceptVoteResponse(from, message)
	} else if g.leadership != nil && g.checkLeaderDeadlines() && message.Term == g.log.term {
		isAccepted = g.acceptFollowerResponse(from, message)
	}
	if !isAccepted {
		return
	}
	if message = g.limitResponse(from, message); message == nil {
		return
	}
	converted := message.convertToRaft(from, g.store.ID())
	if message.isRaft(raftpb.MsgHeartbeat) {
		converted.Commit = new(min(message.Commit, g.recovery.getVerifiedIndex(message.Term))) // I3
		if failpoint.IsEnabled("commit-unverified-entries") {
			converted.Commit = new(min(message.Commit, g.log.getLast().index))
		}
	}
	_ = g.node.Step(converted) // It refuses only responses from stores that are not members.
	g.processReady(message)
	g.replayDeferredResponses(from)
	if g.leadership != nil {
		g.proposeQueued()
	}
}

// stepLocal passes the library a message of a type that it normally generates itself.
func (g *group) stepLocal(messageType raftpb.MessageType) {
	_ = g.node.Step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// processReady carries out what the library decided. It follows every call that can change the
// library's state. cause is the received message that was just passed to it, or nil.
func (g *group) processReady(cause *Message) {
	for g.node.HasReady() {
		ready := g.node.Ready()
		var responses []*raftpb.Message
		isVoteChanged := false
		if ready.HardState != nil {
			isVoteChanged = g.log.term != ready.GetTerm() || g.log.vote != ready.GetVote()
			g.log.term, g.log.vote, g.log.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		if isVoteChanged || ready.SoftState != nil {
			g.stopFollowing()
		}
		if ready.SoftState != nil && ready.RaftState == raft.StateLeader && g.role != raft.StateLeader {
			g.assignHistoryID(&ready)
		}
		g.noteReceived(ready.Entries)
		// A new commit index alone is not worth an fsync. It is stored with the next entries.
		if isVoteChanged || len(ready.Entries) > 0 {
			g.enqueueRecord(ready.Entries, false)
		}
		if ready.SoftState != nil {
			g.changeRole(ready.RaftState, ready.Lead)
		}
		if g.leadership != nil {
			g.leadership.noteAppended(ready.Entries, g.store.now)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				responses = message.Responses
			case raftpb.MsgStorageApply:
				g.enqueueApply(message.Entries)
			default:
				g.sendRaftMessage(message, cause)
			}
		}
		for _, response := range responses {
			g.handleStorageResponse(response)
		}
	}
	g.signalChange()
}

func (g *group) changeRole(role raft.StateType, leader topology.StoreID) {
	if g.leadership != nil && role != raft.StateLeader {
		g.endLeadership()
	}
	previous := g.role
	g.role, g.leader = role, leader
	if leader != 0 {
		g.election.successor, g.election.failedCount = 0, 0
	}
	if role == raft.StateCandidate && previous != role {
		g.startCandidacy()
	} else if role == raft.StateLeader && previous != role {
		g.startLeadership()
	}
	g.publishLease()
}

func (g *group) sendRaftMessage(message *raftpb.Message, cause *Message) {
	// After each commit the library sends every follower an empty append, and gets a response. That is
	// half of all messages, and the next append or heartbeat carries the commit index anyway.
	if message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
		(cause == nil || cause.isRaft(raftpb.MsgAppResp) && !cause.Reject) {
		return
	}
	// A learner at the start of a rebuild holds the tentative result of another one with the same number, and so other data.
	if message.GetType() == raftpb.MsgApp && message.GetIndex() == getRebuildStart(g.state.getRebuildNumber()).index &&
		slices.Contains(g.state.Shard.Learners, message.GetTo()) {
		g.startSnapshot(message.GetTo())
		return
	}
	converted := convertMessageFromRaft(g.id, message)
	switch message.GetType() {
	case raftpb.MsgApp:
		converted.IsLeaseless = !g.grantsLeases()
		converted.HistoryId = g.findHistoryID(converted.LogTerm)
		converted.Commit = g.getAnnouncedCommit(message.GetTo(), converted.Commit)
	case raftpb.MsgHeartbeat:
		converted.Commit = g.getAnnouncedCommit(message.GetTo(), converted.Commit)
		converted.ReadGrant, converted.IsLeaseless = g.leadership.getReadGrant(message.GetTo()), !g.grantsLeases()
		converted.Round, converted.ReplicatedIndex = int64(g.leadership.sentRound), g.replicatedIndex
		converted.BootIdsDigest = g.leadership.getFollower(message.GetTo()).bootIDsDigest
	case raftpb.MsgHeartbeatResp:
		if cause.Kind == Kind_KIND_RELEASE {
			return
		}
		g.answerGrant(cause, converted)
		converted.Round, converted.IsUnverified = cause.Round, cause.Commit > g.log.commit
		converted.IsStalled, converted.Latencies = g.isStalled(), g.store.latencyMeter.latencies
		g.boots.stampResponse(converted)
		g.publishFollowedLeader(message.GetTo(), converted)
		if g.deferHeartbeatResponse(message.GetTo(), cause, converted) {
			return
		}
	}
	if g.deferAppend(message.GetTo(), converted, cause) {
		return
	}
	if g.leadership != nil && len(converted.Entries) > 0 {
		g.leadership.getFollower(message.GetTo()).recordSentMessage(converted, g.store.now)
	}
	g.store.send(message.GetTo(), converted)
}

// handleStorageResponse delays a vote or an acknowledgment until the log is synced.
func (g *group) handleStorageResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgStorageAppendResp {
		// shardLog already has the entries. So a committed entry is applied without waiting for the
		// local fsync, and alignWithState handles a crash in between.
		_ = g.node.Step(response)
		return
	}
	queue := &g.store.logQueue
	if len(queue.actions) >= maxWaitingActions {
		return
	}
	to, converted := response.GetTo(), convertMessageFromRaft(g.id, response)
	if to != g.store.ID() {
		g.boots.stampResponse(converted)
	}
	switch {
	case converted.Reject:
	case response.GetType() == raftpb.MsgAppResp:
		g.recovery.noteVerified(position{converted.Term, converted.Index})
	case response.GetType() == raftpb.MsgVoteResp:
		converted.SilenceNanoseconds = int64(g.store.now.Sub(g.election.lastLeaseContact)) // I4
		fallthrough
	default:
		if to != g.store.ID() {
			g.yieldToCandidate(response.GetType())
		}
	}
	queue.runAfterSync(func() {
		if to == g.store.ID() {
			g.handleMessage(to, converted)
		} else {
			g.store.send(to, converted)
		}
	})
}
