package table

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// Root is the named rows of the root shard, which hold the cluster map.
type Root struct{ shards Shards }

// NewRoot returns the root rows behind shards.
func NewRoot(shards Shards) *Root { return &Root{shards} }

// GetRootRow returns a row of the root shard. Version 0 means that it is absent.
func (r *Root) GetRootRow(ctx context.Context, name string) (value []byte, version uint64, err error) {
	return GetRow(ctx, r.shards, metadata.MainTable, keys.EncodeRootRow(name))
}

// SwapRootRow stores value if the row has expectedVersion, and otherwise returns ErrConflict.
func (r *Root) SwapRootRow(ctx context.Context, name string, expectedVersion uint64, value []byte) (newVersion uint64, err error) {
	command := NewDeletion(keys.EncodeRootRow(name), expectedVersion)
	command.NewVersion, command.Value = expectedVersion+1, value
	if err := r.shards.Commit(ctx, command); err != nil {
		return 0, err
	}
	return command.NewVersion, nil
}

// encodeMapPageKey returns the key of a page of the cluster map. The row's value is the hash. The content is
// its attachment, so that a listing does not read it.
func encodeMapPageKey(hash string) []byte { return keys.EncodeRootRow("map-page/" + hash) }

// ListMapPages returns the row version of each stored page of the cluster map, by the page's hash.
func (r *Root) ListMapPages(ctx context.Context) (map[string]uint64, error) {
	versions := map[string]uint64{}
	span := keys.Span{Start: encodeMapPageKey(""), End: keys.AdvancePastPrefix(encodeMapPageKey(""))}
	return versions, ScanRows(ctx, r.shards, span, func(hash []byte, version uint64) error {
		versions[string(hash)] = version
		return nil
	})
}

// GetMapPage returns no bytes if the page is absent.
func (r *Root) GetMapPage(ctx context.Context, hash string) ([]byte, error) {
	content, _, err := GetRow(ctx, r.shards, metadata.AttachmentTable, encodeMapPageKey(hash))
	return content, err
}

// SwapMapPage stores a page if its row has expectedVersion, and otherwise returns ErrConflict. Version 0 stands
// for an absent row.
func (r *Root) SwapMapPage(ctx context.Context, hash string, expectedVersion, newVersion uint64, content []byte) error {
	command := NewDeletion(encodeMapPageKey(hash), expectedVersion)
	command.NewVersion, command.Value, command.Attachment = newVersion, []byte(hash), content
	return r.shards.Commit(ctx, command)
}
