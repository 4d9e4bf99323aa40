package state

import (
	"bytes"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// loadRevocations returns nil if the shard has no revocation floor.
func loadRevocations(reader localReader) (*metadata.Revocations, error) {
	value, isFound, err := reader.GetLocal(encodeLocalKey(revocationPrefix, 0))
	if err != nil || !isFound {
		return nil, err
	}
	revocations := &metadata.Revocations{}
	return revocations, metadata.DecodeRecord(bytes.Clone(value), revocations)
}

// GetRevocations returns the shard's revocation floor, or nil. It is safe for concurrent use, and can show a floor before its
// batch commits, which only makes a gateway refresh early. The result must not be modified.
func (s *Machine) GetRevocations() *metadata.Revocations { return s.revocations.Load() }

// isBelowRevocationFloor is false for the commands of the cluster itself, which have no revocation version.
func (s *Machine) isBelowRevocationFloor(command *metadata.Command) bool {
	return command.RevocationVersion != 0 && command.RevocationVersion < s.GetRevocations().GetVersion() &&
		!failpoint.IsEnabled("ignore-revocation-floor-of-commits")
}

func (s *Machine) raiseRevocationFloor(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	added := &metadata.Revocations{}
	if metadata.DecodeRecord(bytes.Clone(command.Value), added) != nil {
		return metadata.Status_STATUS_INVALID_REQUEST, nil
	}
	return metadata.Status_STATUS_OK, s.mergeRevocations(batch, added)
}

// mergeRevocations keeps the IDs of both, because added, which may be nil, can be of a map that a restore has rolled back.
func (s *Machine) mergeRevocations(batch journal.Batch, added *metadata.Revocations) error {
	if added == nil {
		return nil
	}
	stored := s.GetRevocations()
	merged := &metadata.Revocations{
		Version: max(stored.GetVersion(), added.Version), AccessKeys: topology.MergeRevokedKeys(stored.GetAccessKeys(), added.AccessKeys),
	}
	s.revocations.Store(merged)
	return batch.SetLocal(encodeLocalKey(revocationPrefix, 0), metadata.EncodeRecord(merged))
}

func readRevocationFloor(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	if stored, err := loadRevocations(reader); err != nil || stored.GetVersion() < request.RevocationVersion {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_CONFLICT}, err
	}
	return &metadata.ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}, nil
}
