// Package incarnation separates the journal stores that take part in a forced recovery from all others.
//
// A forced recovery starts a new cluster incarnation, which lists its member stores. These rules hold:
//
//  1. Nodes of different incarnations exchange only messages of rpc.ClassJoin.
//  2. A shard is rebuilt from a minority only after Adopt has returned nil.
//  3. A store passes into an incarnation only if that lists it and the store is in one of its ancestors. Any other is excluded.
//  4. A node that learns of a higher incarnation that does not admit it records that durably, and serves
//     nothing from its own incarnation again.
//  5. No replica that an excluded store may reference is deleted until that store is resolved.
//
// See journal/decisions/forced-recovery-by-exclusion.md.
package incarnation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	surveyTimeout = 2 * time.Second
	// adoptionTimeout bounds each of the two phases of Adopt.
	adoptionTimeout = 10 * time.Second
	retryInterval   = 100 * time.Millisecond
)

var (
	reportMethod = rpc.NewMethod[rpc.Empty, Report](0x0440, rpc.ClassJoin)
	adoptMethod  = rpc.NewMethod[AdoptRequest, rpc.Empty](0x0441, rpc.ClassJoin)
	// exchangeMethod lets each end learn the other's incarnation.
	exchangeMethod = rpc.NewMethod[Report, Report](0x0442, rpc.ClassJoin)
)

// Response is one node's answer to Survey.
type Response struct {
	Node *topology.Node
	// Report is nil if the node's build has no incarnations.
	*Report
}

// Survey returns the responses of the reachable nodes of view, in any incarnation. It changes nothing.
func Survey(ctx context.Context, transport *rpc.Transport, view *topology.View) []Response {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	nodes := view.Snapshot().Nodes
	responses := make([]Response, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			report, err := reportMethod.CallNode(ctx, transport, node.Id, view.GetAddress(node.Id), &rpc.Empty{})
			if err == nil || errors.Is(err, rpc.ErrNoHandler) {
				responses[index] = Response{node, report}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(responses, func(response Response) bool { return response.Node == nil })
}

// NewChild returns a child of the view's incarnation that is higher than every one in responses. Its members are
// stores, and the gateways of responses that are in the view's incarnation.
func NewChild(view *topology.View, responses []Response, stores []topology.StoreID, now time.Time) *topology.ClusterIncarnation {
	parent, members := view.GetIncarnation().GetId(), slices.Clone(stores)
	id := &topology.IncarnationID{Number: 1, WallUnixMilliseconds: now.UnixMilli(), Nonce: rand.Uint64()}
	raiseAbove := func(known *topology.IncarnationID) {
		id.Number, id.WallUnixMilliseconds = max(id.Number, known.GetNumber()+1), max(id.WallUnixMilliseconds, known.GetWallUnixMilliseconds()+1)
	}
	raiseAbove(parent)
	for _, response := range responses {
		raiseAbove(response.GetState().GetHighest().GetId())
		if response.Report != nil && !response.HasDisks && response.GetState().GetCurrent().GetId().Compare(parent) == 0 {
			members = append(members, response.Store)
		}
	}
	slices.Sort(members)
	child := &topology.ClusterIncarnation{Id: id, Parent: parent, MemberStores: slices.Compact(members)}
	if grandparent := view.GetIncarnation().GetParent(); grandparent != nil {
		child.EarlierAncestors = append(slices.Clone(view.GetIncarnation().EarlierAncestors), grandparent)
	}
	return child
}

// Adopt returns nil once every member has durably adopted next, which must list the local node. After an error
// some members may have adopted it, and the others then do so at their next contact.
func Adopt(ctx context.Context, transport *rpc.Transport, view *topology.View, next *topology.ClusterIncarnation) error {
	if !slices.ContainsFunc(next.MemberStores, func(store topology.StoreID) bool { return topology.GetStoreNode(store) == view.SelfID() }) {
		return errors.New("nothing was changed, because the journal store of this node is not open: run the command on another node")
	}
	// All callers reserve in the same order, so of two concurrent calls with a common member only one changes anything.
	reservationContext, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	for _, store := range next.MemberStores {
		if err := callMember(reservationContext, transport, view, store, &AdoptRequest{Sender: view.SelfID(), Incarnation: next, IsReservation: true}); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	ctx, cancel = context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	errs := make([]error, len(next.MemberStores))
	var calls sync.WaitGroup
	for index, store := range next.MemberStores {
		calls.Go(func() {
			errs[index] = callMember(ctx, transport, view, store, &AdoptRequest{Sender: view.SelfID(), Incarnation: next})
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// callMember retries until the member answers, because an adoption closes the connections of either end.
func callMember(ctx context.Context, transport *rpc.Transport, view *topology.View, store topology.StoreID, request *AdoptRequest) error {
	node := topology.GetStoreNode(store)
	for {
		_, err := adoptMethod.CallNode(ctx, transport, node, view.GetAddress(node), request)
		if err == nil {
			return nil
		}
		remote, isRefusal := errors.AsType[*rpc.RemoteError](err)
		if isRefusal {
			err = errors.New(remote.Message)
		}
		if isRefusal || !clock.Sleep(ctx, retryInterval) {
			return fmt.Errorf("node %q has not adopted incarnation %s: %w", view.Snapshot().FindNode(node).GetName(), request.Incarnation.Id.Format(), err)
		}
	}
}
