package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testRow = rowID{hash: 7, owner: 1, key: []byte("key")}

// fillRow reads value from storage, after calling duringRead.
func fillRow(t *testing.T, cache *recordCache, value string, duringRead func()) {
	actual, isFound, err := cache.fill(testRow, func() ([]byte, bool, error) {
		duringRead()
		return []byte(value), true, nil
	})
	require.NoError(t, err)
	require.True(t, isFound)
	require.Equal(t, value, string(actual))
}

func TestRecordCacheFindsOnlyTheSameRowOfTheSameShard(t *testing.T) {
	cache := new(recordCache)
	fillRow(t, cache, "old", func() {})
	require.Equal(t, "old", string(cache.find(testRow).getRecord()))
	require.Nil(t, cache.find(rowID{hash: 7, owner: 2, key: []byte("key")}))
	require.Nil(t, cache.find(rowID{hash: 7, owner: 1, key: []byte("other")}))
}

func TestRecordCacheKeepsNoReadThatAWriteOverlaps(t *testing.T) {
	cache := new(recordCache)
	fillRow(t, cache, "old", func() { cache.beginWrite(testRow) })
	require.Nil(t, cache.find(testRow))
	fillRow(t, cache, "old", func() { cache.endWrite(testRow, []byte("new"), true, false) })
	require.Nil(t, cache.find(testRow))
}

func TestRecordCacheHasNoVersionButTheLastOfABatch(t *testing.T) {
	cache := new(recordCache)
	fillRow(t, cache, "old", func() {})
	require.True(t, cache.beginWrite(testRow))
	require.Nil(t, cache.find(testRow))
	cache.beginWrite(testRow)
	cache.endWrite(testRow, []byte("overwritten"), true, true)
	require.Nil(t, cache.find(testRow))
	cache.endWrite(testRow, nil, false, true)
	require.False(t, cache.find(testRow).isFound)
}
