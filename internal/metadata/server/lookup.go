package server

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
)

// maxBlockingLookups bounds the requests that wait for storage or for a proof of leadership.
const maxBlockingLookups = 8192

// maxReleaseWait is how long a read on a follower waits for a write. The leader can answer with the previous version.
const maxReleaseWait = 50 * time.Millisecond

// lookupServer validates cached records and grants key leases for the shards that the node leads.
type lookupServer struct {
	server        *Server
	grantsLeases  bool
	blocks        atomic.Pointer[BlockSource]
	blockingSlots *semaphore.Weighted
	fillSlots     *semaphore.Weighted
	ctx           context.Context
	cancel        context.CancelFunc

	requestCount, keyCount, followerKeyCount, storageReadCount, grantCount prometheus.Counter
}

// lookup is one request in progress.
type lookup struct {
	*lookupServer
	peer    rpc.Peer
	request *metadata.LookupRequest
	shard   *localShard
	// term is nil on a follower.
	term        *leaderTerm
	validations []coherence.ValidationItem
	// stamp was taken before the request's first read from the record cache or from storage.
	stamp       coherence.Stamp
	results     []metadata.LookupResult
	leaseExpiry clock.Instant
	mode        journal.ReadMode
	proof       metadata.LeaseProof
	reply       func(*metadata.LookupResponse, error)
	// mayBlock is false on a connection's reader, where a read from storage gives ErrWouldBlock.
	mayBlock bool
	// In serveByQuorum, each of two steps sets its error and then decrements pendingStepCount.
	proofError, readError error
	pendingStepCount      atomic.Int32
}

