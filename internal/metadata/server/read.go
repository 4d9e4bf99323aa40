package server

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// countSharedRead creates the demand for a roster, if reads may rely on its leases.
func (s *Server) countSharedRead(shard *localShard) {
	if s.readMode == journal.ReadLease {
		shard.replica.CountSharedRead()
	}
}

func (s *Server) getReadMode(needsQuorum bool) journal.ReadMode {
	if needsQuorum {
		return journal.ReadQuorum
	}
	return s.readMode
}

func describeLease(proof *metadata.LeaseProof, shard *localShard, view journal.ReadView) *metadata.LeaseProof {
	proof.RevocationFloor = shard.GetRevocations().GetVersion()
	proof.Start, proof.DurationNanoseconds = int64(view.LeaseStart), int64(view.LeaseExpiry.Sub(view.LeaseStart))
	proof.IsQuorum, proof.Roster = view.Mode != journal.ReadLease, shard.replica.GetRoster()
	proof.RebuildIds, _ = shard.replica.GetRebuilds() // A replica with a lease has applied an entry of its rebuild.
	return proof
}

// isBackgroundQuery is true for the queries of compaction, repair and the sweeps. They come in bursts and pace themselves,
// so neither a split nor a move would help them.
func isBackgroundQuery(query metadata.Query) bool {
	switch query {
	case metadata.Query_QUERY_LIVENESS, metadata.Query_QUERY_ROW_PAGE, metadata.Query_QUERY_REFERENCE_PAGE,
		metadata.Query_QUERY_REFERENCED_EXTENTS, metadata.Query_QUERY_SEGMENT_OWNERS, metadata.Query_QUERY_MASTER_KEY_USES,
		metadata.Query_QUERY_UNUSED_LAYOUTS:
		return true
	default:
		return false
	}
}

func (s *Server) serveRead(ctx context.Context, _ rpc.Peer, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	s.readCount.Inc()
	var response *metadata.ReadResponse
	var err error = &journal.NotLeaderError{}
	if shard := s.findShard(request.Key); shard != nil {
		proof := &metadata.LeaseProof{Arrival: s.clockSource.TakeReading()}
		read := func(view journal.ReadView) (err error) {
			if isBackgroundQuery(request.Query) {
				view.ExcludeFromLoad()
			}
			if response, err = shard.Read(view.Reader, request); err == nil {
				response.Proof = describeLease(proof, shard, view)
			}
			return err
		}
		mode := s.getReadMode(request.NeedsQuorum)
		isShared := request.Query == metadata.Query_QUERY_OBJECT_PAGE
		if isShared && request.AllowsFollower && mode == journal.ReadLease && shard.replica.LeaderTerm() == 0 {
			err = shard.replica.ReadAsFollower([]uint64{journal.AllKeys}, maxReleaseWait, read)
		} else if err = shard.replica.Read(ctx, mode, read); isShared && err == nil {
			s.countSharedRead(shard)
		}
	}
	if err != nil && classifyJournalError(err) == metadata.Status_STATUS_NOT_LEADER {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_NOT_LEADER, Hint: s.getHint(request.Key)}, nil
	}
	return response, err
}
