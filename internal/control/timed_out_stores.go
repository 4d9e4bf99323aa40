package control

import (
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// heldTimeouts has, for each store, the time of the last timeout for which the map has had a DeletionHold. A timeout is
// not reported again after that, or the hold could never end.
type heldTimeouts map[topology.StoreID]clock.Instant

// listUnheldStores returns HeartbeatRequest.TimedOutStores for the result of journal.Store.GetTimedOutStores.
func (h heldTimeouts) listUnheldStores(timeouts map[topology.StoreID]clock.Instant, clusterMap *topology.Map) (stores []topology.StoreID) {
	for store, timeout := range timeouts {
		if clusterMap.DeletionHold.IsUnresolved(topology.GetStoreNode(store)) {
			h[store] = timeout
		} else if h[store] != timeout && !failpoint.IsEnabled("time-out-voter-without-hold") {
			stores = append(stores, store)
		}
	}
	return stores
}
