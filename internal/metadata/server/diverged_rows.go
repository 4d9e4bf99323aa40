package server

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/state"
)

// PageReader answers a QUERY_ROW_PAGE from some replicas. The keys of all other shards have no rows. Nothing proves the rows current.
type PageReader = func(*metadata.ReadRequest) (*metadata.ReadResponse, error)

// readFirstPage reads from the first of the sorted shards that has keys of request. getSpan returns false for a shard to skip.
func readFirstPage[Shard any](request *metadata.ReadRequest, shards []Shard, getSpan func(Shard) (keys.Span, bool), read func(Shard) (*metadata.ReadResponse, error)) (*metadata.ReadResponse, error) {
	for _, shard := range shards {
		span, isIncluded := getSpan(shard)
		if span = span.Intersect(request.GetSpan()); !isIncluded || span.IsEmpty() {
			continue
		}
		if !bytes.Equal(span.Start, request.Key) {
			return &metadata.ReadResponse{ResumeKey: span.Start}, nil
		}
		return read(shard)
	}
	return &metadata.ReadResponse{}, nil
}

// ReadLeaderlessPage is the PageReader of the local replicas that follow no leader, as diverged ones do not.
func (s *Server) ReadLeaderlessPage(request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	getSpan := func(shard *localShard) (keys.Span, bool) { return shard.Span(), shard.replica.Status().Leader == 0 }
	return readFirstPage(request, *s.shards.Load(), getSpan, func(shard *localShard) (response *metadata.ReadResponse, err error) {
		err = shard.replica.ReadUnproven(func(view journal.ReadView) (err error) {
			response, err = state.ReadRowPage(view.Reader, request)
			return err
		})
		return response, err
	})
}

// LoadClosedStore returns the PageReader of all replicas of store. It is valid until store is closed, and not safe for concurrent use.
func LoadClosedStore(store *journal.ClosedStore) (PageReader, error) {
	readers, err := store.ApplyLogs(func(reader journal.Reader) (journal.CommandApplier, error) { return state.Load(reader) })
	if err != nil {
		return nil, err
	}
	getSpan := func(reader journal.Reader) (keys.Span, bool) { return routing.GetSpan(reader.Shard()), true }
	return func(request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
		return readFirstPage(request, readers, getSpan, func(reader journal.Reader) (*metadata.ReadResponse, error) { return state.ReadRowPage(reader, request) })
	}, nil
}
