package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A gateway forwards its bodies to a leader that receives minRateRatio times as many writes as it does itself.
	minRateRatio = 2
	// forwardTimeout is when the gateway stores a forwarded body itself. That append then overlaps the election that
	// replaces a silent leader.
	forwardTimeout = metadata.BodyAppendTimeout + 50*time.Millisecond
	// A gateway forwards nothing while its small writes take longer than maxMeanWriteLatency. In an overload most
	// bodies would time out and be written twice.
	maxMeanWriteLatency = forwardTimeout / 2

	// If the stolen shares of CPU time of a gateway and a leader differ by minStolenShareDifference, the one with the lower
	// share stores the body, whatever the rates (journal/decisions/writes-and-stolen-cpu.md).
	minStolenShareDifference = 0.225
	// A gateway forwards for that reason only below maxRefusalScore. So in an overload, leaders refuse at most one of its
	// bodies in refusalCost.
	refusalCost     = 8
	maxRefusalScore = 8 * refusalCost
)

// Body is the bytes of an object's only part, which are not stored yet. The first attempt of the commit may send them
// to the shard's leader. It serves one call of PutVersion.
type Body struct {
	Owner extent.Owner
	Data  []byte
	// Store makes Data durable (I9). It runs at most once, before any other attempt.
	Store func(context.Context) ([]*extent.Segment, error)

	isForwarded, isStored bool
}

// ShouldForwardBody counts a small write of the gateway, and reports whether the leader of key would batch it better,
// or has more CPU time for it.
func (c *Client) ShouldForwardBody(bucket *metadata.Bucket, key string, size int) bool {
	ownRate := c.smallWriteRate.AddEvents(1, time.Now())
	if c.refusalScore.Load() > 0 {
		c.refusalScore.Add(-1)
	}
	if size > metadata.MaxForwardedBodySize || !c.view.Snapshot().Supports(topology.FeatureForwardedBodies) {
		return false
	}
	leader := c.router.Find(keys.EncodeObject(bucket.Id, key))
	state := getRouteState(leader.Route)
	shareDifference := c.getStolenShareDifference(leader)
	switch {
	case leader.IsForwarded(), shareDifference <= -minStolenShareDifference:
		return false
	case shareDifference >= minStolenShareDifference && state.acceptsBodies.Load() && c.refusalScore.Load() < maxRefusalScore:
		return true
	}
	return c.smallWriteLatency.Get() <= maxMeanWriteLatency && float64(state.leaderWriteRate.Load()) >= minRateRatio*ownRate
}

// getStolenShareDifference is positive if the gateway loses more of its CPU time than leader does.
func (c *Client) getStolenShareDifference(leader *routing.Leader) float64 {
	return c.view.GetStolenCPUShare(c.view.SelfID()) - c.view.GetStolenCPUShare(leader.Node)
}

// getForwardTimeout allows for the delays of a gateway that lacks CPU time, which do not show that leader has failed.
func (c *Client) getForwardTimeout(leader *routing.Leader) time.Duration {
	if c.getStolenShareDifference(leader) < minStolenShareDifference {
		return forwardTimeout
	}
	return forwardTimeout + 2*c.smallWriteLatency.Get()
}

func (s *routeState) setInvitation(leaderWriteRate uint32, acceptsBodies bool) {
	s.leaderWriteRate.Store(leaderWriteRate)
	s.acceptsBodies.Store(acceptsBodies)
}

// FinishSmallWrite follows the commit of each write that ShouldForwardBody has counted at startedAt.
func (c *Client) FinishSmallWrite(startedAt time.Time) {
	c.smallWriteLatency.AddSample(min(time.Since(startedAt), 2*forwardTimeout), 16)
}

// resolveBody forwards body with the only command of w, unless an earlier write has. If that gives no final status, it
// stores body and completes the command. Its later attempts have the same sequence number, so at most one of the
// two locations is ever referenced (I2).
func (c *Client) resolveBody(ctx context.Context, leader *routing.Leader, w *write, body *Body) error {
	if !body.isForwarded && mayCommitFromQueue(ctx) && c.selectHistory(w, leader.Route) {
		body.isForwarded = true
		if c.forwardBody(ctx, leader, w, body); w.statuses[0] != metadata.Status_STATUS_SESSION_EXPIRED && !w.statuses[0].NeedsOtherLeader() {
			return nil
		}
		getRouteState(leader.Route).setInvitation(0, false)
		if c.refusalScore.Load() < 2*maxRefusalScore {
			c.refusalScore.Add(refusalCost)
		}
		if failpoint.IsEnabled("renumber-forwarded-write") {
			c.renewSession(w)
		}
	}
	segments, err := body.Store(ctx)
	if err == nil {
		body.isStored, err = true, w.commands[0].SetSegments(segments)
	}
	if err != nil && w.mayBeApplied {
		return fmt.Errorf("%w: %s", metadata.ErrOutcomeUnknown, err.Error())
	}
	return err
}

func (c *Client) forwardBody(ctx context.Context, leader *routing.Leader, w *write, body *Body) {
	request := &metadata.BodyCommitRequest{
		Commit:   w.history.newCommitRequest(metadata.AppendCommand(encodeBatchHeader(w.session, 0), w.commands[0])),
		BucketId: body.Owner.BucketID, Key: []byte(body.Owner.Key), WriteId: body.Owner.WriteID[:],
		Data: body.Data, Checksum: extent.UpdateChecksum(0, body.Data),
	}
	type result struct {
		status     metadata.Status
		storedTime int64
	}
	results, outcome := make(chan result, 1), result{status: metadata.Status_STATUS_OUTCOME_UNKNOWN}
	timer := time.NewTimer(c.getForwardTimeout(leader))
	defer timer.Stop()
	leader.Route.BeginCall()
	metadata.BodyCommitMethod.Go(c.transport, leader.GetAddress(), request, routing.AttemptTimeout, func(response *metadata.CommitResponse, err error) {
		results <- result{c.getStatuses(leader.Route, response, err, 1)[0], getStoredTime(response, 0)}
	})
	select {
	case outcome = <-results:
	case <-timer.C:
	case <-ctx.Done():
	case <-leader.Replaced():
		select {
		case outcome = <-results:
		default:
		}
	}
	leader.Route.EndCall(!outcome.status.NeedsOtherLeader())
	w.setStatus(0, outcome.status)
	w.storedTime = outcome.storedTime
}
