package server

import (
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/state"
	"github.com/tyto-store/tyto/internal/rpc"
)

// serveCommit inspects the batch before it proposes the same bytes, because a batch that Apply
// cannot decode or does not know would fail every replica.
func (s *Server) serveCommit(_ rpc.Peer, request *metadata.CommitRequest, reply func(*metadata.CommitResponse, error)) {
	summary, err := state.InspectBatch(request.Batch)
	if err != nil {
		reply(nil, err)
		return
	}
	firstKey, commandCount := summary.FirstKey, summary.CommandCount
	s.batchCount.Inc()
	s.commandCount.Add(float64(commandCount))
	invitedRate, acceptsBodies := s.appender.Load().countWrites(len(summary.KeyHashes))
	var leaderRebuilds *metadata.ShardRebuilds
	finish := func(result any, err error) {
		response, _ := result.(*metadata.CommitResponse)
		if err != nil {
			response = &metadata.CommitResponse{Statuses: slices.Repeat([]metadata.Status{classifyJournalError(err)}, commandCount), Rebuilds: leaderRebuilds}
		}
		if slices.ContainsFunc(response.Statuses, metadata.Status.NeedsOtherLeader) {
			response.Hint = s.getHint(firstKey)
		} else {
			response.InvitedWriteRate, response.AcceptsBodies = invitedRate, acceptsBodies
		}
		reply(response, nil)
	}
	shard := s.findShard(firstKey)
	// The gateway's map can be newer than this node's, so it may try again.
	if shard == nil || !s.isSupportedByAllNodes(summary.MinProtocolVersion) {
		finish(nil, &journal.NotLeaderError{})
		return
	}
	term, historyHash := shard.replica.GetLeaderHistory()
	rebuilds, isKnown := shard.replica.GetRebuilds()
	isOtherRebuild := request.RebuildsHash != 0 && (!isKnown || request.RebuildsHash != rebuilds.Hash())
	isOtherHistory := request.HistoryHash != 0 && request.HistoryHash != historyHash && !failpoint.IsEnabled("commit-across-term-gap")
	if term == 0 || isOtherRebuild || isOtherHistory {
		// Another history may have acknowledged a later attempt, of which the sessions of this one know nothing (I2).
		if isKnown && term != 0 {
			leaderRebuilds = &metadata.ShardRebuilds{Ids: rebuilds, HistoryHash: historyHash}
		}
		finish(nil, &journal.NotLeaderError{})
		return
	}
	if !shard.replica.HasSecondZone() && summary.HasClientWrite {
		// Gateways of every version treat this error as final. NotLeaderError would make them refuse reads too.
		finish(nil, journal.ErrOverloaded)
		return
	}
	if shard.replica.LacksSpace() {
		s.proposeWithoutGrowth(shard.replica, term, request.Batch, finish)
		return
	}
	s.gate.propose(shard.replica, term, summary.KeyHashes, request.Batch, finish)
}

func (s *Server) isSupportedByAllNodes(protocolVersion uint32) bool {
	return protocolVersion <= metadata.CommandVersion || s.view.Snapshot().HasProtocolVersion(protocolVersion) || failpoint.IsEnabled("propose-ungated-command")
}
