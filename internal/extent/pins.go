package extent

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const pinsTimeout = time.Second

// PinsMethod asks a reader which extents it has pinned.
var PinsMethod = rpc.NewMethod[PinsRequest, PinsResponse](0x0240, rpc.ClassMetadata)

// FindPins returns those of ids that node has pinned. If node does not answer, a random node asks it, because
// only the link from this one may be down.
func (c *Client) FindPins(ctx context.Context, node topology.NodeID, ids []uint64) ([]uint64, error) {
	request := &PinsRequest{Node: node, ExtentIds: ids}
	response, err := c.RequestPins(ctx, request)
	if err != nil {
		ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
		defer cancel()
		nodes := c.view.Snapshot().Nodes
		response, err = PinsMethod.Call(ctx, c.transport, c.view.GetAddress(nodes[rand.IntN(len(nodes))].Id), request)
	}
	return response.GetExtentIds(), err
}

// RequestPins sends request directly to request.Node.
func (c *Client) RequestPins(ctx context.Context, request *PinsRequest) (*PinsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	response, err := PinsMethod.Call(ctx, c.transport, c.view.GetAddress(request.Node), request)
	if errors.Is(err, rpc.ErrNoHandler) {
		return &PinsResponse{}, nil // The node is starting, and has no download yet.
	}
	return response, err
}
