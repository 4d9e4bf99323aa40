package incarnation

import "github.com/tyto-store/tyto/internal/topology"

// GetHighest returns the highest incarnation that s, which may be nil, knows.
func (s *State) GetHighest() *topology.ClusterIncarnation {
	if s.GetSupersededBy() != nil {
		return s.SupersededBy
	}
	return s.GetCurrent()
}

// Merge combines two records of one node, either of which may be nil or outdated.
func (s *State) Merge(other *State) *State {
	merged := &State{Current: selectHigher(s.GetCurrent(), other.GetCurrent())}
	if highest := selectHigher(s.GetHighest(), other.GetHighest()); highest.Compare(merged.Current) > 0 {
		merged.SupersededBy = highest
	}
	return merged
}

func selectHigher(first, second *topology.ClusterIncarnation) *topology.ClusterIncarnation {
	if second.Compare(first) > 0 {
		return second
	}
	return first
}

// FormatIdentity returns rpc.Identity.Incarnation. Superseded nodes reach only each other, so that no other node can
// use their shards, and a forced recovery can still keep their history.
func (s *State) FormatIdentity() string {
	switch {
	case s.GetSupersededBy() != nil:
		return s.GetCurrent().GetId().Format() + "-superseded"
	case s.GetCurrent() == nil:
		return ""
	}
	return s.Current.Id.Format()
}
