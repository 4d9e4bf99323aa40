package topology

import "slices"

// ExpandMasterKeyIDs returns ids, and the IDs of the master keys that a holder of those can unwrap.
func (m *Map) ExpandMasterKeyIDs(ids ...uint64) []uint64 {
	expanded := slices.Clone(ids)
	for index := 0; index < len(expanded); index++ {
		for _, wrapped := range m.WrappedMasterKeys {
			if wrapped.WrappingKeyId == expanded[index] && !slices.Contains(expanded, wrapped.Id) {
				expanded = append(expanded, wrapped.Id)
			}
		}
	}
	return expanded
}

// CanUnwrapMasterKey reports whether a holder of the master keys with heldIDs has or can unwrap the one with id.
func (m *Map) CanUnwrapMasterKey(id uint64, heldIDs ...uint64) bool {
	return slices.Contains(heldIDs, id) || slices.Contains(m.ExpandMasterKeyIDs(heldIDs...), id)
}

// FindProposedMasterKey takes the IDs of a node's file. It returns the last, or 0 if that key is in use or the file is of another cluster.
func (m *Map) FindProposedMasterKey(ids []uint64) uint64 {
	if len(ids) == 0 || ids[len(ids)-1] == m.MasterKeyId {
		return 0
	}
	if m.MasterKeyId != 0 && !m.CanUnwrapMasterKey(m.MasterKeyId, ids...) {
		return 0
	}
	return ids[len(ids)-1]
}

// ListProposedMasterKeys returns the sorted IDs of the keys that some nodes would put into use. It is empty unless a rotation is pending.
func (m *Map) ListProposedMasterKeys() (ids []uint64) {
	for _, node := range m.Nodes {
		if id := m.FindProposedMasterKey(node.MasterKeyIds); id != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// CountAccessKeys returns their number for each AccessKey.master_key_id.
func (m *Map) CountAccessKeys() map[uint64]int64 {
	counts := map[uint64]int64{}
	for _, key := range m.AccessKeys {
		counts[key.MasterKeyId]++
	}
	return counts
}
