package journaltest

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// AdoptIncarnation gives view a new incarnation of stores. It changes no transport, so a test must keep the other
// stores away to exclude them. If they return, they meet the rebuilt shards as after a forced recovery of release 0.3.
func AdoptIncarnation(view *topology.View, stores []topology.StoreID) *journal.ForcedRecovery {
	parent := view.GetIncarnation().GetId()
	next := &topology.ClusterIncarnation{Id: &topology.IncarnationID{Number: parent.GetNumber() + 1}, Parent: parent, MemberStores: stores}
	view.SetIncarnation(next, false)
	return &journal.ForcedRecovery{Incarnation: next}
}

// PlanRecovery returns a plan that may rebuild every lost shard. It calls AdoptIncarnation if one needs an exclusion.
func PlanRecovery(ctx context.Context, transport *rpc.Transport, view *topology.View) *journal.RecoveryPlan {
	plan := journal.PlanRecovery(ctx, transport, view, nil)
	if !plan.NeedsExclusion() {
		return plan
	}
	return journal.PlanRecovery(ctx, transport, view, AdoptIncarnation(view, plan.ListStores()))
}
