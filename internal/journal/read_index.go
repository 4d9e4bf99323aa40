package journal

import (
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A follower can answer a read without any lease, once it has applied what the leader showed after the read
// arrived (Q2, Q3). No write waits for that. See journal/decisions/read-rounds.md.

const (
	// readIndexTimeout leaves a gateway the time to ask the leader.
	readIndexTimeout = 250 * time.Millisecond
	// While requests for an index are in flight, at most maxIndexRequestCount, the next leaves minRoundInterval after the last.
	maxIndexRequestCount = 2
	maxIndexWaiters      = 1 << 13
)

var readIndexMethod = rpc.NewMethod[ReadIndexRequest, ReadIndexResponse](0x0121, rpc.ClassControl)

// ReadIndex lets a follower answer the reads that arrived before it was requested. The zero value is a refusal.
type ReadIndex struct {
	writes               *readLease
	index, releasedIndex uint64
}

// indexQueue batches one replica's requests for a read index.
type indexQueue struct {
	mutex sync.Mutex
	// waiters have not been sent, and have keyCount keys and scanCount scans.
	waiters             []func(ReadIndex)
	keyCount, scanCount int
	inFlightCount       int
	lastSendTime        time.Time
	// lastIndex is what the failpoint reuse-read-index returns.
	lastIndex ReadIndex
}

// RequestReadIndex calls done with an index for a read of keyHashes that has arrived. It does not wait for I/O. done runs
// once, on any goroutine, and must not block.
func (r *Replica) RequestReadIndex(keyHashes []uint64, done func(ReadIndex)) {
	q := &r.indexQueue
	q.mutex.Lock()
	if last := q.lastIndex; len(q.waiters) >= maxIndexWaiters || last.index != 0 {
		q.mutex.Unlock()
		done(last)
		return
	}
	if q.waiters = append(q.waiters, done); slices.Contains(keyHashes, AllKeys) {
		q.scanCount++
	} else {
		q.keyCount += len(keyHashes)
	}
	r.sendIndexRequestAndUnlock()
}

// sendIndexRequestAndUnlock needs no timer, because the end of a request in flight calls it again.
func (r *Replica) sendIndexRequestAndUnlock() {
	q, store, now := &r.indexQueue, r.group.store, time.Now()
	if len(q.waiters) == 0 || q.inFlightCount >= maxIndexRequestCount || q.inFlightCount > 0 && now.Sub(q.lastSendTime) < minRoundInterval {
		q.mutex.Unlock()
		return
	}
	waiters := q.waiters // Q2: later reads wait for the next request.
	request := &ReadIndexRequest{ShardId: r.ShardID(), RequestCount: uint32(len(waiters)), KeyCount: uint32(q.keyCount), ScanCount: uint32(q.scanCount)}
	q.waiters, q.keyCount, q.scanCount, q.lastSendTime = nil, 0, 0, now
	q.inFlightCount++
	q.mutex.Unlock()

	followed, writes := r.trackWrites()
	finish := func(response *ReadIndexResponse, _ error) {
		var index ReadIndex
		if response.GetIndex() != 0 {
			index = ReadIndex{writes, response.Index, response.ReleasedIndex}
			r.setRoster(response.Roster)
		}
		q.mutex.Lock()
		if q.inFlightCount--; failpoint.IsEnabled("reuse-read-index") {
			q.lastIndex = index
		}
		r.sendIndexRequestAndUnlock()
		for _, done := range waiters {
			done(index)
		}
	}
	if writes == nil {
		go finish(nil, nil)
		return
	}
	request.ToStore, request.Term = followed.store, followed.term
	readIndexMethod.Go(store.config.Transport, store.getAddress(followed.store), request, readIndexTimeout, finish)
}

// trackWrites returns the replica's leader, and the record of the writes that it has received in that term. The
// second is nil if the replica cannot answer reads.
func (r *Replica) trackWrites() (*followedLeader, *readLease) {
	g, followed := r.group, r.followedLeader.Load()
	if followed == nil || !g.store.config.View.Snapshot().Supports(topology.FeatureReadRounds) {
		return nil, nil
	}
	writes := r.readLease.Load()
	if writes == nil {
		g.store.update(func() {
			// With an applied entry of the term, the applied state is a prefix of the leader's log.
			if writes = r.readLease.Load(); writes == nil && r.followedLeader.Load() == followed && g.state.AppliedTerm == followed.term && !g.needsSnapshot {
				writes = g.newReadLease(followed.term, true)
				r.readLease.Store(writes)
			}
		})
	}
	if writes == nil || writes.term != followed.term {
		return nil, nil
	}
	writes.lastIndexRequest.Store(int64(g.store.config.Clock.Now()))
	return followed, writes
}

// ReadAtIndex is ReadAsFollower in ReadQuorum mode, by an index from RequestReadIndex. If maxWait is 0, it returns
// ErrWouldBlock instead of waiting.
func (r *Replica) ReadAtIndex(index ReadIndex, keyHashes []uint64, maxWait time.Duration, read func(view ReadView) error) error {
	writes, required := index.writes, index.index
	if writes == nil {
		return r.newNotLeaderError()
	}
	// Once the entries up to the index are here, only those that write to the keys matter.
	if writes.receivedIndex.Load() >= required || failpoint.IsEnabled("read-before-index-is-received") {
		required = min(required, writes.getRequiredIndex(keyHashes))
	}
	if required > writes.appliedIndex.Load() {
		if maxWait == 0 {
			return ErrWouldBlock
		}
		if !r.waitForApply(writes, required, index.releasedIndex, maxWait) {
			return r.newNotLeaderError()
		}
	}
	// Q3: in a later term, the replica may apply entries that the leader of the index has not.
	return r.readState(ReadView{Term: writes.term, Mode: ReadQuorum}, read, func() bool {
		return r.readLease.Load() == writes || failpoint.IsEnabled("read-at-index-of-former-term")
	})
}

func (s *Store) handleReadIndex(_ rpc.Peer, request *ReadIndexRequest, reply func(*ReadIndexResponse, error)) {
	r, response := s.Replica(request.ShardId), &ReadIndexResponse{}
	if r == nil || request.ToStore != s.ID() {
		reply(response, nil)
		return
	}
	var index uint64
	if r.TryReadUnconfirmed(request.Term, func(ReadView) error {
		if index = r.visibleIndex.Load(); failpoint.IsEnabled("read-index-omits-batch") {
			index = r.appliedIndex.Load()
		}
		return nil
	}) != nil {
		reply(response, nil)
		return
	}
	r.quorumReadCount.Add(uint64(request.RequestCount))
	r.load.followerKeyCount.Add(uint64(request.KeyCount))
	r.load.scanCount.Add(uint64(request.ScanCount))
	finish := func(err error) {
		if err == nil {
			response.Index, response.ReleasedIndex, response.Roster = index, r.appliedIndex.Load(), r.GetRoster()
		}
		reply(response, nil)
	}
	if failpoint.IsEnabled("read-index-without-round") {
		finish(nil)
	} else {
		r.ConfirmLeadership(request.Term, finish)
	}
}
