package incarnation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	exchangeInterval = time.Second
	exchangeTimeout  = time.Second
)

func (k *Keeper) handleExchange(ctx context.Context, peer rpc.Peer, request *Report) (*Report, error) {
	member := k.membership.Load()
	if member == nil {
		return nil, errNotStarted
	}
	// A restored copy of the cluster must neither supersede its original nor be superseded by it.
	if !request.GetState().EqualVT(k.GetState()) {
		if err := k.checkPeer(ctx, topology.GetStoreNode(request.Store), peer.Address); err != nil {
			return nil, err
		}
		k.learnFromReport(member.node, request)
	}
	return k.buildReport()
}

// learnFromReport ignores a gateway that does not serve. One that outlasts a restore of older backups would supersede them all.
func (k *Keeper) learnFromReport(node Node, report *Report) {
	if report.HasDisks || report.IsServing {
		k.learnIncarnation(node, report.GetState().GetHighest())
	}
}

// exchangeReports sends local to each address, and calls receive concurrently for each response that names another state.
func (k *Keeper) exchangeReports(ctx context.Context, local *Report, addresses []string, receive func(address string, report *Report)) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, address := range addresses {
		calls.Go(func() {
			report, err := exchangeMethod.Call(ctx, k.config.Transport, address, local)
			if err == nil && !report.GetState().EqualVT(local.State) && k.checkPeer(ctx, topology.GetStoreNode(report.Store), address) == nil {
				receive(address, report)
			}
		})
	}
}

// listAddresses returns the addresses of the selected nodes of view and, if includesSeeds is set, the seeds.
func (k *Keeper) listAddresses(view *topology.View, includesSeeds bool, isSelected func(topology.NodeID) bool) []string {
	addresses := map[string]bool{}
	for _, node := range view.Snapshot().Nodes {
		if isSelected(node.Id) {
			addresses[view.GetAddress(node.Id)] = true
		}
	}
	if includesSeeds {
		for _, seed := range k.config.Seeds {
			addresses[seed] = true
		}
	}
	delete(addresses, k.config.Transport.Address())
	return slices.Collect(maps.Keys(addresses))
}

// listTargets returns no address while the node has a controller, unless the cluster has had a forced recovery and a node is down.
func (k *Keeper) listTargets(view *topology.View) []string {
	state, hasController := k.GetState(), k.hasController.Load()
	rootVoters := view.Snapshot().Shards[0].Voters
	return k.listAddresses(view, !hasController || state.SupersededBy != nil, func(node topology.NodeID) bool {
		if state.GetHighest() != nil {
			return !hasController || state.SupersededBy != nil || view.GetDowntime(node) > 0
		}
		return !hasController && slices.ContainsFunc(rootVoters, func(voter topology.StoreID) bool { return topology.GetStoreNode(voter) == node })
	})
}

// isWinner reports whether the sender of report serves the incarnation that has superseded state, or a higher one.
func isWinner(report *Report, state *State) bool {
	return state.SupersededBy != nil && report.IsServing && report.GetState().GetCurrent().Compare(state.SupersededBy) >= 0
}

// Run exchanges reports with the nodes that may be in another incarnation. It returns true when the node is superseded and
// can rejoin, and false when ctx ends. Start must precede it.
func (k *Keeper) Run(ctx context.Context) (canRejoin bool) {
	member := k.membership.Load()
	for previousCount := uint64(0); ; {
		count, start := member.node.GetHeartbeatCount(), time.Now()
		k.hasController.Store(count != previousCount)
		previousCount = count
		local, _ := k.buildReport() // It fails only before Start.
		var once sync.Once
		k.exchangeReports(ctx, local, k.listTargets(member.view), func(_ string, report *Report) {
			if k.learnFromReport(member.node, report); isWinner(report, k.GetState()) {
				once.Do(func() { canRejoin = true })
			}
		})
		if canRejoin || !clock.Sleep(ctx, max(exchangeInterval-time.Since(start), retryInterval)) {
			return canRejoin
		}
	}
}

// FindWinner returns the address of a node through which a superseded node can rejoin, or "". It changes nothing, and
// precedes Start.
func (k *Keeper) FindWinner(ctx context.Context, view *topology.View) (winner string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	local := &Report{State: k.GetState(), Store: topology.MakeStoreID(view.SelfID(), 0), HasDisks: k.config.HasDisks}
	var once sync.Once
	k.exchangeReports(ctx, local, k.listTargets(view), func(address string, report *Report) {
		if isWinner(report, local.State) {
			once.Do(func() { winner = address })
			cancel()
		}
	})
	return winner
}
