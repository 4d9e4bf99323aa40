package journal

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

// The roster is the set of followers to which a busy leader grants read leases, so that they answer reads too
// (I15). This file is the leader's side, and read_follower_lease.go the follower's.
//
// The leader applies a committed entry only when every member has received it, and tells followers of
// a commit only after it has applied the entry (I16). So applied state is released state on every replica.

const (
	// By default a roster needs defaultRosterReadRate, and more than smallClusterNodeCount nodes. Fewer gateways
	// batch well enough at the leaders, and a roster then only delays writes (journal/decisions/read-designs.md).
	defaultRosterReadRate = 200
	smallClusterNodeCount = 2 * topology.ZoneCount * topology.VotersPerZone
	// rosterIdleTimeout is how long a roster outlasts the reads that called for it.
	rosterIdleTimeout = 10 * time.Second
	// exclusionPeriod keeps a member that has fallen behind from delaying writes again at once.
	exclusionPeriod = 2 * time.Second
	// maxWaitingLeaseRequests exceeds the rounds in one lease duration.
	maxWaitingLeaseRequests = 16
)

// roster is the part of leadership that concerns read leases.
type roster struct {
	// Leases are granted until demandEnd.
	demandEnd clock.Instant
	// meanReadRate is a moving average of the shared reads a second, over all members.
	meanReadRate float64
	// nodes lists the members and the leader, or nothing. It is replaced, and never modified.
	nodes []topology.NodeID
}

// rosterMember is the leader's record of one follower's read lease.
type rosterMember struct {
	// requests wait for a majority to acknowledge a later round. qualified is the newest one that has had that.
	requests  []leaseRequest
	qualified leaseRequest
	// leaseEnd is when every lease of the follower has surely ended, and grantRound the last round that granted one.
	leaseEnd, grantRound clock.Instant
	// grantedNonce identifies the replica that got that lease.
	grantedNonce int64
	// The follower applies floorIndex before it reads, so no entry up to there waits for it.
	floorIndex    uint64
	receivedIndex uint64
	excludedUntil clock.Instant
	// roundTrip is that of the last heartbeat. It has been slow in the last slowLinkTicks ticks.
	roundTrip     time.Duration
	slowLinkTicks int
	// A read on the follower waits for awaitedIndex. It has been told of releases up to announcedIndex.
	awaitedIndex, announcedIndex uint64
}

type leaseRequest struct {
	// The lease starts at sendTime on the clock of the replica with this nonce.
	nonce    int64
	sendTime clock.Instant
	// The request arrived at arrivalTime, after the round lastRound was sent.
	arrivalTime, lastRound clock.Instant
}

// tickRoster measures the demand for a roster.
func (g *group) tickRoster() {
	if g.replica == nil {
		return
	}
	r := &g.leadership.roster
	readCount := g.replica.sharedReadCount.Swap(0) * uint64(max(1, len(r.nodes)))
	flow.UpdateMean(&r.meanReadRate, float64(readCount)/g.getTiming().HeartbeatInterval.Seconds(), 4)
	threshold := g.store.config.RosterReadRate
	if threshold == 0 && len(g.store.config.View.Snapshot().Nodes) > smallClusterNodeCount {
		threshold = defaultRosterReadRate
	}
	if threshold > 0 && r.meanReadRate >= threshold {
		r.demandEnd = g.store.now.Add(rosterIdleTimeout)
	}
	// A follower reports its round trip to a majority, which hides a slow link to the leader.
	for _, member := range g.leadership.followers {
		if g.store.now < r.demandEnd && g.isSlow(&StoreLatencies{RoundTripNanoseconds: int64(member.roundTrip)}) && !failpoint.IsEnabled("lease-over-slow-link") {
			member.slowLinkTicks++
		} else {
			member.slowLinkTicks = 0
		}
	}
}

// grantReadLeases decides which heartbeats of the round sentRound carry a lease.
func (g *group) grantReadLeases() {
	l, now := g.leadership, g.store.now
	var nodes []topology.NodeID
	if now < l.roster.demandEnd && g.isEstablished() && l.suspension == nil {
		for _, status := range g.listFollowers() {
			f := l.getFollower(status.Store)
			isSlow := status.IsSlow || f.slowLinkTicks >= slowTickCount
			if !status.IsCaughtUp || isSlow || !slices.Contains(g.state.Shard.Voters, status.Store) {
				if now < f.leaseEnd {
					f.excludedUntil = now.Add(exclusionPeriod)
				}
			} else if now >= f.excludedUntil && g.grantReadLease(&f.rosterMember) {
				nodes = append(nodes, topology.GetStoreNode(status.Store))
			}
		}
	}
	if len(nodes) > 0 {
		nodes = append(nodes, topology.GetStoreNode(g.store.ID()))
	}
	l.roster.nodes = nodes
	if g.replica != nil {
		g.replica.setRoster(l.roster.nodes)
	}
}

