package server

import (
	"bytes"
	"sort"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// Read omits the keys that the directory gives to another shard of a higher generation, since the routers send their
// writes there. A serving replica has such keys only after a rebuild or a rollback. See journal/bugs/partial-rebuild-lists-stale-keys.md.
func (s *localShard) Read(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	other := findNewerShard(s.server.view.Snapshot().Shards, reader.Shard(), request.Key)
	if other == nil {
		return s.Machine.Read(reader, request)
	}
	if other.Contains(request.Key) {
		return nil, &journal.NotLeaderError{}
	}
	truncated := &truncatedReader{Reader: reader, shard: reader.Shard().CloneVT()}
	truncated.shard.EndKey = other.StartKey
	return s.Machine.Read(truncated, request)
}

// findNewerShard returns the first other shard in directory that overlaps shard from key on and has a higher generation, or nil.
func findNewerShard(directory []*topology.Shard, shard *topology.Shard, key []byte) *topology.Shard {
	first := sort.Search(len(directory), func(index int) bool { return routing.GetSpan(directory[index]).IsBeforeEnd(key) })
	for _, entry := range directory[first:] {
		if !routing.GetSpan(shard).IsBeforeEnd(entry.StartKey) {
			break
		}
		if entry.Id != shard.Id && entry.Generation > shard.Generation {
			return entry
		}
	}
	return nil
}

// truncatedReader ends the range of Reader at shard.EndKey, which is not empty.
type truncatedReader struct {
	journal.Reader
	shard *topology.Shard
}

func (r *truncatedReader) Shard() *topology.Shard { return r.shard }

func (r *truncatedReader) NewIterator(table journal.Table, lower, upper []byte) (journal.Iterator, error) {
	if len(upper) == 0 || bytes.Compare(upper, r.shard.EndKey) > 0 {
		upper = r.shard.EndKey
	}
	return r.Reader.NewIterator(table, lower, upper)
}
