package server

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// journal/decisions/forwarded-bodies.md has the measurements behind these values.
const (
	// A node invites bodies while its shards get from minInvitedRate to maxInvitedRate writes a second. Fewer would
	// not share appends, and with more the gateways' own appends are full enough to spare the leader the bytes.
	minInvitedRate, maxInvitedRate = 100, 2000
	// It also stops above maxInvitedByteRate bytes a second, each of which it sends four times. At twice that
	// rate, the appends of a leader on a virtual machine fell behind.
	maxInvitedByteRate = 6 << 20
	// It pauses its invitations if bodies wait longer than maxMeanAppendLatency for their appends, and refuses new ones
	// at once while one has waited twice as long as recent ones did, within minBacklogAge and maxBacklogAge.
	maxMeanAppendLatency         = 30 * time.Millisecond
	minBacklogAge, maxBacklogAge = 50 * time.Millisecond, 150 * time.Millisecond
	maxPendingBodies             = 1024
)

// pauseBackoff is the time without invitations after appends have failed or were slow. It grows while that recurs
// within its maximum after the previous pause.
var pauseBackoff = flow.Backoff{Min: time.Second, Max: 8 * time.Second}

// bodyAppender stores the bodies that gateways forward, and proposes their records.
type bodyAppender struct {
	server *Server
	config BodyConfig

	writeRate, byteRate flow.RateMeter
	// pausedUntil may be nil.
	pausedUntil atomic.Pointer[time.Time]
	// awaitedBody is the oldest body that is not durable, or nil.
	awaitedBody atomic.Pointer[pendingBody]
	// recentLatency is the time from the arrival of a body until it was durable. Unlike meanAppendLatency, a pause does not reset it.
	recentLatency flow.MovingMean
	// lastPause and meanAppendLatency belong to run.
	lastPause, meanAppendLatency time.Duration

	// mutex guards isClosed and the sends to pending, which is in the order of arrival.
	mutex    sync.Mutex
	isClosed bool
	pending  chan *pendingBody

	bodyCount, refusalCount prometheus.Counter
}

type pendingBody struct {
	commit    *metadata.CommitRequest
	batch     *metadata.CommandBatch
	command   metadata.Command
	write     *writer.SmallWrite
	arrivedAt time.Time
	reply     func(*metadata.CommitResponse, error)
	// written is nil until the body is durable.
	written *writer.Written
}

// BodyConfig configures ServeBodies.
type BodyConfig struct {
	Writer *writer.Writer
	// IgnoresRates invites the bodies of every gateway, which lets a test with few writes forward them.
	IgnoresRates bool
}

// ServeBodies makes the server store forwarded bodies, until Close.
func (s *Server) ServeBodies(config BodyConfig) {
	appender := &bodyAppender{
		server: s, config: config, pending: make(chan *pendingBody, maxPendingBodies),
		bodyCount:    s.newCounter("forwarded_bodies_total", "Bodies of small PUTs that this node received as a leader."),
		refusalCount: s.newCounter("refused_bodies_total", "Those bodies that it did not store in time, and left to their gateways."),
	}
	go appender.run()
	s.appender.Store(appender)
	metadata.BodyCommitMethod.HandleInline(s.transport, appender.serveBodyCommit)
}

// close accepts nil.
func (a *bodyAppender) close() {
	if a == nil {
		return
	}
	metadata.BodyCommitMethod.RemoveHandler(a.server.transport)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.isClosed = true
		close(a.pending)
	}
}

// countWrites returns CommitResponse.invited_write_rate and accepts_bodies. It accepts nil.
func (a *bodyAppender) countWrites(writeCount int) (invitedRate uint32, acceptsBodies bool) {
	if a == nil {
		return 0, false
	} else if a.config.IgnoresRates {
		return math.MaxUint32, true
	}
	now := time.Now()
	rate, pausedUntil := a.writeRate.AddEvents(writeCount, now), a.pausedUntil.Load()
	acceptsBodies = rate <= maxInvitedRate && a.byteRate.AddEvents(0, now) <= maxInvitedByteRate
	if !acceptsBodies || rate < minInvitedRate || pausedUntil != nil && now.Before(*pausedUntil) {
		return 0, acceptsBodies
	}
	return uint32(rate), true
}

func decodeBodyCommit(request *metadata.BodyCommitRequest) (*pendingBody, error) {
	batch, err := metadata.DecodeCommandBatch(request.Commit.GetBatch())
	if err != nil {
		return nil, err
	}
	if len(batch.Commands) != 1 || len(request.WriteId) != len(extent.WriteID{}) || len(request.Data) == 0 || len(request.Data) > metadata.MaxForwardedBodySize {
		return nil, fmt.Errorf("forwarded body has %d commands, a write ID of %d bytes and %d bytes of data; expected 1, %d and 1 to %d",
			len(batch.Commands), len(request.WriteId), len(request.Data), len(extent.WriteID{}), metadata.MaxForwardedBodySize)
	}
	if actual := extent.UpdateChecksum(0, request.Data); actual != request.Checksum {
		return nil, fmt.Errorf("forwarded body has the checksum %08x, expected %08x", actual, request.Checksum)
	}
	body := &pendingBody{commit: request.Commit, batch: batch}
	return body, body.command.Decode(batch.Commands[0])
}