func (g *group) grantReadLease(member *rosterMember) bool {
	request := member.qualified
	end := request.arrivalTime.Add(clock.AddDriftMargin(g.getTiming().LeaseDuration))
	isHeld := g.store.now < member.leaseEnd
	// A request with another nonce may be a delayed one, while the holder of the lease still runs.
	if !g.grantsLeases() || request.sendTime == 0 || end <= g.store.now || isHeld && member.grantedNonce != request.nonce {
		return false
	}
	if !isHeld {
		member.floorIndex = g.log.getLast().index
	}
	member.leaseEnd, member.grantRound, member.grantedNonce = end, g.leadership.sentRound, request.nonce
	return true
}

// getReadGrant returns the lease for a heartbeat of the round sentRound, or nil.
func (l *leadership) getReadGrant(to topology.StoreID) *ReadGrant {
	member := l.getFollower(to)
	if member.grantRound != l.sentRound {
		return nil
	}
	return &ReadGrant{Nonce: member.grantedNonce, Start: int64(member.qualified.sendTime), FloorIndex: member.floorIndex, Roster: l.roster.nodes}
}

// noteLeaseRequest processes a heartbeat response, which asks for a lease unless the follower declines one.
func (g *group) noteLeaseRequest(member *rosterMember, response *Message) {
	member.roundTrip = g.store.now.Sub(clock.Instant(response.Round))
	// The follower has seen a round without a grant, which ended its lease.
	if clock.Instant(response.Round) > member.grantRound && member.leaseEnd != 0 && response.LeaseNonce == member.grantedNonce {
		member.leaseEnd = 0
		g.wakeForRelease()
	}
	request := leaseRequest{response.LeaseNonce, clock.Instant(response.LeaseRequestTime), g.store.now, g.leadership.sentRound}
	switch count := len(member.requests); {
	case request.sendTime == 0:
		member.requests, member.qualified = nil, leaseRequest{}
	case failpoint.IsEnabled("grant-without-majority"):
		member.qualified = request
	case count > 0 && member.requests[count-1].lastRound == request.lastRound:
		member.requests[count-1] = request
	case count < maxWaitingLeaseRequests:
		member.requests = append(member.requests, request)
	}
}

// qualifyLeaseRequests accepts the requests that preceded a confirmed round. No later leader serves until
// one lease duration after that round (I4), whatever this store's clock does.
func (l *leadership) qualifyLeaseRequests() {
	for _, member := range l.followers {
		count := 0
		for ; count < len(member.requests) && member.requests[count].lastRound < l.confirmedRound; count++ {
			member.qualified = member.requests[count]
		}
		member.requests = slices.Delete(member.requests, 0, count)
	}
}

// hasReadLease reports whether store may hold a lease, or any store if it is 0.
func (g *group) hasReadLease(store topology.StoreID) bool {
	for id, member := range g.leadership.followers {
		if g.store.now < member.leaseEnd && (store == 0 || store == id) {
			return true
		}
	}
	return false
}

// endReadLease stops the grants to a voter that is about to be removed, and reports whether its lease has ended.
// After its removal it would receive no entries, and they would wait for its lease to expire.
func (g *group) endReadLease(store topology.StoreID) bool {
	if store == 0 {
		return true
	}
	l := g.leadership
	member := l.getFollower(store)
	if member.excludedUntil = g.store.now.Add(exclusionPeriod); member.grantRound == l.sentRound {
		g.sendRound()
	}
	return !g.hasReadLease(store)
}

// countReleasedEntries returns how many entries of applyQueue may be applied (I16).
func (g *group) countReleasedEntries() int {
	count := uint64(len(g.applyQueue))
	if count == 0 || g.leadership == nil || failpoint.IsEnabled("release-without-receipt") {
		return int(count)
	}
	previousIndex := g.applyQueue[0].GetIndex() - 1
	for _, member := range g.leadership.followers {
		if g.store.now < member.leaseEnd {
			count = min(count, max(member.receivedIndex, member.floorIndex, previousIndex)-previousIndex)
		}
	}
	return int(count)
}

func (g *group) wakeForRelease() {
	if g.countReleasedEntries() > 0 {
		signal(g.wake)
	}
}

// getAnnouncedCommit returns the commit index for a message to a follower. A follower that applied an entry
// before the leader could show a write that a later read on the leader lacks.
func (g *group) getAnnouncedCommit(to topology.StoreID, commit uint64) uint64 {
	if !failpoint.IsEnabled("announce-unreleased-commit") {
		commit = min(commit, g.state.AppliedIndex)
	}
	if g.leadership != nil {
		member := g.leadership.getFollower(to)
		member.announcedIndex = max(member.announcedIndex, commit)
	}
	return commit
}

func (g *group) handleReleaseRequest(from topology.StoreID, request *Message) {
	if l := g.leadership; l != nil && request.Term == l.term && g.state.isMember(from) {
		member := l.getFollower(from)
		member.awaitedIndex = max(member.awaitedIndex, request.Index)
		g.announceReleases()
	}
}

// announceReleases informs the followers on which a read waits. The others learn of a release from the
// next append or heartbeat.
func (g *group) announceReleases() {
	for store, member := range g.leadership.followers {
		if member.announcedIndex < min(member.awaitedIndex, g.state.AppliedIndex) {
			g.store.send(store, &Message{ShardId: g.id, Kind: Kind_KIND_RELEASE, Term: g.log.term, Commit: g.getAnnouncedCommit(store, g.state.AppliedIndex)})
		}
	}
}
