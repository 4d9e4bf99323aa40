package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestParseGrant(t *testing.T) {
	grant, err := ParseGrant("read-write:lake/a:b/c")
	require.NoError(t, err)
	require.True(t, grant.EqualVT(&topology.Grant{Bucket: "lake", Prefix: "a:b/c", Writable: true}), grant)
	for _, expected := range []string{"read:*", "read:lake", "read-write:*/logs/"} {
		grant, err := ParseGrant(expected)
		require.NoError(t, err)
		require.Equal(t, expected, FormatGrant(grant))
	}
	for _, text := range []string{"", "lake", "write:lake", "read:", "read:/prefix", "read:lake*", "read:lake/data/*"} {
		_, err := ParseGrant(text)
		require.Error(t, err, text)
	}
}
