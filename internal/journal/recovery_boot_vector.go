package journal

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// firstBootID belongs to a replica that had no predecessor on its store, and so announces no boot ID.
const firstBootID = 1

// bootVector keeps a vote or an acknowledgment from counting once its sender has restarted, without any
// clock (I3). Every majority includes a voter that answered the restarted replica's poll. If it did so
// after its own vote or acknowledgment, the report covers that. Otherwise its response carries the new
// boot ID, which voids the responses of earlier boots. See journal/decisions/boot-ids.md.
type bootVector struct {
	// own exceeds the boot IDs of the store's earlier replicas of the shard. The wall clock is only the
	// first guess: a replica that learns of a higher one raises its own and polls again. An intact replica has
	// lost nothing, so it keeps the boot IDs of its marker.
	own uint64
	// isUnannounced is true from a raise of own after the recovery until the replica has recovered again.
	isUnannounced bool
	// others has the highest known boot ID of each other store. It is replaced, never modified.
	others map[topology.StoreID]uint64
	digest uint64
	// The leader of confirmedTerm has the boot IDs with confirmedDigest.
	confirmedTerm, confirmedDigest uint64
}

func newBootVector(now time.Time) bootVector {
	return bootVector{own: uint64(max(now.UnixMicro(), firstBootID+1))}
}

// computeBootDigest changes whenever a boot ID rises.
func computeBootDigest(bootIDs map[topology.StoreID]uint64) (sum uint64) {
	for _, bootID := range bootIDs {
		sum += bootID
	}
	return sum
}

func (b *bootVector) stampResponse(response *Message) {
	if response.BootId = b.own; response.Term != b.confirmedTerm || b.digest != b.confirmedDigest {
		response.BootIds = b.others
	}
}

// acceptBootIDs merges the boot IDs of message, and returns false if its sender has restarted since, or if
// this replica has to raise its own.
func (g *group) acceptBootIDs(from topology.StoreID, message *Message) bool {
	if message.BootId == 0 {
		return true
	}
	if message.BootId < g.boots.others[from] && !failpoint.IsEnabled("accept-response-of-earlier-boot") {
		g.sendPoll(from) // If the sender still runs, it must raise its boot ID.
		return false
	}
	ownBootID := g.boots.own
	g.mergeBootIDs(from, message)
	if g.leadership != nil && len(message.BootIds) > 0 && g.state.isMember(from) {
		g.leadership.getFollower(from).bootIDsDigest = computeBootDigest(message.BootIds)
	}
	return g.boots.own == ownBootID
}

func (g *group) mergeBootIDs(from topology.StoreID, message *Message) {
	g.recordBootID(from, message.BootId)
	for store, bootID := range message.BootIds {
		// Leaving out former members bounds the vector.
		if store != g.store.ID() && (g.state.isMember(store) || g.getNewestState().isMember(store)) {
			g.recordBootID(store, bootID)
		}
	}
	if earlier := message.BootIds[g.store.ID()]; earlier > g.boots.own && !failpoint.IsEnabled("boot-id-trusts-wall-clock") {
		g.boots.own, g.recovery.nonce = earlier+1+rand.Uint64N(1<<20), rand.Int64()
		clear(g.recovery.evidence.answers)
		g.markBootIDs()
		if g.recovery.isIntact && !failpoint.IsEnabled("trust-outdated-marker") {
			g.discardMarker()
		}
		if g.recovery.isComplete {
			if !failpoint.IsEnabled("use-unannounced-boot-id") {
				g.repeatRecovery()
			}
			g.sendPolls()
		}
	}
}

// repeatRecovery makes a recovered replica passive again. The higher boot ID may be that of a process on a copy of the
// store's disk, whose promises this replica lacks as after a rollback. See journal/bugs/copied-node-admitted.md.
func (g *group) repeatRecovery() {
	if g.leadership != nil {
		g.resign(0, "another voter knows a later start of this store")
	}
	_ = g.node.ForgetLeader() // Otherwise the library ignores the term that the recovery adopts.
	g.processReady(nil)
	g.stopFollowing()
	g.boots.isUnannounced, g.election.hasStaleVote = true, true
	previous := g.recovery
	g.recovery = newRecovery()
	g.recovery.newest, g.recovery.lastSender = previous.newest, previous.lastSender
	g.recovery.isRolledBack = previous.isRolledBack
	// The other process may have had replicas of any shard that was split off since this store's start.
	clear(g.store.ownedRanges)
	clear(g.store.removedFloors)
	g.store.earlyPolls = newEarlyPolls(g.store.config.Clock.Wall())
	g.discardMarker()
}

// checkBootAnnouncement ends a repeated recovery. The other process may have supported a lease until then (I4).
func (g *group) checkBootAnnouncement() {
	if g.boots.isUnannounced && g.recovery.isComplete {
		g.boots.isUnannounced, g.election.lastContact, g.election.lastLeaseContact = false, g.store.now, g.store.now
	}
}

func (g *group) recordBootID(store topology.StoreID, bootID uint64) {
	boots := &g.boots
	if bootID <= boots.others[store] {
		return
	}
	others := make(map[topology.StoreID]uint64, len(boots.others)+1)
	maps.Copy(others, boots.others)
	others[store] = bootID
	boots.others, boots.digest = others, computeBootDigest(others)
	g.withdrawFollowedLeader()
	g.markBootIDs()
	if failpoint.IsEnabled("keep-responses-of-earlier-boot") {
		return
	}
	delete(g.recovery.evidence.answers, store)
	g.closeReadQuorum()
	if l := g.leadership; l != nil && l.followers[store] != nil {
		// The earlier boot may still run, so its acknowledgment of a new round proves nothing.
		l.followers[store].acknowledgedRound = min(l.followers[store].acknowledgedRound, l.confirmedRound)
	}
	// The library cannot take back a vote or an acknowledgment that it has counted.
	if g.role == raft.StateCandidate && slices.Contains(g.election.grantedVotes, store) {
		g.election.hasStaleVote = true
	} else if g.leadership != nil && g.getProgress()[store].Match > g.log.commit {
		g.resign(0, "a follower has restarted after it acknowledged an uncommitted entry")
	}
}