func newLookupServer(server *Server, config Config) *lookupServer {
	s := &lookupServer{
		server:           server,
		grantsLeases:     config.Coherence == coherence.ModeLease,
		blockingSlots:    semaphore.NewWeighted(maxBlockingLookups),
		fillSlots:        semaphore.NewWeighted(maxFillCount),
		requestCount:     metadata.NewCoherenceCounter(config.Registerer, "requests_total", "Validation and renewal messages that this node received."),
		keyCount:         metadata.NewCoherenceCounter(config.Registerer, "validated_keys_total", "Keys in those messages."),
		followerKeyCount: metadata.NewCoherenceCounter(config.Registerer, "follower_keys_total", "Keys that this node was asked for as a follower."),
		storageReadCount: metadata.NewCoherenceCounter(config.Registerer, "storage_reads_total", "Validated keys that this node read from storage."),
		grantCount:       metadata.NewCoherenceCounter(config.Registerer, "grants_total", "Key leases that this node granted."),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	metadata.LookupMethod.HandleInline(config.Transport, s.serve)
	return s
}

func (s *lookupServer) close() {
	metadata.LookupMethod.RemoveHandler(s.server.transport)
	s.cancel()
}

// serve needs no goroutine if memory has the records and their blocks.
//
// It compares the stamps before it proves its leadership. That is sufficient: a replica that leads
// the term now has led it since the stamps were issued, so no other leader has served a write.
func (s *lookupServer) serve(peer rpc.Peer, request *metadata.LookupRequest, reply func(*metadata.LookupResponse, error)) {
	s.requestCount.Inc()
	s.keyCount.Add(float64(len(request.Items)))
	call := &lookup{lookupServer: s, peer: peer, request: request, reply: reply, shard: s.server.findShard(request.RouteKey)}
	call.mode, call.proof.Arrival = s.server.getReadMode(request.NeedsQuorum), s.server.clockSource.TakeReading()
	if call.shard == nil || call.shard.replica.ShardID() != request.ShardId {
		reply(call.finish(&journal.NotLeaderError{}))
		return
	}
	call.prepareItems()
	if call.term = s.server.gate.findTerm(call.shard.replica); call.term == nil {
		call.serveAsFollower()
		return
	}
	if len(request.Items) > 0 {
		s.server.countSharedRead(call.shard)
	}
	if call.mode == journal.ReadQuorum {
		if !call.needsSession() {
			call.serveByQuorum()
			return
		}
		call.mode = journal.ReadRenewal // The gateway bounds its session lease by the leader lease of this round (I6).
	}
	err := journal.ErrWouldBlock
	if call.validate(); call.mode == journal.ReadLease {
		err = call.shard.replica.TryRead(call.read)
	}
	call.finishAttempt(err, call.readBlocking)
}

// finishAttempt takes the result of a proven read from memory. If that lacks a record or a block, it continues with read.
func (l *lookup) finishAttempt(err error, read func() error) {
	switch {
	case errors.Is(err, journal.ErrWouldBlock):
		l.finishBlocking(read)
	case err == nil && len(l.attachCachedBlocks()) > 0:
		l.finishBlocking(func() error { return nil })
	default:
		l.reply(l.finish(err))
	}
}

// finishBlocking runs read, fetches the missing blocks and replies, on another goroutine.
func (l *lookup) finishBlocking(read func() error) {
	if !l.blockingSlots.TryAcquire(1) {
		l.reply(nil, rpc.ErrOverloaded)
		return
	}
	go func() {
		defer l.blockingSlots.Release(1)
		l.mayBlock = true
		response, err := l.finish(read())
		if len(response.GetResults()) > 0 {
			l.runFetches(l.attachCachedBlocks())
		}
		l.reply(response, err)
	}()
}

func (l *lookup) serveAsFollower() {
	if !l.request.AllowsFollower || l.mode != journal.ReadLease {
		l.reply(l.finish(&journal.NotLeaderError{}))
		return
	}
	replica, hashes := l.shard.replica, make([]uint64, len(l.validations))
	for index := range hashes {
		hashes[index] = l.validations[index].Hash
	}
	l.followerKeyCount.Add(float64(len(hashes)))
	l.finishBlocking(func() error { return replica.ReadAsFollower(hashes, maxReleaseWait, l.read) })
}

func (l *lookup) prepareItems() {
	l.validations = make([]coherence.ValidationItem, len(l.request.Items))
	l.results = make([]metadata.LookupResult, len(l.request.Items))
	for index, item := range l.request.Items {
		l.validations[index] = coherence.ValidationItem{
			Hash:             coherence.HashKey(item.BucketId, item.Key),
			Stamp:            coherence.Stamp{Epoch: item.StampEpoch, Time: clock.Instant(item.StampTime)},
			IsLeaseRequested: item.NeedsLease,
		}
	}
}

// validate marks the items whose stamps are current.
func (l *lookup) validate() {
	if !l.term.Validate(l.validations) {
		l.stamp = l.term.GetStamp()
	}
	for index := range l.validations {
		if l.validations[index].IsCurrent {
			l.recordKeyAccess(l.request.Items[index])
		}
	}
}

func (l *lookup) recordKeyAccess(item *metadata.LookupItem) {
	if l.term != nil {
		l.shard.replica.RecordKeyAccess(func(buffer []byte) []byte { return keys.AppendObject(buffer, item.BucketId, item.Key) })
	}
}

func (l *lookup) readBlocking() error {
	if l.mode == journal.ReadLease {
		// The usual case needs no timer.
		if err := l.shard.replica.TryRead(l.read); !errors.Is(err, journal.ErrWouldBlock) {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(l.ctx, routing.AttemptTimeout)
	defer cancel()
	return l.shard.replica.Read(ctx, l.mode, l.read)
}

// read fetches the records whose cached copies are not known to be current. After ErrWouldBlock, the next call
// continues with the same item.
func (l *lookup) read(view journal.ReadView) error {
	if l.term != nil && view.Term != l.term.Term() {
		return &journal.NotLeaderError{}
	}
	l.leaseExpiry = view.LeaseExpiry
	describeLease(&l.proof, l.shard, view)
	var buffer [256]byte
	key := buffer[:0]
	for index, item := range l.request.Items {
		// The gateway has authorized the read under the policy of this generation (I13).
		if !failpoint.IsEnabled("look-up-under-earlier-policy") && !l.shard.IsBucketOpen(item.BucketId, item.BucketGeneration) {
			l.results[index].Status, l.results[index].Record = metadata.Status_STATUS_BUCKET_CLOSED, nil
			l.validations[index].IsLeaseRequested = false
			continue
		}
		// A current stamp also shows that the key is in the range, because a split ends all stamps.
		if l.validations[index].IsCurrent {
			continue
		}
		if key = keys.AppendObject(key[:0], item.BucketId, item.Key); !view.Shard().Contains(key) {
			return &journal.NotLeaderError{}
		}
		record, isFound, err := l.readRecord(view, item, rowID{l.validations[index].Hash, l.shard.cacheOwner, key})
		if err != nil {
			return err
		}
		status := metadata.Status_STATUS_OK
		switch {
		case isFound:
		case l.shard.IsBucketOpen(item.BucketId, item.BucketGeneration):
			status = metadata.Status_STATUS_NO_SUCH_KEY
		default:
			status = metadata.Status_STATUS_BUCKET_CLOSED
		}
		l.results[index].Status, l.results[index].Record = status, record
		l.validations[index].Stamp, l.validations[index].IsCurrent = l.stamp, true
		l.validations[index].IsLeaseRequested = item.NeedsLease && isFound
	}
	return nil
}

func (l *lookup) readRecord(view journal.ReadView, item *metadata.LookupItem, id rowID) (record []byte, isFound bool, err error) {
	if row := l.server.records.find(id); row != nil {
		l.recordKeyAccess(item)
		return row.getRecord(), row.isFound, nil
	}
	if !l.mayBlock {
		return nil, false, journal.ErrWouldBlock
	}
	l.storageReadCount.Inc()
	key := bytes.Clone(id.key) // Passing id.key to an interface would move the caller's buffer to the heap.
	return l.server.records.fill(id, func() ([]byte, bool, error) { return view.Get(metadata.MainTable, key) })
}

// finish builds the reply from the outcome of the proven read.
func (l *lookup) finish(err error) (*metadata.LookupResponse, error) {
	if err != nil {
		if classifyJournalError(err) == metadata.Status_STATUS_NOT_LEADER {
			return &metadata.LookupResponse{Hint: l.server.getHint(l.findHintKey())}, nil
		}
		return nil, err
	}
	response := &metadata.LookupResponse{Results: make([]*metadata.LookupResult, len(l.results)), StampEpoch: l.stamp.Epoch, StampTime: uint64(l.stamp.Time), Proof: &l.proof}
	if l.term != nil {
		response.Session = l.renewSession()
	}
	for index := range l.results {
		result := &l.results[index]
		response.Results[index] = result
		if result.IsLeased = l.validations[index].IsLeased; result.IsLeased {
			l.grantCount.Inc()
		}
	}
	return response, nil
}

// findHintKey returns a requested key that has moved to another local shard, or else RouteKey. After a split into several parts,
// hints for RouteKey would reveal them one by one.
func (l *lookup) findHintKey() []byte {
	if l.shard != nil && l.shard.replica.ShardID() == l.request.ShardId && l.term == nil {
		return l.request.RouteKey // The gateway needs the leader, whose range may differ from this replica's.
	}
	for _, item := range l.request.Items {
		key := keys.EncodeObject(item.BucketId, item.Key)
		if owner := l.server.findShard(key); owner != nil && owner.replica.ShardID() != l.request.ShardId {
			return key
		}
	}
	return l.request.RouteKey
}

// needsSession reports whether the request asks for a session lease, and may get one.
func (l *lookup) needsSession() bool {
	return l.grantsLeases && l.request.Session != nil
}

// renewSession grants the requested key leases that it can. It returns nil if the gateway gets no session.
func (l *lookup) renewSession() *coherence.SessionUpdate {
	if !l.needsSession() {
		return nil
	}
	update, invalidations := l.term.Renew(l.peer.Address, l.request.Session, l.validations, l.leaseExpiry)
	if len(invalidations) > 0 {
		l.term.sendInvalidations(invalidations)
	}
	l.term.resumeWaiters()
	return update
}
