package views

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const callTimeout = 500 * time.Millisecond

var (
	probeMethod = rpc.NewMethod[rpc.Empty, Reading](0x0710, rpc.ClassControl)
	closeMethod = rpc.NewMethod[rpc.Empty, Reading](0x0711, rpc.ClassControl)
)

// Witness answers probes and requests to close views. It stores nothing, because a restart changes its Reading too.
type Witness struct {
	transport  *rpc.Transport
	nodeID     topology.NodeID
	processID  uint64
	closeCount atomic.Uint64
}

// NewWitness serves on transport until Close.
func NewWitness(transport *rpc.Transport, nodeID topology.NodeID) *Witness {
	w := &Witness{transport: transport, nodeID: nodeID, processID: rand.Uint64()}
	if failpoint.IsEnabled("view-ignores-witness-restart") {
		w.processID = 0
	}
	probeMethod.HandleInline(transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*Reading, error)) { reply(w.takeReading(), nil) })
	closeMethod.HandleInline(transport, func(_ rpc.Peer, _ *rpc.Empty, reply func(*Reading, error)) {
		w.closeCount.Add(1)
		reply(w.takeReading(), nil)
	})
	return w
}

func (w *Witness) takeReading() *Reading {
	return &Reading{NodeId: w.nodeID, ProcessId: w.processID, CloseCount: w.closeCount.Load()}
}

// Close removes the handlers, and ends the views of the local gateway, which reads the witness without a call.
func (w *Witness) Close() {
	probeMethod.RemoveHandler(w.transport)
	closeMethod.RemoveHandler(w.transport)
	w.closeCount.Add(1)
}

// isAnswerOf reports whether a call to witness has succeeded. An old address can belong to another node.
func isAnswerOf(witness topology.NodeID, reading *Reading, err error) bool {
	return err == nil && (reading.NodeId == witness || failpoint.IsEnabled("accept-other-witness"))
}
