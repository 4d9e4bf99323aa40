package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
	witness "github.com/tyto-store/tyto/internal/witness"
)

var (
	commitMethod = rpc.NewMethod[CommitRequest, CommitResponse](0x0301, rpc.ClassMetadata)
	readMethod   = rpc.NewMethod[ReadRequest, ReadResponse](0x0302, rpc.ClassMetadata)
)

// InitialSplitKeys returns the boundaries between the shards of a new cluster.
func InitialSplitKeys() [][]byte { return keys.GetInitialSplits() }

// ServerConfig configures a Server. Logger and Registerer may be nil.
type ServerConfig struct {
	Transport  *rpc.Transport
	View       *topology.View
	Clock      clock.Clock
	Coherence  coherence.Mode
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is the journal.Application of one node, and serves the shards that the node leads.
type Server struct {
	transport   *rpc.Transport
	readMode    journal.ReadMode
	clockSource *witness.Source
	lookups     *lookupServer
	gate        *writeGate
	store       atomic.Pointer[journal.Store]

	// shardsMutex serializes changes of shards, an immutable list in the order of the keys.
	shardsMutex sync.Mutex
	shards      atomic.Pointer[[]*shardState]

	batchCount, commandCount, readCount prometheus.Counter
}

// NewServer registers the server's handlers on the transport.
func NewServer(config ServerConfig) *Server {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_metadata_" + name, Help: help})
	}
	server := &Server{
		transport:    config.Transport,
		clockSource:  witness.NewSource(config.Transport, config.View.SelfID(), config.Clock),
		batchCount:   newCounter("batches_total", "Command batches that this node received."),
		commandCount: newCounter("commands_total", "Commands that this node received."),
		readCount:    newCounter("reads_total", "Listings and other uncached reads that this node received."),
	}
	if config.Coherence == coherence.ModeQuorum {
		server.readMode = journal.ReadQuorum
	}
	server.shards.Store(new([]*shardState))
	server.gate = newWriteGate(config, server.store.Load)
	server.lookups = newLookupServer(server, config)
	commitMethod.HandleInline(config.Transport, server.serveCommit)
	readMethod.Handle(config.Transport, server.serveRead)
	routing.LocateMethod.HandleInline(config.Transport, func(_ rpc.Peer, request *routing.LocateRequest, reply func(*routing.Hint, error)) {
		reply(server.getHint(request.Key), nil)
	})
	return server
}

// SetStore names the node's current journal store, or nil while it has none.
func (s *Server) SetStore(store *journal.Store) {
	s.store.Store(store)
	if store == nil {
		// A store whose disk hangs may never close its state machines.
		s.replaceShards(func(*shardState) bool { return true }, nil)
	}
}

// Close removes the server's handlers.
func (s *Server) Close() {
	commitMethod.RemoveHandler(s.transport)
	readMethod.RemoveHandler(s.transport)
	routing.LocateMethod.RemoveHandler(s.transport)
	s.lookups.close()
	s.gate.close()
	s.clockSource.Close()
}

// OpenShard implements journal.Application.
func (s *Server) OpenShard(replica *journal.Replica, reader journal.Reader) (journal.StateMachine, error) {
	state, err := loadShardState(reader)
	if err != nil {
		return nil, fmt.Errorf("load the state of shard %d: %w", reader.Shard().Id, err)
	}
	state.server, state.replica = s, replica
	s.replaceShards(func(other *shardState) bool { return !other.span.Intersect(state.span).IsEmpty() }, state)
	return state, nil
}

func (s *Server) removeShard(state *shardState) {
	s.replaceShards(func(other *shardState) bool { return other == state }, nil)
}

func (s *Server) replaceShards(isRemoved func(*shardState) bool, added *shardState) {
	s.shardsMutex.Lock()
	defer s.shardsMutex.Unlock()
	shards := slices.DeleteFunc(slices.Clone(*s.shards.Load()), isRemoved)
	if added != nil {
		shards = slices.Insert(shards, countShardsUpTo(shards, added.span.Start), added)
	}
	s.shards.Store(&shards)
}

func countShardsUpTo(shards []*shardState, key []byte) int {
	return sort.Search(len(shards), func(index int) bool { return bytes.Compare(shards[index].span.Start, key) > 0 })
}

// findShard returns the local replica that owns key, or nil.
func (s *Server) findShard(key []byte) *shardState {
	shards := *s.shards.Load()
	if count := countShardsUpTo(shards, key); count > 0 && shards[count-1].span.IsBeforeEnd(key) {
		return shards[count-1]
	}
	return nil
}

func (s *Server) getHint(key []byte) *routing.Hint {
	state := s.findShard(key)
	if state == nil {
		return &routing.Hint{}
	}
	status := state.replica.Status()
	return &routing.Hint{Shard: status.Shard, Leader: topology.GetStoreNode(status.Leader), Term: status.Term}
}

// hashObjectKey returns the identity of a routing key in the lease tables.
func hashObjectKey(objectKey []byte) (uint64, bool) {
	bucketID, isObjectKey := keys.GetBucketID(objectKey)
	if !isObjectKey {
		return 0, false
	}
	return coherence.HashKey(bucketID, viewAsString(keys.DecodeObject(objectKey))), true
}

// inspectBatch returns the first key of an encoded CommandBatch, the hashes of the objects that it
// may change, and its number of commands.
func inspectBatch(encoded []byte) (firstKey []byte, keyHashes []uint64, commandCount int, err error) {
	err = visitCommands(encoded, func(command *Command) {
		if commandCount++; commandCount == 1 {
			firstKey = command.Key
		}
		if hash, isObjectKey := hashObjectKey(command.Key); isObjectKey && command.mayChangeObject() {
			keyHashes = append(keyHashes, hash)
		}
	})
	return firstKey, keyHashes, commandCount, err
}

