package state

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/views"
)

// loadWitnessGroups returns nil if no leader has logged a list.
func loadWitnessGroups(reader localReader) (*views.GroupList, error) {
	value, isFound, err := reader.GetLocal(encodeLocalKey(witnessGroupsPrefix, 0))
	if err != nil || !isFound {
		return nil, err
	}
	list := &views.GroupList{}
	return list, metadata.DecodeRecord(bytes.Clone(value), list)
}

// GetWitnessGroups returns the list that the shard has logged, or nil. It is safe for concurrent use. The result must not be modified.
func (s *Machine) GetWitnessGroups() *views.GroupList { return s.witnessGroups.Load() }

// setWitnessGroups needs no session, because only the leader proposes a list, and never retries.
func (s *Machine) setWitnessGroups(batch journal.Batch, list *views.GroupList) error {
	s.witnessGroups.Store(list.CloneVT())
	return batch.SetLocal(encodeLocalKey(witnessGroupsPrefix, 0), metadata.EncodeRecord(list))
}
