package control

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var resizeMethod = rpc.NewMethod[ResizeRequest, ResizeResponse](0x0406, rpc.ClassControl)

const (
	// nodesPerMove bounds the share of the nodes that planned changes disturb at once.
	nodesPerMove = 6
	// The move of a leader, or of the voters of a small shard, costs 1. So do partsPerCost parts of a split.
	smallShardBytes = 32 << 20
	largeMoveCost   = 3
	mergeCost       = 2
	partsPerCost    = 2
	// Balancing by count sends a node at most maxLearnersPerNode snapshots at a time, each of which delays its other shards.
	maxLearnersPerNode = 3
	// Each plan adds the credit for one evacuation in nodesPerEvacuation nodes, at least one, up to that of maxEvacuationPlans plans.
	nodesPerEvacuation, maxEvacuationPlans = 120, 8
	// Under load, the limits of background changes are divided by yieldDivisor.
	yieldDivisor         = 3
	resizeRequestTimeout = 500 * time.Millisecond
)

// changeBudget paces all planned changes of shards, from one plan to the next. Splits go first, then the moves of
// hot shards, and then the background changes: merges, and after them the moves by count. It does no I/O.
type changeBudget struct {
	limit int
	// remaining is negative if splits have drawn on the next plan's budget.
	remaining           int
	backgroundRemaining int
	// learnerLimit is maxLearnersPerNode, or less under load.
	learnerLimit int
	// evacuationCredit is the number of leaders that may leave starved nodes.
	evacuationCredit int
	// hasRefusedMerge is true if a merge has been refused since the last plan.
	hasRefusedMerge bool
}

func (b *changeBudget) refill(nodeCount int, isUnderLoad bool) {
	divisor := 1
	if isUnderLoad {
		divisor = yieldDivisor
	}
	b.limit = largeMoveCost * max(1, nodeCount/nodesPerMove)
	b.remaining = b.limit + min(0, b.remaining)
	b.backgroundRemaining, b.learnerLimit = b.limit/divisor, maxLearnersPerNode/divisor
	evacuationCount := max(1, nodeCount/nodesPerEvacuation)
	b.evacuationCredit = min(b.evacuationCredit+evacuationCount, maxEvacuationPlans*evacuationCount)
}

func (b *changeBudget) hasRoom(isBackground bool) bool {
	return b.remaining > 0 && (!isBackground || b.backgroundRemaining > 0)
}

// charge leaves no debt, so the replacement of lost voters delays nothing beyond its end.
func (b *changeBudget) charge(cost int, isBackground bool) {
	b.remaining = max(0, b.remaining-cost)
	if isBackground {
		b.backgroundRemaining -= cost
	}
}

func (b *changeBudget) admitResize(request *ResizeRequest) bool {
	if request.PartCount > 0 {
		if b.remaining <= -b.limit {
			return false
		}
		b.remaining -= int(request.PartCount) / partsPerCost
		return true
	}
	if !b.hasRoom(true) {
		b.hasRefusedMerge = true
		return false
	}
	b.charge(mergeCost, true)
	return true
}

func (c *Controller) handleResize(ctx context.Context, _ rpc.Peer, request *ResizeRequest) (*ResizeResponse, error) {
	response := &ResizeResponse{}
	response.Outcome = buildOutcome(c.waitUntil(ctx, func(observed *observations) (bool, error) {
		response.IsAdmitted = observed.budget.admitResize(request)
		return true, nil
	}))
	return response, nil
}

// requestResize reports whether the budget admits a split into partCount parts, or a merge if partCount is 0.
// A split proceeds without an answer, because object requests must not depend on the controller.
func (c *Client) requestResize(ctx context.Context, partCount int) bool {
	if !c.view.Snapshot().Supports(topology.FeatureChangeBudget) {
		return true
	}
	response, err := callController(ctx, c, resizeRequestTimeout, &ResizeRequest{PartCount: uint32(partCount)}, resizeMethod.Call)
	if err != nil {
		return partCount > 0
	}
	return response.IsAdmitted
}
