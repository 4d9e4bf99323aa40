package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// Compare orders two IDs, either of which may be nil. Of two incarnations that meet, the higher one continues.
func (id *IncarnationID) Compare(other *IncarnationID) int {
	return cmp.Or(
		cmp.Compare(id.GetWallUnixMilliseconds(), other.GetWallUnixMilliseconds()),
		cmp.Compare(id.GetNumber(), other.GetNumber()),
		cmp.Compare(id.GetNonce(), other.GetNonce()),
	)
}

// Format returns the ID as logs and status reports show it.
func (id *IncarnationID) Format() string {
	if id == nil {
		return "0"
	}
	return fmt.Sprintf("%d-%016x", id.Number, id.Nonce)
}

// Compare orders two incarnations, either of which may be nil, by their IDs.
func (c *ClusterIncarnation) Compare(other *ClusterIncarnation) int {
	return c.GetId().Compare(other.GetId())
}

// HasMember reports whether c, which may be nil, lists store. It omits the stores that were created in c.
func (c *ClusterIncarnation) HasMember(store StoreID) bool {
	return slices.Contains(c.GetMemberStores(), store)
}

// Admits reports whether store, whose incarnation is current, may pass into c. A member that is in an earlier
// ancestor than the parent has been rolled back, which restart recovery covers.
func (c *ClusterIncarnation) Admits(store StoreID, current *IncarnationID) bool {
	isCurrent := func(ancestor *IncarnationID) bool { return ancestor.Compare(current) == 0 }
	return c.HasMember(store) && (current == nil || isCurrent(c.Parent) || slices.ContainsFunc(c.EarlierAncestors, isCurrent))
}

// IsNewerThan orders maps by incarnation, and then by version. Either map may be nil.
func (m *Map) IsNewerThan(other *Map) bool {
	return cmp.Or(m.GetClusterIncarnation().Compare(other.GetClusterIncarnation()), cmp.Compare(m.GetVersion(), other.GetVersion())) > 0
}

// IsUnresolved reports whether h, which may be nil, waits for the journal stores of node.
func (h *DeletionHold) IsUnresolved(node NodeID) bool {
	return slices.Contains(h.GetUnresolvedNodes(), node)
}

// Covers reports whether h, which may be nil, keeps the replicas of the extents of epoch on every node.
func (h *DeletionHold) Covers(epoch uint32) bool { return epoch < h.GetEpoch() }

// IsIncarnationPublished reports whether the map is of the incarnation that the local node serves.
func (v *View) IsIncarnationPublished() bool {
	return !v.isSuperseded.Load() && v.Snapshot().ClusterIncarnation.Compare(v.GetIncarnation()) == 0
}

// IsDeletionHeld reports whether the local node must keep its replicas of the extents of epoch, because a journal
// store on another node may reference them.
func (v *View) IsDeletionHeld(epoch uint32) bool {
	if !v.IsIncarnationPublished() {
		return true
	}
	hold := v.Snapshot().DeletionHold
	return hold.Covers(epoch) || slices.Contains(hold.GetExcludedNodes(), v.self)
}

// GetIncarnation returns the incarnation that the local node has durably adopted, or nil for incarnation 0. The map
// names it only once the controller has stored it. The result must not be modified.
func (v *View) GetIncarnation() *ClusterIncarnation { return v.incarnation.Load() }

// IsSuperseded reports whether a higher incarnation has excluded the local node.
func (v *View) IsSuperseded() bool { return v.isSuperseded.Load() }

// SetIncarnation sets the results of GetIncarnation and IsSuperseded.
func (v *View) SetIncarnation(incarnation *ClusterIncarnation, isSuperseded bool) {
	v.incarnation.Store(incarnation)
	v.isSuperseded.Store(isSuperseded)
}
