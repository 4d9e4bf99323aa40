package writer

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/variant"
)

// Option B: one node appends the small bodies of many gateways. This prototype has no feature gate.

const (
	// forwardTimeout is when a gateway appends a body itself after all.
	forwardTimeout = 500 * time.Millisecond
	// forwardedHoldDuration keeps the appender's extent open for the gateway's commit. A later one meets a fence at worst.
	forwardedHoldDuration = 5 * time.Second
)

var forwardMethod = rpc.NewMethod[extent.ForwardRequest, extent.Segment](0x0220, rpc.ClassData)

// chooseAppender returns the leader of the key's shard or the first node of the gateway's zone, or nil.
func (w *Writer) chooseAppender(owner *extent.Owner) *topology.Node {
	snapshot := w.config.View.Snapshot()
	switch {
	case variant.IsSelected("leader-appends"):
		return snapshot.FindNode(w.config.View.GetLeaderHint(snapshot.FindShard(keys.EncodeObject(owner.BucketID, owner.Key)).GetId()))
	case variant.IsSelected("zone-appends"):
		for _, node := range snapshot.Nodes {
			if node.Zone == w.config.View.Self().GetZone() {
				return node
			}
		}
	}
	return nil
}

// forwardBody returns nil if the caller has to append data itself.
func (w *Writer) forwardBody(ctx context.Context, owner *extent.Owner, data []byte) *Written {
	appender := w.chooseAppender(owner)
	if appender == nil || appender.Id == w.config.View.SelfID() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	segment, err := forwardMethod.Call(ctx, w.config.Transport, appender.Address,
		&extent.ForwardRequest{BucketId: owner.BucketID, Key: []byte(owner.Key), WriteId: owner.WriteID[:], Data: data})
	if err != nil {
		return nil
	}
	return &Written{Segments: []*extent.Segment{segment}}
}

func (w *Writer) serveForward(ctx context.Context, _ rpc.Peer, request *extent.ForwardRequest) (*extent.Segment, error) {
	owner := extent.Owner{BucketID: request.BucketId, Key: string(request.Key), WriteID: extent.WriteID(request.WriteId)}
	written, err := w.appendSmallBody(ctx, owner, request.Data)
	if err != nil {
		return nil, err
	}
	written.queue.endWrite()
	written.queue = nil
	time.AfterFunc(forwardedHoldDuration, written.Release)
	return written.Segments[0], nil
}
