package server

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
)

func (s *Server) serveExtentHint(_ context.Context, _ rpc.Peer, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	query := &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Table: uint32(metadata.MainTable), Key: keys.EncodeExtent(request.ExtentId)}
	response, shard := &metadata.ReadResponse{}, s.findShard(query.Key)
	if shard == nil {
		return response, nil
	}
	err := shard.replica.ReadUnproven(func(view journal.ReadView) (err error) {
		response, err = shard.Read(view.Reader, query)
		return err
	})
	return response, err
}
