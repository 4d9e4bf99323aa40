package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxAccessKeys = 10000
	// maxAccessKeysBeforeUpgrade is the limit of release 0.3, which sends the whole map in one message.
	maxAccessKeysBeforeUpgrade = 1000
	maxKeyNameLength           = 128
	// maxPurgedKeys bounds the delta of one removal of expired keys.
	maxPurgedKeys = 100
)

var errGrantsUnconfirmed = errors.New("the grants are stored, and the nodes that are up use them, but too few nodes or shards have confirmed it: " +
	"a node that is cut off may still use the earlier grants; check 'tyto status', and repeat the command")

func findAccessKey(clusterMap *topology.Map, id string) *topology.AccessKey {
	if index := slices.IndexFunc(clusterMap.AccessKeys, func(key *topology.AccessKey) bool { return key.Id == id }); index >= 0 {
		return clusterMap.AccessKeys[index]
	}
	return nil
}

func getKeyLimit(clusterMap *topology.Map) int {
	if clusterMap.Supports(topology.FeatureAccessPolicies) {
		return maxAccessKeys
	}
	return maxAccessKeysBeforeUpgrade
}

// purgeExpiredKeys makes room in a full map. Expired keys are otherwise kept, so that a listing and a refusal can name
// the cause. They are not listed as revoked, which would displace the IDs that are.
func purgeExpiredKeys(clusterMap *topology.Map, now time.Time) {
	if len(clusterMap.AccessKeys) < getKeyLimit(clusterMap) {
		return
	}
	purgedCount := 0
	clusterMap.AccessKeys = slices.DeleteFunc(clusterMap.AccessKeys, func(key *topology.AccessKey) bool {
		if purgedCount == maxPurgedKeys || !access.IsExpired(key, now) {
			return false
		}
		purgedCount++
		return true
	})
}

func addAccessKey(clusterMap *topology.Map, key *topology.AccessKey) error {
	switch listed := findAccessKey(clusterMap, key.Id); {
	case slices.Contains(clusterMap.RevokedAccessKeys, key.Id):
		return newRefusal("access key %q has been revoked", key.Id)
	case listed.EqualVT(key):
		return nil
	case listed != nil:
		return newRefusal("access key %q exists", key.Id)
	case len(key.Name) > maxKeyNameLength:
		return newRefusal("the key name has %d bytes: expected at most %d", len(key.Name), maxKeyNameLength)
	case len(clusterMap.AccessKeys) >= getKeyLimit(clusterMap):
		return newRefusal("the cluster has %d access keys that have not expired, which is the limit", len(clusterMap.AccessKeys))
	case slices.ContainsFunc(key.Grants, (*topology.Grant).GetAllowsPut) && !clusterMap.Supports(topology.FeatureAccessPolicies):
		return newRefusal("a read-put grant needs every node to run this version")
	}
	clusterMap.AccessKeys = append(clusterMap.AccessKeys, key)
	return nil
}

// NewGrantsChange returns a request for the grants of key, which fails if they have changed since clusterMap.
func NewGrantsChange(clusterMap *topology.Map, key *topology.AccessKey) *ChangeRequest {
	count := findAccessKey(clusterMap, key.Id).GetGrantChangeCount()
	return &ChangeRequest{Change: &ChangeRequest_SetGrants{SetGrants: key}, ExpectedChangeCount: &count}
}

func setGrants(clusterMap *topology.Map, change *topology.AccessKey, expectedCount *uint64) error {
	listed := findAccessKey(clusterMap, change.Id)
	switch {
	case !clusterMap.Supports(topology.FeatureAccessPolicies):
		return newRefusal("a change of grants needs every node to run this version")
	case listed == nil:
		return newRefusal("access key %q does not exist", change.Id)
	case len(change.Grants) == 0:
		return newRefusal("access key %q would have no grant; revoke it instead", change.Id)
	case !isCountOutdated(expectedCount, listed.GrantChangeCount):
		// Equal grants count too, so that a delayed earlier request cannot follow them.
	case slices.EqualFunc(listed.Grants, change.Grants, (*topology.Grant).EqualVT):
		return nil
	default:
		return newRefusal("another command has changed the grants of access key %q: check 'tyto key list'", change.Id)
	}
	changed := listed.CloneVT()
	changed.Grants, changed.GrantChangeCount = change.Grants, getNextChangeCount(clusterMap, listed.GrantChangeCount)
	clusterMap.AccessKeys[slices.Index(clusterMap.AccessKeys, listed)] = changed
	return nil
}

// hasRemovedOrChangedKey reports whether a node with the keys of earlier could accept a request that later refuses.
// A change of a map keeps the order of its keys, appends new ones, and modifies none in place.
func hasRemovedOrChangedKey(earlier, later []*topology.AccessKey) bool {
	return len(later) < len(earlier) || !slices.EqualFunc(earlier, later[:len(earlier)], (*topology.AccessKey).EqualVT)
}

// restrictsKeys reports whether the change succeeds only once no node can use the earlier keys.
func (r *ChangeRequest) restrictsKeys() bool {
	return r.GetRevokeAccessKey() != "" || r.GetSetGrants() != nil
}

// changeGrants confirms the change as ChangeMap does a revocation.
func (c *Client) changeGrants(ctx context.Context, change *ChangeRequest) error {
	_, err := callController(ctx, c, operatorTimeout, change, changeMethod.Call)
	if err == nil {
		err = c.confirmRevocations(ctx)
	}
	if errors.Is(err, errRevocationUnconfirmed) || errors.Is(err, errFloorUnconfirmed) {
		return errGrantsUnconfirmed
	}
	return err
}
