package encryption

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func parseLines(t *testing.T, text string) *Keyring {
	keyring, err := ParseKeyring(text)
	require.NoError(t, err)
	return keyring
}

func TestLaterKeysUnwrapEarlierOnes(t *testing.T) {
	lines := []string{GenerateKeyLine(), GenerateKeyLine(), GenerateKeyLine()}
	complete, clusterMap := parseLines(t, lines[0]+lines[1]+lines[2]), &topology.Map{}
	ids := complete.ListIDs()
	complete.WrapMasterKey(ids[1], ids[2], clusterMap)
	complete.WrapMasterKey(ids[0], ids[1], clusterMap)
	complete.WrapMasterKey(ids[0], ids[2], clusterMap)
	require.Len(t, clusterMap.WrappedMasterKeys, 2)
	for heldIndex, line := range lines {
		for index, id := range ids {
			secret := parseLines(t, line).FindSecret(id, clusterMap)
			require.Equal(t, index <= heldIndex, secret != nil, "key %d from key %d", index, heldIndex)
			require.Equal(t, index <= heldIndex, clusterMap.CanUnwrapMasterKey(id, ids[heldIndex]))
			require.True(t, secret == nil || secret.key == complete.secrets[id].key)
		}
	}
}

func TestWrappedSecretBelongsToOneAccessKey(t *testing.T) {
	keyring, key := parseLines(t, GenerateKeyLine()), &topology.AccessKey{Id: "first", Secret: "clear-text"}
	clusterMap := &topology.Map{MasterKeyId: keyring.ListIDs()[0]}
	wrapped, err := keyring.WrapAccessKey(key, clusterMap)
	require.NoError(t, err)
	require.NotContains(t, wrapped.Secret, key.Secret)
	repeated, err := keyring.WrapAccessKey(key, clusterMap)
	require.NoError(t, err)
	require.True(t, wrapped.EqualVT(repeated), "a repeated change must be recognized")
	unwrapped, err := keyring.UnwrapAccessKey(wrapped, clusterMap)
	require.NoError(t, err)
	require.True(t, key.EqualVT(unwrapped))

	_, err = parseLines(t, GenerateKeyLine()).UnwrapAccessKey(wrapped, clusterMap)
	require.ErrorIs(t, err, MissingKeyError{clusterMap.MasterKeyId})
	wrapped.Id = "second"
	_, err = keyring.UnwrapAccessKey(wrapped, clusterMap)
	require.ErrorContains(t, err, "does not unwrap")
}
