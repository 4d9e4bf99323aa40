package control

import (
	"context"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// activateMasterKey makes a key that is the newest of every node the one that encrypts new objects. Every node must
// also have the key that it replaces, so a wrong file never becomes the cluster's, on however many nodes it is.
func activateMasterKey(clusterMap *topology.Map) {
	var newestID uint64
	for _, node := range clusterMap.Nodes {
		ids := node.MasterKeyIds
		if len(ids) == 0 || newestID != 0 && ids[len(ids)-1] != newestID || clusterMap.MasterKeyId != 0 && !slices.Contains(ids, clusterMap.MasterKeyId) {
			return
		}
		newestID = ids[len(ids)-1]
	}
	if newestID != 0 && clusterMap.Supports(topology.FeatureEncryption) {
		clusterMap.MasterKeyId = newestID
	}
}

// AnnounceDefaultEncryption follows a change of a bucket's default encryption. Once it has returned nil, a node
// with a valid KeyLease has a higher Map.default_encryption_count than before the call.
func (c *Client) AnnounceDefaultEncryption(ctx context.Context) error {
	return c.ChangeMap(ctx, &ChangeRequest{Change: &ChangeRequest_AnnounceDefaultEncryption{true}})
}
