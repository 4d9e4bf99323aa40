package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestMasterKeyNeedsEveryNode(t *testing.T) {
	for name, test := range map[string]struct {
		activeID, expectedID uint64
		first, second        []uint64
		isUpgradePending     bool
	}{
		"first key":             {0, 1, []uint64{1}, []uint64{1}, false},
		"pending upgrade":       {0, 0, []uint64{1}, []uint64{1}, true},
		"node without a file":   {0, 0, []uint64{1}, nil, false},
		"different files":       {0, 0, []uint64{1}, []uint64{2}, false},
		"rotation in progress":  {1, 1, []uint64{1, 2}, []uint64{1}, false},
		"complete rotation":     {1, 2, []uint64{1, 2}, []uint64{1, 2}, false},
		"wrong file everywhere": {1, 1, []uint64{2}, []uint64{2}, false},
	} {
		clusterMap := &topology.Map{MasterKeyId: test.activeID, Nodes: []*topology.Node{
			{ProtocolVersion: topology.ProtocolVersion, MasterKeyIds: test.first},
			{ProtocolVersion: topology.FeatureEncryption.GetVersion(), MasterKeyIds: test.second, IsUpgradePending: test.isUpgradePending},
		}}
		activateMasterKey(clusterMap, test.first)
		require.Equal(t, test.expectedID, clusterMap.MasterKeyId, name)
	}
}

func TestWhichMasterKeysAreWrapped(t *testing.T) {
	lines := map[rune]string{'1': encryption.GenerateKeyLine(), '2': encryption.GenerateKeyLine()}
	parseFile := func(file string) *encryption.Keyring {
		var text string
		for _, name := range file {
			text += lines[name]
		}
		keyring, err := encryption.ParseKeyring(text)
		require.NoError(t, err)
		return keyring
	}
	first, second := parseFile("1").ListIDs()[0], parseFile("2").ListIDs()[0]
	for name, test := range map[string]struct {
		// The first file is the controller's.
		files                []string
		activeID, expectedID uint64
		usedIDs              []uint64
		isUpgradePending     bool
		expectsFirstWrapped  bool
	}{
		"complete rotation":          {[]string{"12", "12", "12"}, first, second, nil, false, true},
		"blocked rotation":           {[]string{"12", "12", "1"}, first, first, nil, false, true},
		"rotation on one node":       {[]string{"12", "1", "1"}, first, first, nil, false, false},
		"rotation during an upgrade": {[]string{"12", "12", "12"}, first, second, nil, true, false},
		"rotation before an upgrade": {[]string{"12", "12", "12"}, second, second, []uint64{first}, false, true},
		"new key in the first line":  {[]string{"21", "21", "21"}, first, first, []uint64{first}, false, false},
		"wrong order on one node":    {[]string{"21", "12", "12"}, second, second, []uint64{second}, false, false},
		"map from before a rotation": {[]string{"12", "1", "1"}, first, first, []uint64{second}, false, false},
	} {
		clusterMap := &topology.Map{MasterKeyId: test.activeID, AccessKeys: []*topology.AccessKey{{Id: "id", Secret: "secret"}}}
		for _, file := range test.files {
			clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{
				ProtocolVersion: topology.FeatureWrappedKeys.GetVersion(), IsUpgradePending: test.isUpgradePending,
				MasterKeyIds: parseFile(file).ListIDs(),
			})
		}
		updateMasterKeys(clusterMap, parseFile(test.files[0]), test.usedIDs)
		require.Equal(t, test.expectedID, clusterMap.MasterKeyId, name)
		require.Equal(t, test.expectsFirstWrapped, parseFile("2").FindSecret(first, clusterMap) != nil, name)
		require.Nil(t, parseFile("1").FindSecret(second, clusterMap), name)
		require.Equal(t, test.isUpgradePending, clusterMap.AccessKeys[0].Secret == "secret", name)
	}
}
