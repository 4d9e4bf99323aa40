package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestNewKeyRefusesGrantsThatCannotMatch(t *testing.T) {
	longestPrefix := strings.Repeat("p", object.MaxKeyLength)
	for grant, expectedError := range map[string]string{
		"read:s3://lake/raw":               `omit the scheme, as in "read:lake/raw"`,
		"read-write:s3a://lake":            `omit the scheme, as in "read-write:lake"`,
		"read:LAKE":                        `no bucket can have the name "LAKE"`,
		"read:arn:aws:s3:::lake":           `no bucket can have the name "arn:aws:s3:::lake"`,
		"read:lake,reference":              `no bucket can have the name "lake,reference"`,
		"read: lake":                       `no bucket can have the name " lake"`,
		"read:lake/" + longestPrefix + "p": "the prefix has 1025 bytes",
		"read:*/" + longestPrefix + "p":    "the prefix has 1025 bytes",
	} {
		require.ErrorContains(t, restrictKey(&topology.AccessKey{}, KeyOptions{Grants: []string{"read:lake", grant}}), expectedError)
	}
	grants := []string{"read:*", "read:*/RAW/", "read-write:data.lake-1/s3://a", "read:lake//a", "read:lake/" + longestPrefix}
	key := &topology.AccessKey{}
	require.NoError(t, restrictKey(key, KeyOptions{Grants: grants}))
	require.Equal(t, grants, describeKey(key).Grants)
}

func TestOnlyImportAndReadPutNeedAnUpgradedCluster(t *testing.T) {
	for _, test := range []struct {
		options  KeyOptions
		expected bool
	}{
		{KeyOptions{}, false},
		{KeyOptions{Grants: []string{"read:lake", "read-write:other"}}, false},
		{KeyOptions{Grants: []string{"read:lake", "read-put:other"}}, true},
		{KeyOptions{AccessKey: "IMPORTED", SecretKey: "imported-secret"}, true},
	} {
		key := &topology.AccessKey{}
		require.NoError(t, restrictKey(key, test.options))
		require.Equal(t, test.expected, needsUpgradedCluster(key, test.options), test.options)
	}
}

func TestStoredKeyKeepsAGrantThatCannotMatch(t *testing.T) {
	key := &topology.AccessKey{Grants: []*topology.Grant{{Bucket: "s3:", Prefix: "/lake/raw"}}}
	require.Equal(t, []string{"read:s3://lake/raw"}, describeKey(key).Grants)
	require.False(t, (&access.Principal{Key: key}).HasGrantIn("lake"))
}
