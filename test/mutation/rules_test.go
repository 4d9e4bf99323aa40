//go:build mutation

package mutation

// rules lists every check that enforces one of the invariants I2 to I8 of docs/architecture.md, and the
// pruning of bucket markers (I13).
var rules = []rule{
	{"I2 a repeated command returns its first result", "metadata/state.go", []edit{
		{"entry.Find(command.Sequence); found {", "entry.Find(command.Sequence); found && false {"},
	}},
	{"I2 a refusal is recorded", "metadata/state.go", []edit{
		{"entry.Record(command.Sequence, int32(status))", "if status == Status_STATUS_OK { entry.Record(command.Sequence, int32(status)) }"},
	}},

	{"I3 a started replica waits before it polls", "journal/recovery.go", []edit{
		{"s.openedAt.Add(clock.Lengthen(s.config.Timing.RecoveryWait))", "s.openedAt"},
	}},
	{"I3 a recovering replica is passive", "journal/group.go", []edit{
		{"return // I3", ""},
	}},
	{"I3 recovery needs five reports", "journal/recovery.go", []edit{
		{"len(voters)-len(voters)/2)", "len(voters)/2)"},
	}},
	{"I3 a replica votes only for a log at its floor", "journal/election.go", []edit{
		{"return g.recovery.isCurrentEnough(position{message.LogTerm, message.Index})", "return true"},
	}},
	{"I3 a replica below its floor does not campaign", "journal/election.go", []edit{
		{"g.recovery.isCurrentEnough(g.log.getLast()) && ", ""},
	}},
	{"I3 a heartbeat commits no unverified entry", "journal/group.go", []edit{
		{"min(message.Commit, g.recovery.getVerifiedIndex(message.Term))", "min(message.Commit, g.log.getLast().index)"},
	}},
	{"I3 a candidate counts no old vote", "journal/election.go", []edit{
		{"g.isTooOld(g.election.candidateSince)", "false"},
	}},
	{"I3 a leader counts no old acknowledgment", "journal/leader.go", []edit{
		{"g.isTooOld(uncommitted[0].time)", "false"},
	}},

	{"I4 a new leader waits for earlier leases", "journal/leader.go", []edit{
		{"g.store.now >= l.serveAfter && ", ""},
	}},
	{"I4 a new leader first applies an entry of its term", "journal/leader.go", []edit{
		{"g.state.AppliedIndex >= l.firstIndex && ", ""},
	}},
	{"I4 the wait covers the last contact of every voter", "journal/election.go", []edit{
		{"g.noteSilence(time.Duration(message.SilenceNanoseconds))", ""},
	}},
	{"I4 a leader does not read after its lease", "journal/read.go", []edit{
		{"r.group.store.config.Clock.Now() < current.expiry", "true"},
	}},

	{"I5 a read joins no validation that was already sent", "coherence/queue.go", []edit{
		{"isFlushScheduled bool", "isFlushScheduled bool; sent *Batch[Record]"},
		{"q.inFlightCount++", "q.inFlightCount++; q.sent = batch"},
		{"q.inFlightCount--", "q.inFlightCount--; q.sent = nil"},
		{"batch = q.openLocked()", `if q.sent != nil {
			for index, shared := range q.sent.Validations {
				if shared.Key == validation.Key { return q.sent, index, Action[Record]{} }
			}
		}
		batch = q.openLocked()`},
	}},

	{"I6 a session lease ends with the leader lease", "coherence/leader.go", []edit{
		{"int64(leaseExpiry.Sub(now))", "int64(leaseExpiry.Sub(now) + time.Second)"},
	}},
	{"I6 a session lease counts from the sending of the request", "metadata/lookup_lane.go", []edit{
		{"Renew(response.Session, batch.SendTime,", "Renew(response.Session, l.client.clock.Now(),"},
	}},
	{"I6 a session lease has a drift margin", "coherence/holder.go", []edit{
		{"clock.Shorten(clock.Shorten(time.Duration(update.LeaseNanoseconds)))", "time.Duration(update.LeaseNanoseconds)"},
	}},

	{"I7 a write waits for the holders of its key", "coherence/leader.go", []edit{
		{"return l.holders.takeInvalidations(), write == nil", "return l.holders.takeInvalidations(), true"},
		{"write = l.holders.addWaiter(hash, write, resume)", "_ = write"},
	}},
	{"I7 no lease is granted during a write", "coherence/write_summary.go", []edit{
		{"w.pendingCounts[slot] == 0 && ", ""},
	}},

	{"I8 a renewal after a gap is ignored", "coherence/holder.go", []edit{
		{" || current.processed < update.Sequence", ""},
	}},
	{"I8 an overtaken grant is ignored", "coherence/holder.go", []edit{
		{"current.newest > update.Sequence", "false"},
	}},

	{"I13 a shard prunes its bucket markers", "metadata/state.go", []edit{
		{"command.MayPruneMarkers && ", "false && "},
	}},
	{"I13 pruning waits for the protocol version", "metadata/state.go", []edit{
		{"command.MayPruneMarkers && ", ""},
	}},
	{"I13 the floor is above every pruned marker", "metadata/state_bucket.go", []edit{
		{"max(floor, generation+1)", "max(floor, generation)"},
	}},
	{"I13 the floor refuses lower generations", "metadata/state_bucket.go", []edit{
		{" || generation < c.floor", ""},
	}},
	{"I13 the floor is stored", "metadata/state_bucket.go", []edit{
		{"return setLocalNumber(batch, counterPrefix, bucketFloorCounter, floor)", "return nil"},
	}},
	{"I13 a merge keeps the higher floor", "metadata/state_merge.go", []edit{
		{"absorbed.closedBuckets.floor", "0"},
	}},
}
