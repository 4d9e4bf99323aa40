package witness

import (
	"math/rand/v2"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var probeMethod = rpc.NewMethod[rpc.Empty, Reading](0x0701, rpc.ClassControl)

// Source gives other nodes readings of this node's clock.
type Source struct {
	transport *rpc.Transport
	clock     clock.Clock
	nodeID    topology.NodeID
	bootID    uint64
}

// NewSource answers probes on transport until Close.
func NewSource(transport *rpc.Transport, nodeID topology.NodeID, local clock.Clock) *Source {
	s := &Source{transport: transport, clock: local, nodeID: nodeID, bootID: rand.Uint64() | 1}
	probeMethod.HandleInline(transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*Reading, error)) { reply(s.TakeReading(), nil) })
	return s
}

// TakeReading returns the current time.
func (s *Source) TakeReading() *Reading {
	return &Reading{NodeId: s.nodeID, BootId: s.bootID, Time: int64(s.clock.Now())}
}

// Close removes the handler.
func (s *Source) Close() { probeMethod.RemoveHandler(s.transport) }
