package server

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

func (s *Server) serveLivenessHint(_ context.Context, _ rpc.Peer, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	shard := s.findShard(request.Key)
	if shard == nil || shard.replica.LeaderTerm() == 0 {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_NOT_LEADER, Hint: s.getHint(request.Key)}, nil
	}
	query := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, Key: request.Key, Frames: request.Frames}
	var response *metadata.ReadResponse
	err := shard.replica.ReadUnproven(func(view journal.ReadView) (err error) {
		view.ExcludeFromLoad()
		response, err = shard.Read(view.Reader, query)
		return err
	})
	return &metadata.ReadResponse{Status: response.GetStatus(), IsLive: response.GetIsLive()}, err
}
