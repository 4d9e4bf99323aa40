package server

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/witness"
)

// Config configures a Server. Logger and Registerer may be nil.
type Config struct {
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
	view        *topology.View
	readMode    journal.ReadMode
	clockSource *witness.Source
	lookups     *lookupServer
	gate        *writeGate
	records     recordCache
	store       atomic.Pointer[journal.Store]
	// appender is nil until ServeBodies.
	appender atomic.Pointer[bodyAppender]

	// shardsMutex serializes changes of shards, an immutable list in the order of the keys.
	shardsMutex sync.Mutex
	shards      atomic.Pointer[[]*localShard]

	newCounter                          func(name, help string) prometheus.Counter
	batchCount, commandCount, readCount prometheus.Counter
}

// New registers the server's handlers on the transport.
func New(config Config) *Server {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_metadata_" + name, Help: help})
	}
	server := &Server{
		transport:    config.Transport,
		view:         config.View,
		clockSource:  witness.NewSource(config.Transport, config.View.SelfID(), config.Clock),
		newCounter:   newCounter,
		batchCount:   newCounter("batches_total", "Command batches that this node received."),
		commandCount: newCounter("commands_total", "Commands that this node received."),
		readCount:    newCounter("reads_total", "Listings and other uncached reads that this node received."),
	}
	if !config.Coherence.NeedsClocks() {
		server.readMode = journal.ReadQuorum
	}
	server.shards.Store(new([]*localShard))
	server.gate = newWriteGate(config, server.store.Load)
	server.lookups = newLookupServer(server, config)
	metadata.CommitMethod.HandleInline(config.Transport, server.serveCommit)
	metadata.ReadMethod.Handle(config.Transport, server.serveRead)
	metadata.ExtentHintMethod.Handle(config.Transport, server.serveExtentHint)
	metadata.LivenessHintMethod.Handle(config.Transport, server.serveLivenessHint)
	routing.LocateMethod.HandleInline(config.Transport, func(_ rpc.Peer, request *routing.LocateRequest, reply func(*routing.Hint, error)) {
		if shard := server.findShard(request.Key); shard != nil {
			shard.replica.CheckLeader()
		}
		hint := server.getHint(request.Key)
		hint.CanForward = hint.Leader != 0 && config.Transport.IsReachable(config.View.GetAddress(hint.Leader))
		reply(hint, nil)
	})
	config.Transport.ServeForwarding()
	return server
}

// SetStore names the node's current journal store, or nil while it has none.
func (s *Server) SetStore(store *journal.Store) {
	s.store.Store(store)
	if store == nil {
		// A store whose disk hangs may never close its state machines.
		s.replaceShards(func(*localShard) bool { return true }, nil)
	}
}

// Close removes the server's handlers.
func (s *Server) Close() {
	metadata.CommitMethod.RemoveHandler(s.transport)
	metadata.ReadMethod.RemoveHandler(s.transport)
	metadata.ExtentHintMethod.RemoveHandler(s.transport)
	metadata.LivenessHintMethod.RemoveHandler(s.transport)
	routing.LocateMethod.RemoveHandler(s.transport)
	s.appender.Load().close()
	s.lookups.close()
	s.gate.close()
	s.clockSource.Close()
}

func classifyJournalError(err error) metadata.Status {
	var notLeader *journal.NotLeaderError
	switch {
	case errors.As(err, &notLeader):
		return metadata.Status_STATUS_NOT_LEADER
	case errors.Is(err, journal.ErrOverloaded):
		return metadata.Status_STATUS_OVERLOADED
	}
	return metadata.Status_STATUS_OUTCOME_UNKNOWN
}
