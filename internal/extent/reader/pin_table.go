package reader

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
)

// pinTable counts the downloads of one node that have yet to read each extent.
type pinTable struct {
	mutex  sync.Mutex
	counts map[extent.ID]int
}

// PinExtent makes compaction keep the extent until UnpinExtent has been called as often. Neither sends a message.
func (r *Reader) PinExtent(id extent.ID) { r.pins.addCount(id, 1) }

// UnpinExtent reverses one call of PinExtent.
func (r *Reader) UnpinExtent(id extent.ID) { r.pins.addCount(id, -1) }

func (p *pinTable) addCount(id extent.ID, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts[id] += change; p.counts[id] == 0 {
		delete(p.counts, id)
	}
}

// IsExtentPinned reports whether a download on this node has yet to read the extent.
func (r *Reader) IsExtentPinned(id extent.ID) bool {
	r.pins.mutex.Lock()
	defer r.pins.mutex.Unlock()
	return r.pins.counts[id] > 0
}

func (r *Reader) servePins(ctx context.Context, _ rpc.Peer, request *extent.PinsRequest) (*extent.PinsResponse, error) {
	switch self := r.config.View.SelfID(); {
	case request.Node == self:
		return &extent.PinsResponse{ExtentIds: slices.DeleteFunc(request.ExtentIds, func(id uint64) bool { return !r.IsExtentPinned(extent.ID(id)) })}, nil
	case request.IsForwarded:
		return nil, fmt.Errorf("node %d received a forwarded request for the pins of node %d", self, request.Node)
	}
	request.IsForwarded = true
	return r.client.RequestPins(ctx, request)
}
