package journal

import (
	"github.com/tyto-store/tyto/internal/topology"
)

// Status describes one replica at one moment.
type Status struct {
	// Shard is the applied descriptor. It must not be modified.
	Shard *topology.Shard
	Term  uint64
	// Leader is the store believed to lead, or 0.
	Leader   topology.StoreID
	IsLeader bool
	// IsServing is true on a leader that has satisfied I4 and holds a valid lease.
	IsServing bool
	// IsRecovering is true until the replica has finished its restart recovery (I3).
	IsRecovering bool
	// IsChangingVoters is true during the joint configuration of a voter replacement.
	IsChangingVoters bool
	AppliedIndex     uint64
	// LastTerm and LastIndex identify the last log entry.
	LastTerm, LastIndex uint64
	// SizeBytes estimates the size of the shard's tables. It is a few seconds old.
	SizeBytes uint64
	// CommandCount counts the commands that this replica has applied since it was opened.
	CommandCount uint64
	// Followers lists the other voters and the learners. It is set only on the leader.
	Followers []FollowerStatus
}

// FollowerStatus is the leader's knowledge of one other replica.
type FollowerStatus struct {
	Store     topology.StoreID
	IsLearner bool
	// IsLive is true if the replica acknowledged a heartbeat within the election timeout.
	IsLive bool
	// IsCaughtUp is true if the replica is live and holds the entries committed a moment ago.
	IsCaughtUp bool
	MatchIndex uint64
}
