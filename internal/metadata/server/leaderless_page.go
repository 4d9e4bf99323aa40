package server

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// ReadLeaderlessPage answers a QUERY_ROW_PAGE from the local replicas that follow no leader, as diverged ones do not. The keys of
// all other shards have no rows. Nothing proves the rows current.
func (s *Server) ReadLeaderlessPage(request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	for _, shard := range *s.shards.Load() {
		span := shard.Span().Intersect(request.GetSpan())
		if span.IsEmpty() || shard.replica.Status().Leader != 0 {
			continue
		}
		if !bytes.Equal(span.Start, request.Key) {
			return &metadata.ReadResponse{ResumeKey: span.Start}, nil
		}
		err = shard.replica.ReadUnproven(func(view journal.ReadView) (err error) {
			response, err = shard.Read(view.Reader, request)
			return err
		})
		return response, err
	}
	return &metadata.ReadResponse{}, nil
}
