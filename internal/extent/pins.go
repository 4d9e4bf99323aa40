package extent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const pinsTimeout = time.Second

var pinsMethod = rpc.NewMethod[PinsRequest, PinsResponse](0x0240, rpc.ClassMetadata)

// pinTable counts the downloads of one node that have yet to read each extent.
type pinTable struct {
	mutex  sync.Mutex
	counts map[ID]int
}

// PinExtent makes compaction keep the extent until UnpinExtent has been called as often. Neither sends a message.
func (r *Reader) PinExtent(id ID) { r.pins.addCount(id, 1) }

// UnpinExtent reverses one call of PinExtent.
func (r *Reader) UnpinExtent(id ID) { r.pins.addCount(id, -1) }

func (p *pinTable) addCount(id ID, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts[id] += change; p.counts[id] == 0 {
		delete(p.counts, id)
	}
}

// IsExtentPinned reports whether a download on this node has yet to read the extent.
func (r *Reader) IsExtentPinned(id ID) bool {
	r.pins.mutex.Lock()
	defer r.pins.mutex.Unlock()
	return r.pins.counts[id] > 0
}

func (r *Reader) servePins(ctx context.Context, _ rpc.Peer, request *PinsRequest) (*PinsResponse, error) {
	switch self := r.config.View.SelfID(); {
	case request.Node == self:
		return &PinsResponse{ExtentIds: slices.DeleteFunc(request.ExtentIds, func(id uint64) bool { return !r.IsExtentPinned(ID(id)) })}, nil
	case request.IsForwarded:
		return nil, fmt.Errorf("node %d received a forwarded request for the pins of node %d", self, request.Node)
	}
	request.IsForwarded = true
	return r.client.requestPins(ctx, request)
}

// FindPins returns those of ids that node has pinned. If node does not answer, a random node asks it, because
// only the link from this one may be down.
func (c *Client) FindPins(ctx context.Context, node topology.NodeID, ids []uint64) ([]uint64, error) {
	request := &PinsRequest{Node: node, ExtentIds: ids}
	response, err := c.requestPins(ctx, request)
	if err != nil {
		ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
		defer cancel()
		nodes := c.view.Snapshot().Nodes
		response, err = pinsMethod.Call(ctx, c.transport, c.view.GetAddress(nodes[rand.IntN(len(nodes))].Id), request)
	}
	return response.GetExtentIds(), err
}

func (c *Client) requestPins(ctx context.Context, request *PinsRequest) (*PinsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	response, err := pinsMethod.Call(ctx, c.transport, c.view.GetAddress(request.Node), request)
	if errors.Is(err, rpc.ErrNoHandler) {
		return &PinsResponse{}, nil // The node is starting, or has protocol version 1.
	}
	return response, err
}
