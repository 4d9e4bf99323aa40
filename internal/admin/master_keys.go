package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
)

// addMasterKeys reports the nodes that lack the key in use as a problem, and any other difference between their files as a warning.
func (s *Status) addMasterKeys(snapshot *topology.Snapshot) {
	activeID := snapshot.MasterKeyId
	var ids []uint64
	if activeID != 0 {
		s.MasterKeyID, ids = encryption.FormatKeyID(activeID), []uint64{activeID}
	}
	for _, node := range snapshot.Nodes {
		ids = append(ids, node.MasterKeyIds...)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		var names []string
		for _, node := range snapshot.Nodes {
			if !slices.Contains(node.MasterKeyIds, id) {
				names = append(names, node.Name)
			}
		}
		description := fmt.Sprintf("the --master-key-file of %s lacks master key %s", strings.Join(names, ", "), encryption.FormatKeyID(id))
		if len(names) > 0 && id == activeID {
			s.addProblem(causeMissingMasterKey, "%s, which is in use: requests for encrypted objects fail there", description)
		} else if len(names) > 0 {
			s.addWarning(causeDifferentMasterKeys, "%s, which other nodes have", description)
		}
	}
}
