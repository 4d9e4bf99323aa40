package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/session"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// routeState is the client's state for one route. Each route has its own sessions, so an
// unavailable shard does not hold back the watermark, and enlarge the session row, of the others.
type routeState struct {
	sessions session.Pool
	// history is nil until a leader has refused another one.
	history atomic.Pointer[shardHistory]
	// leaderWriteRate and acceptsBodies are invited_write_rate and accepts_bodies of the last CommitResponse.
	leaderWriteRate atomic.Uint32
	acceptsBodies   atomic.Bool
	// mutex guards queue.
	mutex sync.Mutex
	queue *commitQueue

	listBytes *flow.Pool
	// lastPageEntries is the size of the last page that could exceed minListCharge.
	lastPageEntries atomic.Uint32
}

func getRouteState(route *routing.Route) *routeState {
	return route.GetAttachment(func() any { return &routeState{listBytes: flow.NewPool(maxListBytesPerShard)} }).(*routeState)
}

// write is one or more commands on their way to a final status.
type write struct {
	commands []*metadata.Command
	// statuses is parallel to commands. Status.NeedsOtherLeader marks those that must be sent.
	statuses []metadata.Status

	session       *session.Session
	firstSequence uint64
	// mayBeApplied is set once an attempt has ended without a definite answer. From then on only
	// the same session and sequence numbers are safe to send (I2).
	mayBeApplied bool
	// storedTime is the CommitResponse.stored_times element of a write with one command.
	storedTime int64

	// history is that of the next attempt. Once mayBeApplied is set, it only changes to a descendant.
	history *shardHistory
	// bucket is nil unless the commands are a client's, in that bucket. bucketRebuildCount is as in cachedBucket.
	bucket             *metadata.Bucket
	bucketRebuildCount int
	// minBucketRebuildCount is what bucketRebuildCount must reach before the next attempt.
	minBucketRebuildCount int
}

// newWrite returns a write whose commandCount commands must all be sent.
func newWrite(bucket *metadata.Bucket, commandCount int) *write {
	return &write{statuses: slices.Repeat([]metadata.Status{metadata.Status_STATUS_NOT_LEADER}, commandCount), history: initialHistory, bucket: bucket}
}

// beginWrite numbers commands in one of the route's sessions other than expired.
func (c *Client) beginWrite(w *write, route *routing.Route, expired *session.Session) {
	w.session, w.firstSequence = getRouteState(route).sessions.Begin(len(w.commands), c.getSessionFloor(), expired)
	version := uint32(metadata.CommandVersion)
	if w.session.Floor >= session.MinTimeFloor {
		version = topology.FeatureSessionTimes.GetVersion()
	}
	for index, command := range w.commands {
		command.Sequence, command.ProtocolVersion = w.firstSequence+uint64(index), version
	}
}

// getSessionFloor returns the floor of a session that starts now.
func (c *Client) getSessionFloor() uint64 {
	if !c.view.Snapshot().Supports(topology.FeatureSessionTimes) || failpoint.IsEnabled("start-session-at-learned-floor") {
		return c.sessionFloor.Load()
	}
	return max(c.sessionFloor.Load(), uint64(max(c.clock.Wall().UnixMilli(), session.MinTimeFloor)))
}

func (w *write) finish() { w.session.Finish(w.firstSequence, len(w.commands)) }

// Commit applies one command, in a batch with those of concurrent callers.
func (c *Client) Commit(ctx context.Context, command *metadata.Command) error {
	_, err := c.commitVersion(ctx, nil, command, nil)
	return err
}

// commitAuthorized is commitVersion for one revocation version.
func (c *Client) commitAuthorized(ctx context.Context, bucket *metadata.Bucket, command *metadata.Command, body *Body) (storedTime int64, err error) {
	if err := ctx.Err(); err != nil {
		return 0, fmt.Errorf("%w: %w", metadata.ErrUnavailable, err)
	}
	leader := c.router.Find(command.Key)
	if leader.Route.IsRefusingCalls() {
		return 0, metadata.ErrShardOutage
	}
	w := newWrite(bucket, 1)
	w.commands = []*metadata.Command{command}
	c.beginWrite(w, leader.Route, nil)
	defer w.finish()
	if body != nil && !body.isStored {
		if err := c.resolveBody(ctx, leader, w, body); err != nil {
			return 0, err
		}
	} else if c.selectHistory(w, leader.Route) {
		c.sendBatched(ctx, leader, w)
	}
	err = w.getError(0, c.sendUntilFinal(ctx, w))
	return w.storedTime, err
}

// CommitAll applies commands in any order, in one journal entry for each shard and each
// maxBatchCommands, and returns the error of each.
func (c *Client) CommitAll(ctx context.Context, commands []*metadata.Command) []error {
	return c.commitAllInBucket(ctx, nil, commands)
}

// commitAllAuthorized is commitAllInBucket for one revocation version.
func (c *Client) commitAllAuthorized(ctx context.Context, bucket *metadata.Bucket, commands []*metadata.Command) []error {
	indexesByRoute := make(map[*routing.Route][]int)
	for index, command := range commands {
		route := c.router.Find(command.Key).Route
		indexesByRoute[route] = append(indexesByRoute[route], index)
	}
	errs := make([]error, len(commands))
	var group sync.WaitGroup
	for route, routeIndexes := range indexesByRoute {
		if route.IsRefusingCalls() {
			for _, index := range routeIndexes {
				errs[index] = metadata.ErrShardOutage
			}
			continue
		}
		group.Go(func() {
			for indexes := range slices.Chunk(routeIndexes, maxBatchCommands) {
				w := newWrite(bucket, len(indexes))
				for _, index := range indexes {
					w.commands = append(w.commands, commands[index])
				}
				c.beginWrite(w, route, nil)
				err := c.sendUntilFinal(ctx, w)
				w.finish()
				for position, index := range indexes {
					errs[index] = w.getError(position, err)
				}
			}
		})
	}
	group.Wait()
	return errs
}

