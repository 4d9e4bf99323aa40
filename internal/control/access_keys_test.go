package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestExpiredKeysDoNotCountAgainstTheLimit(t *testing.T) {
	clusterMap, now := &topology.Map{}, time.Unix(1000, 0)
	for index := range maxAccessKeys - 1 {
		clusterMap.AccessKeys = append(clusterMap.AccessKeys, &topology.AccessKey{Id: fmt.Sprint(index), ExpiresUnixSeconds: int64(index % 2 * 1001)})
	}
	clusterMap.AccessKeys[7].ExpiresUnixSeconds = 1000
	add := func(id string) (isRestricted bool, err error) {
		earlier := slices.Clone(clusterMap.AccessKeys)
		purgeExpiredKeys(clusterMap, now)
		err = addAccessKey(clusterMap, &topology.AccessKey{Id: id})
		return hasRemovedOrChangedKey(earlier, clusterMap.AccessKeys), err
	}
	for _, expected := range []bool{false, true} {
		actual, err := add(fmt.Sprint("purges=", expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, expected, findAccessKey(clusterMap, "7") == nil)
	}
	_, err := add("excess")
	require.ErrorContains(t, err, "10000 access keys that have not expired")
	require.Empty(t, clusterMap.RevokedAccessKeys)
}

func TestImportNeverReplacesOrRevivesAKey(t *testing.T) {
	clusterMap := &topology.Map{RevokedAccessKeys: []string{"revoked"}}
	for range 2 {
		require.NoError(t, addAccessKey(clusterMap, &topology.AccessKey{Id: "key", Secret: "first"}))
	}
	require.ErrorContains(t, addAccessKey(clusterMap, &topology.AccessKey{Id: "key", Secret: "second"}), "exists")
	require.ErrorContains(t, addAccessKey(clusterMap, &topology.AccessKey{Id: "revoked"}), "has been revoked")
	require.Len(t, clusterMap.AccessKeys, 1)
}

func TestGrantChangesAreRefusedIfEmptyOrDuringAnUpgrade(t *testing.T) {
	change := &topology.AccessKey{Id: "key", Grants: []*topology.Grant{{Bucket: "lake", AllowsPut: true}}}
	clusterMap := &topology.Map{Nodes: []*topology.Node{{ProtocolVersion: 3}}}
	require.ErrorContains(t, addAccessKey(clusterMap, change), "every node")
	require.NoError(t, addAccessKey(clusterMap, &topology.AccessKey{Id: "key", Secret: "secret"}))
	require.ErrorContains(t, setGrants(clusterMap, change, nil), "every node")

	clusterMap.Nodes[0].ProtocolVersion = topology.ProtocolVersion
	earlier := slices.Clone(clusterMap.AccessKeys)
	require.ErrorContains(t, setGrants(clusterMap, &topology.AccessKey{Id: "key"}, nil), "no grant")
	require.ErrorContains(t, setGrants(clusterMap, &topology.AccessKey{Id: "other", Grants: change.Grants}, nil), "does not exist")
	require.NoError(t, setGrants(clusterMap, change, nil))
	require.True(t, clusterMap.AccessKeys[0].EqualVT(&topology.AccessKey{Id: "key", Secret: "secret", Grants: change.Grants, GrantChangeCount: 1}))
	require.True(t, hasRemovedOrChangedKey(earlier, clusterMap.AccessKeys))
}

func TestRestatedGrantsRefuseADelayedChange(t *testing.T) {
	readKey := &topology.AccessKey{Id: "key", Grants: []*topology.Grant{{Bucket: "lake"}}}
	writeKey := &topology.AccessKey{Id: "key", Grants: []*topology.Grant{{Bucket: "lake", Writable: true}}}
	clusterMap := &topology.Map{
		Nodes: []*topology.Node{{ProtocolVersion: topology.ProtocolVersion}}, AccessKeys: []*topology.AccessKey{readKey.CloneVT()},
	}
	delayed, restatement := NewGrantsChange(clusterMap, writeKey), NewGrantsChange(clusterMap, readKey)
	require.NoError(t, applyChange(clusterMap, restatement, nil))
	require.ErrorContains(t, applyChange(clusterMap, delayed, nil), "another command has changed")
	require.False(t, clusterMap.AccessKeys[0].Grants[0].Writable)

	later := NewGrantsChange(clusterMap, writeKey)
	require.NoError(t, applyChange(clusterMap, restatement, nil), "the retry of the restatement")
	require.NoError(t, applyChange(clusterMap, later, nil))
}