// serveCommit decodes the batch before it proposes the same bytes, because a batch that Apply
// cannot decode would fail every replica.
func (s *Server) serveCommit(_ rpc.Peer, request *CommitRequest, reply func(*CommitResponse, error)) {
	firstKey, keyHashes, commandCount, err := inspectBatch(request.Batch)
	if err != nil {
		reply(nil, err)
		return
	}
	s.batchCount.Inc()
	s.commandCount.Add(float64(commandCount))
	finish := func(result any, err error) {
		response, _ := result.(*CommitResponse)
		if err != nil {
			response = &CommitResponse{Statuses: slices.Repeat([]Status{classifyJournalError(err)}, commandCount)}
		}
		if slices.ContainsFunc(response.Statuses, Status.needsOtherLeader) {
			response.Hint = s.getHint(firstKey)
		}
		reply(response, nil)
	}
	state := s.findShard(firstKey)
	if state == nil {
		finish(nil, &journal.NotLeaderError{})
		return
	}
	s.gate.propose(state.replica, keyHashes, request.Batch, finish)
}

func classifyJournalError(err error) Status {
	var notLeader *journal.NotLeaderError
	switch {
	case errors.As(err, &notLeader):
		return Status_STATUS_NOT_LEADER
	case errors.Is(err, journal.ErrOverloaded):
		return Status_STATUS_OVERLOADED
	}
	return Status_STATUS_OUTCOME_UNKNOWN
}

// countSharedRead creates the demand for a roster, unless no read may rely on a lease.
func (s *Server) countSharedRead(state *shardState) {
	if s.readMode == journal.ReadLease {
		state.replica.CountSharedRead()
	}
}

func (s *Server) getReadMode(needsQuorum bool) journal.ReadMode {
	if needsQuorum {
		return journal.ReadQuorum
	}
	return s.readMode
}

func (p *LeaseProof) describeLease(replica *journal.Replica, view journal.ReadView) *LeaseProof {
	p.Start, p.DurationNanoseconds = int64(view.LeaseStart), int64(view.LeaseExpiry.Sub(view.LeaseStart))
	p.IsQuorum, p.Roster = view.Mode == journal.ReadQuorum, replica.GetRoster()
	return p
}

func (s *Server) serveRead(ctx context.Context, _ rpc.Peer, request *ReadRequest) (*ReadResponse, error) {
	s.readCount.Inc()
	var response *ReadResponse
	var err error = &journal.NotLeaderError{}
	if state := s.findShard(request.Key); state != nil {
		proof := &LeaseProof{Arrival: s.clockSource.TakeReading()}
		read := func(view journal.ReadView) (err error) {
			if response, err = state.read(view.Reader, request); err == nil {
				response.Proof = proof.describeLease(state.replica, view)
			}
			return err
		}
		isShared := request.Query == Query_QUERY_OBJECT_PAGE
		if isShared && request.AllowsFollower && state.replica.LeaderTerm() == 0 {
			err = state.replica.ReadAsFollower([]uint64{journal.AllKeys}, maxReleaseWait, read)
		} else if err = state.replica.Read(ctx, s.getReadMode(request.NeedsQuorum), read); isShared && err == nil {
			s.countSharedRead(state)
		}
	}
	if err != nil && classifyJournalError(err) == Status_STATUS_NOT_LEADER {
		return &ReadResponse{Status: Status_STATUS_NOT_LEADER, Hint: s.getHint(request.Key)}, nil
	}
	return response, err
}

// read answers a request whose key is in the shard's range.
func (s *shardState) read(reader journal.Reader, request *ReadRequest) (*ReadResponse, error) {
	if request.Table >= journal.TableCount {
		return &ReadResponse{Status: Status_STATUS_INVALID_REQUEST}, nil
	}
	switch request.Query {
	case Query_QUERY_ROW:
		value, _, err := reader.Get(journal.Table(request.Table), request.Key)
		return &ReadResponse{Value: value}, err
	case Query_QUERY_ROW_PAGE:
		return readRowPage(reader, request)
	case Query_QUERY_LIVENESS:
		return readLiveness(reader, request)
	case Query_QUERY_UNUSED_LAYOUTS:
		return readUnusedLayouts(reader, request)
	case Query_QUERY_BUCKET_IS_DRAINED:
		return readBucketIsDrained(reader, request)
	}
	bucketID, isObjectKey := keys.GetBucketID(request.Key)
	if !isObjectKey {
		return &ReadResponse{Status: Status_STATUS_INVALID_REQUEST}, nil
	}
	if !s.isBucketOpen(bucketID, request.BucketGeneration) {
		return &ReadResponse{Status: Status_STATUS_BUCKET_CLOSED}, nil
	}
	switch request.Query {
	case Query_QUERY_BUCKET_IS_OPEN:
		return &ReadResponse{}, nil
	case Query_QUERY_OBJECT:
		return readObject(reader, request)
	case Query_QUERY_LAYOUT:
		return readLayout(reader, request)
	case Query_QUERY_OBJECT_PAGE:
		return readListPage(reader, request, mainTable)
	case Query_QUERY_UPLOAD_PAGE:
		return readListPage(reader, request, uploadTable)
	case Query_QUERY_PART_PAGE:
		return readPartPage(reader, request)
	}
	return &ReadResponse{Status: Status_STATUS_INVALID_REQUEST}, nil
}
