package loss

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// findMasterKeyUses visits the versions and uploads that need one of the master keys with ids. It omits the uploads of a deleted bucket.
func (s *search) findMasterKeyUses(ctx context.Context, ids []uint64, state State) error {
	if len(ids) == 0 {
		return nil
	}
	if !s.View.Snapshot().Supports(topology.FeatureWrappedKeys) {
		return errors.New("the objects of a master key can be named only once every node is upgraded")
	}
	return scanObjectSpace(ctx, func(startKey []byte) ([]byte, error) {
		page, err := callWithTimeout(ctx, func(ctx context.Context) (*metadata.ReadResponse, error) {
			return s.Metadata.ListMasterKeyUses(ctx, ids, startKey)
		})
		if err != nil {
			return nil, fmt.Errorf("read the records: %w", err)
		}
		for _, row := range page.Rows {
			record := &metadata.Object{}
			if err := metadata.DecodeRecord(row.Value, record); err != nil {
				return nil, err
			}
			object := s.describeKey(row.Key)
			object.State, object.MasterKeyID = state, encryption.FormatKeyID(record.Encryption.GetMasterKeyId())
			bucketID, _ := keys.GetBucketID(row.Key)
			switch {
			case len(record.WriteId) == 0 && s.bucketNames[bucketID] == "":
				continue
			case len(record.WriteId) == 0:
				object.Role, object.UploadID = RoleUpload, hex.EncodeToString(record.UploadId)
			case record.IsLatest():
				object.Role, object.VersionID = RoleCurrent, formatVersionID(record)
			default:
				object.Role, object.VersionID = RoleNoncurrent, formatVersionID(record)
			}
			s.visit(object)
		}
		return page.ResumeKey, nil
	})
}
