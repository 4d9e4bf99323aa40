package views

import (
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// NewGroupList returns the list that shard logs for the sorted groups. incarnation may be nil.
func NewGroupList(shard topology.ShardID, incarnation *topology.ClusterIncarnation, groups []Group) *GroupList {
	list := &GroupList{ShardId: shard, IncarnationNumber: incarnation.GetId().GetNumber()}
	for _, group := range groups {
		list.Groups = append(list.Groups, []byte(group))
	}
	return list
}

// ListOpenGroups returns the sorted groups whose views may hold a lease of shard. l and incarnation may be nil.
func (l *GroupList) ListOpenGroups(shard topology.ShardID, incarnation *topology.ClusterIncarnation) (groups []Group) {
	if l.GetShardId() != shard || l.GetIncarnationNumber() < incarnation.GetId().GetNumber() {
		return nil
	}
	for _, group := range l.GetGroups() {
		groups = append(groups, Group(group))
	}
	return groups
}

// PartitionGroups divides logged into the groups that the sorted planned has, and the others.
func PartitionGroups(logged, planned []Group) (current, obsolete []Group) {
	for _, group := range logged {
		if _, isPlanned := slices.BinarySearch(planned, group); isPlanned {
			current = append(current, group)
		} else {
			obsolete = append(obsolete, group)
		}
	}
	return current, obsolete
}

// MergeGroups returns the sorted union.
func MergeGroups(first, second []Group) []Group {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}