func (a *bodyAppender) serveBodyCommit(_ rpc.Peer, request *metadata.BodyCommitRequest, reply func(*metadata.CommitResponse, error)) {
	body, err := decodeBodyCommit(request)
	if err != nil {
		reply(nil, err)
		return
	}
	now := time.Now()
	body.reply, body.arrivedAt = reply, now
	a.bodyCount.Inc()
	a.byteRate.AddEvents(len(request.Data), now)
	owner := extent.Owner{BucketID: request.BucketId, Key: string(request.Key), WriteID: extent.WriteID(request.WriteId)}
	if shard := a.server.findShard(body.command.Key); shard == nil || shard.replica.LeaderTerm() == 0 || !a.tryStartWrite(body, owner, request.Data) {
		a.refuseBody(body)
	}
}

func (a *bodyAppender) tryStartWrite(body *pendingBody, owner extent.Owner, data []byte) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	oldest, ageLimit := a.awaitedBody.Load(), min(max(2*a.recentLatency.Get(), minBacklogAge), maxBacklogAge)
	if a.isClosed || len(a.pending) == cap(a.pending) || oldest != nil && body.arrivedAt.Sub(oldest.arrivedAt) > ageLimit {
		return false
	}
	if body.write = a.config.Writer.TryStartSmallWrite(owner, data); body.write != nil {
		a.pending <- body
	}
	return body.write != nil
}

func (a *bodyAppender) refuseBody(body *pendingBody) {
	a.refusalCount.Inc()
	body.reply(&metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_NOT_LEADER}, Hint: a.server.getHint(body.command.Key)}, nil)
}

// run proposes the bodies of one append together, so that each shard makes one entry of them.
func (a *bodyAppender) run() {
	var durable []*pendingBody
	for {
		var body *pendingBody
		if len(durable) == 0 || len(a.pending) > 0 {
			body = <-a.pending
		}
		if len(durable) > 0 && (body == nil || !body.write.IsDone()) {
			a.proposeBodies(durable)
			clear(durable)
			durable = durable[:0]
		} else if body == nil {
			return
		}
		if body != nil && a.waitForAppend(body) {
			durable = append(durable, body)
		}
	}
}

// waitForAppend refuses body, and returns false, unless it becomes durable (I9).
func (a *bodyAppender) waitForAppend(body *pendingBody) bool {
	ctx := context.Background()
	if !body.write.IsDone() && !failpoint.IsEnabled("propose-late-body") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, body.arrivedAt.Add(metadata.BodyAppendTimeout))
		defer cancel()
	}
	a.awaitedBody.Store(body)
	written, err := body.write.Wait(ctx)
	a.awaitedBody.Store(nil)
	if flow.UpdateMean(&a.meanAppendLatency, time.Since(body.arrivedAt), 64); err != nil || a.meanAppendLatency > maxMeanAppendLatency {
		a.pauseInvitations()
	}
	if body.written = written; err != nil {
		a.refuseBody(body)
		return false
	}
	a.recentLatency.AddSample(time.Since(body.arrivedAt), 16)
	return true
}

func (a *bodyAppender) pauseInvitations() {
	now := time.Now()
	a.meanAppendLatency = 0
	switch pausedUntil := a.pausedUntil.Load(); {
	case pausedUntil == nil || now.Sub(*pausedUntil) > pauseBackoff.Max:
		a.lastPause = pauseBackoff.Min
	case now.Before(*pausedUntil):
		return
	default:
		a.lastPause = pauseBackoff.GetNextDelay(a.lastPause)
	}
	a.pausedUntil.Store(new(now.Add(a.lastPause)))
}

func (a *bodyAppender) proposeBodies(bodies []*pendingBody) {
	if store := a.server.store.Load(); store != nil {
		defer store.GatherProposals()()
	}
	for _, body := range bodies {
		if err := body.command.SetSegments(body.written.Segments); err != nil {
			body.written.Release()
			body.reply(nil, err)
		} else if time.Since(body.arrivedAt) > metadata.BodyAppendTimeout && !failpoint.IsEnabled("propose-late-body") {
			body.written.Release()
			a.refuseBody(body)
		} else {
			a.proposeBody(body)
		}
	}
}

func (a *bodyAppender) proposeBody(body *pendingBody) {
	body.batch.Commands = nil
	body.commit.Batch = metadata.AppendCommand(metadata.AppendMessage(nil, body.batch, body.batch.SizeVT()), &body.command)
	a.server.serveCommit(rpc.Peer{}, body.commit, func(response *metadata.CommitResponse, err error) {
		body.written.Release()
		// The disks may lack the shard's fence, and would then accept further appends to the same extent.
		if err == nil && response.Statuses[0] == metadata.Status_STATUS_EXTENT_FENCED {
			a.config.Writer.LeaveFencedExtents()
		}
		body.reply(response, err)
	})
}
