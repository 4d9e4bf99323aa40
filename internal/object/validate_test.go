package object

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketNames(t *testing.T) {
	for _, name := range []string{"abc", "a.b-c", "1-2", "1.2.3", strings.Repeat("a", 63)} {
		require.True(t, isValidBucketName(name), name)
	}
	for _, name := range []string{"ab", "Abc", "a_b", "a/b", "-ab", "ab-", "a..b", "a.-b", ".ab", "192.168.5.4", strings.Repeat("a", 64)} {
		require.False(t, isValidBucketName(name), name)
	}
}

func TestKeyAndTagLimits(t *testing.T) {
	require.NoError(t, validateObject(strings.Repeat("k", MaxKeyLength), AppendPair(nil, strings.Repeat("é", 128), strings.Repeat("é", 256))))
	require.NoError(t, validateTags(AppendPair(nil, "name", "\t\n\r \x7f\ufffd\U0001f600"), MaxTagCount))
	require.ErrorIs(t, validateKey(strings.Repeat("k", MaxKeyLength+1)), ErrKeyTooLong)
	require.ErrorIs(t, validateKey("\xff"), ErrInvalidArgument)
	for _, tags := range []Pairs{
		AppendPair(nil, "", "value"),
		AppendPair(nil, strings.Repeat("n", 129), ""),
		AppendPair(nil, "name", strings.Repeat("v", 257)),
		AppendPair(generateTags(1), "name0", "repeated"),
		AppendPair(nil, "name", "a\x1bb"),
		AppendPair(nil, "\x00", ""),
		AppendPair(nil, "name", "\ufffe"),
		AppendPair(nil, "\uffff", ""),
	} {
		require.ErrorIs(t, validateTags(tags, MaxTagCount), ErrInvalidTag)
	}
}