// getError returns the outcome of one command, given the error that ended the attempts.
func (w *write) getError(index int, attemptErr error) error {
	status := w.statuses[index]
	switch {
	case status.NeedsOtherLeader() && w.mayBeApplied:
		return fmt.Errorf("%w: %s", metadata.ErrOutcomeUnknown, attemptErr.Error())
	case status.NeedsOtherLeader():
		return attemptErr
	case status == metadata.Status_STATUS_JOURNAL_FULL && w.mayBeApplied:
		return fmt.Errorf("%w: the retry was refused for lack of space", metadata.ErrOutcomeUnknown)
	case status == metadata.Status_STATUS_OVERLOADED && w.mayBeApplied:
		return fmt.Errorf("%w: the retry was refused for overload", metadata.ErrOutcomeUnknown)
	}
	return status.ToError()
}

// sendUntilFinal sends the commands without a final status directly to their leaders.
func (c *Client) sendUntilFinal(ctx context.Context, w *write) error {
	for {
		if !w.mayBeApplied && slices.Contains(w.statuses, metadata.Status_STATUS_SESSION_EXPIRED) {
			c.renewSession(w)
		}
		first := slices.IndexFunc(w.statuses, metadata.Status.NeedsOtherLeader)
		if first < 0 {
			return nil
		}
		if w.needsBucketConfirmation() {
			if err := c.confirmBucket(ctx, w); err != nil {
				return err
			}
			continue
		}
		var finalErr error
		err := c.callLeader(ctx, w.commands[first].Key, func(ctx context.Context, leader *routing.Leader) (err error) {
			if c.selectHistory(w, leader.Route) {
				err = c.sendDirectly(ctx, leader, w, first)
			}
			if errors.Is(err, errHistoryChanged) {
				finalErr, err = err, nil
			}
			return err
		})
		if err = cmp.Or(err, finalErr); err != nil {
			return err
		}
	}
}

func (c *Client) renewSession(w *write) {
	w.finish()
	c.beginWrite(w, c.router.Find(w.commands[0].Key).Route, w.session)
	for index, status := range w.statuses {
		if status == metadata.Status_STATUS_SESSION_EXPIRED {
			w.statuses[index] = metadata.Status_STATUS_NOT_LEADER
		}
	}
}

// sendDirectly makes one attempt for the leader's part of w, and fails unless command first gets a
// final status.
func (c *Client) sendDirectly(ctx context.Context, leader *routing.Leader, w *write, first int) error {
	if err := CheckCancellation(ctx); err != nil {
		return err
	}
	batch := encodeBatchHeader(w.session, 0)
	var indexes []int
	for index, command := range w.commands {
		if w.statuses[index].NeedsOtherLeader() && leader.Route.Span.Contains(command.Key) {
			batch, indexes = metadata.AppendCommand(batch, command), append(indexes, index)
		}
	}
	response, err := metadata.CommitMethod.Call(ctx, c.transport, leader.GetCallAddress(), w.history.newCommitRequest(batch))
	for position, status := range c.getStatuses(leader.Route, response, err, len(indexes)) {
		w.setStatus(indexes[position], status)
	}
	w.storedTime = getStoredTime(response, 0)
	if rebuilds := response.GetRebuilds(); rebuilds != nil && !w.mayUseHistory(rebuilds.Ids) {
		return errHistoryChanged
	}
	if err == nil && w.statuses[first].NeedsOtherLeader() {
		return metadata.ErrNotLeader
	}
	return err
}

func (w *write) setStatus(index int, status metadata.Status) {
	w.statuses[index] = status
	w.mayBeApplied = w.mayBeApplied || status == metadata.Status_STATUS_OUTCOME_UNKNOWN
}

// getStatuses learns from the reply to a batch, and returns the status of each of its commands.
func (c *Client) getStatuses(route *routing.Route, response *metadata.CommitResponse, err error, commandCount int) []metadata.Status {
	if errors.Is(err, rpc.ErrNotSent) {
		return slices.Repeat([]metadata.Status{metadata.Status_STATUS_NOT_LEADER}, commandCount)
	}
	if err != nil || len(response.Statuses) != commandCount {
		return slices.Repeat([]metadata.Status{metadata.Status_STATUS_OUTCOME_UNKNOWN}, commandCount)
	}
	c.router.Observe(response.Hint)
	c.view.ObserveRevocationFloor(response.RevocationFloor)
	getRouteState(route).setInvitation(response.InvitedWriteRate, response.AcceptsBodies)
	if response.Rebuilds != nil {
		getRouteState(route).history.Store(c.rebuilds.addHistory(response.Rebuilds))
	}
	for floor := c.sessionFloor.Load(); floor < response.SessionFloor; floor = c.sessionFloor.Load() {
		c.sessionFloor.CompareAndSwap(floor, response.SessionFloor)
	}
	return response.Statuses
}

func getStoredTime(response *metadata.CommitResponse, index int) int64 {
	if times := response.GetStoredTimes(); index < len(times) {
		return times[index]
	}
	return 0
}

// encodeBatchHeader returns a CommandBatch without commands, with room for commandsSize more bytes.
func encodeBatchHeader(s *session.Session, commandsSize int) []byte {
	header := &metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: s.ID, SessionFloor: s.Floor, Watermark: s.GetWatermark()}
	size := header.SizeVT()
	return metadata.AppendMessage(make([]byte, 0, size+commandsSize), header, size)
}
