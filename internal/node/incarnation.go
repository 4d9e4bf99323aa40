package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/topology"
)

// incarnationFileName holds the node's incarnation.State on every disk, once the node knows of a forced recovery.
const incarnationFileName = "incarnation"

// ErrRestartRequired stops a node that a forced recovery has excluded: once to end its requests, and once more if it
// could not rejoin at that start. Its owner must call Restart.
var ErrRestartRequired = errors.New("a forced recovery has excluded the node, which must restart")

// inheritance is what a process passes to its successor, for a node without a writable disk.
type inheritance struct {
	name       string
	clusterMap *topology.Map
	state      *incarnation.State
}

// Restart closes the node, and starts its successor with config, which needs a new S3Listener and Registerer.
func (n *Node) Restart(config Config) (*Node, error) {
	n.Close()
	inherited := inheritance{name: n.identity.name, state: n.keeper.GetState()}
	if started := n.services.Load(); started != nil && len(n.disks) == 0 {
		inherited.clusterMap = started.view.Snapshot().Map
	}
	return startWithInheritance(config, inherited)
}

// loadIncarnationState combines the records of all disks and stores, any of which may have been rolled back.
func (n *Node) loadIncarnationState(savedMap *topology.Map) *incarnation.State {
	state := &incarnation.State{Current: n.stores.GetHighestIncarnation()}
	for _, source := range n.listWorkingDisks() {
		saved := &incarnation.State{}
		if err := readMessageFile(source, incarnationFileName, saved); err == nil {
			state = state.Merge(saved)
		} else if !errors.Is(err, fs.ErrNotExist) {
			n.logger.Warn("ignoring a damaged record of the cluster incarnation", "disk", source.Path(), "error", err)
		}
	}
	return state.Merge(&incarnation.State{Current: savedMap.GetClusterIncarnation()})
}

// saveIncarnationState also makes the builds without incarnations refuse the disks. A disk that cannot be written stays in use.
func (n *Node) saveIncarnationState(state *incarnation.State) {
	if state.GetHighest() == nil {
		return
	}
	n.runOnWorkingDisks(func(target *nodeDisk) error {
		if err := errors.Join(target.raiseLabelFormat(), writeMessageFile(target, incarnationFileName, state)); err != nil {
			n.logger.Error("cannot save the cluster incarnation", "disk", target.Path(), "error", err)
		}
		return nil
	})
}

// checkSuperseded returns an error while the node must serve nothing.
func (n *Node) checkSuperseded() error {
	if winner := n.keeper.GetState().SupersededBy; winner != nil {
		return fmt.Errorf("a forced recovery (incarnation %s) has excluded this node, which rejoins once every shard of that incarnation "+
			"has a leader; to keep this side instead, stop that one and run 'tyto recover' here (see docs/recovery.md)", winner.Id.Format())
	}
	return nil
}

// tryRejoin returns the map of the incarnation that has superseded the node, or oldMap while that does not serve.
func (n *Node) tryRejoin(joiner *control.Joiner, oldMap *topology.Map) (*topology.Map, error) {
	self := oldMap.FindNodeByName(n.identity.name)
	address := n.keeper.FindWinner(n.ctx, topology.NewView(self.Id, oldMap))
	if address == "" {
		return oldMap, nil
	}
	registration := n.buildRegistration()
	if registration.StoreNonce = 0; len(n.disks) > 0 {
		registration.NodeId = self.Id // The IDs of the node's stores depend on it.
	}
	clusterMap, err := joiner.Rejoin(n.ctx, address, registration, oldMap)
	if _, isRefusal := errors.AsType[*control.RefusalError](err); isRefusal {
		return nil, err
	}
	if err != nil || clusterMap.ClusterIncarnation.Compare(n.keeper.GetState().SupersededBy) < 0 {
		n.logger.Warn("cannot rejoin the cluster yet", "through", address, "error", err)
		return oldMap, nil
	}
	n.logger.Warn("rejoining the cluster after a forced recovery", "incarnation", clusterMap.ClusterIncarnation.Id.Format())
	n.stores.SaveLastMap(oldMap)
	n.enterCluster(clusterMap)
	return clusterMap, nil
}

// keepIncarnation returns ErrRestartRequired when the node can rejoin.
func (s *services) keepIncarnation(ctx context.Context) error {
	for s.node.keeper.Run(ctx) {
		if !s.node.stores.HasKeptStore() {
			return ErrRestartRequired
		}
		clock.Sleep(ctx, time.Second)
	}
	return nil
}

// incarnationMember implements incarnation.Node.
type incarnationMember struct{ *services }

func (m incarnationMember) GetStore() topology.StoreID {
	if directory := m.node.stores.GetDirectory(); directory != nil {
		return topology.MakeStoreID(m.view.SelfID(), directory.Nonce)
	}
	return topology.MakeStoreID(m.view.SelfID(), 0)
}

func (m incarnationMember) AdoptStore(next *topology.ClusterIncarnation) error {
	if len(m.node.disks) == 0 {
		return nil
	}
	return m.node.stores.Adopt(next)
}

func (m incarnationMember) ApplyState(state *incarnation.State) {
	n, isSuperseded := m.node, state.SupersededBy != nil
	// An adoption takes effect once it is saved. A superseded node stops at once, since a disk may stall.
	if isSuperseded {
		defer n.saveIncarnationState(state)
		if !m.view.IsSuperseded() {
			n.cancel(ErrRestartRequired)
		}
	} else {
		n.saveIncarnationState(state)
	}
	m.view.SetIncarnation(state.Current, isSuperseded)
	n.setTransportIdentity(m.view.Snapshot().Map, state)
	m.metadataClient.InvalidateBuckets()
}

func (m incarnationMember) GetHeartbeatCount() uint64 { return m.agent.GetHeartbeatCount() }
