package control

import (
	"context"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
)

// countProposingNodes returns the number of nodes that would put the master key with id into use.
func countProposingNodes(clusterMap *topology.Map, id uint64) (nodeCount int) {
	for _, node := range clusterMap.Nodes {
		if clusterMap.FindProposedMasterKey(node.MasterKeyIds) == id {
			nodeCount++
		}
	}
	return nodeCount
}

// activateMasterKey makes the last of fileIDs the key that encrypts new objects, if it is the newest of every node. Every node must
// also have the key that it replaces, so a wrong file never becomes the cluster's, on however many nodes it is.
func activateMasterKey(clusterMap *topology.Map, fileIDs []uint64) {
	id := clusterMap.FindProposedMasterKey(fileIDs)
	if id != 0 && countProposingNodes(clusterMap, id) == len(clusterMap.Nodes) && clusterMap.Supports(topology.FeatureEncryption) {
		clusterMap.MasterKeyId = id
	}
}

// wrapReplacedMasterKey stores the key in use under its successor. It does so once most nodes have that, so the removal of the
// old line loses nothing even if the rotation is blocked. Fewer nodes may have their lines in the wrong order, and so may
// those that propose a replaced key: that key, which may have leaked, must not reveal a later one.
func wrapReplacedMasterKey(clusterMap *topology.Map, keyring *encryption.Keyring) {
	id := clusterMap.FindProposedMasterKey(keyring.ListIDs())
	if id == 0 {
		return
	}
	requiredCount := len(clusterMap.Nodes)/2 + 1
	if clusterMap.CanUnwrapMasterKey(id, clusterMap.MasterKeyId) {
		requiredCount = len(clusterMap.Nodes)
	}
	if countProposingNodes(clusterMap, id) >= requiredCount {
		keyring.WrapMasterKey(clusterMap.MasterKeyId, id, clusterMap)
	}
}

// updateMasterKeys ends every change of the map. usedIDs are the keys that records are known to need.
func updateMasterKeys(clusterMap *topology.Map, keyring *encryption.Keyring, usedIDs []uint64) {
	canWrap := clusterMap.Supports(topology.FeatureWrappedKeys)
	if canWrap {
		wrapReplacedMasterKey(clusterMap, keyring)
	}
	activateMasterKey(clusterMap, keyring.ListIDs())
	if !canWrap || clusterMap.MasterKeyId == 0 {
		return
	}
	// These were replaced before the upgrade, or their successor is lost. After a restore, the proposed key can be among them.
	proposedID := clusterMap.FindProposedMasterKey(keyring.ListIDs())
	for _, id := range usedIDs {
		if id != proposedID {
			keyring.WrapMasterKey(id, clusterMap.MasterKeyId, clusterMap)
		}
	}
	for index, key := range clusterMap.AccessKeys {
		// The status reports a secret whose master key is missing.
		if wrapped, err := keyring.WrapAccessKey(key, clusterMap); err == nil {
			clusterMap.AccessKeys[index] = wrapped
		}
	}
}

// addWrappedAccessKey stores no secret in clear text once a master key is in use.
func addWrappedAccessKey(clusterMap *topology.Map, key *topology.AccessKey, keyring *encryption.Keyring) error {
	if !clusterMap.Supports(topology.FeatureWrappedKeys) {
		return addAccessKey(clusterMap, key)
	}
	wrapped, err := keyring.WrapAccessKey(key, clusterMap)
	if err != nil {
		return newRefusal("the controller lacks master key %s, which must wrap the secret; see 'tyto status'",
			encryption.FormatKeyID(clusterMap.MasterKeyId))
	}
	return addAccessKey(clusterMap, wrapped)
}

// AnnounceDefaultEncryption follows a change of a bucket's default encryption. Once it has returned nil, a node
// with a valid KeyLease has a higher Map.default_encryption_count than before the call.
func (c *Client) AnnounceDefaultEncryption(ctx context.Context) error {
	return c.ChangeMap(ctx, &ChangeRequest{Change: &ChangeRequest_AnnounceDefaultEncryption{true}})
}
