package coherence

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

var manifestKey = Key{BucketID: 1, Name: "manifest"}

func newStringCache() *Cache[string] {
	return NewCache(1<<20, func(encoded []byte) (string, error) { return string(encoded), nil })
}

func storeVersion(t *testing.T, cache *Cache[string], version string, now clock.Instant) *Entry[string] {
	validation := &Validation[string]{Key: manifestKey, Hash: manifestHash, Cached: cache.Find(manifestHash, manifestKey)}
	entry, err := cache.Store(validation, []byte(version), Stamp{}, now)
	require.NoError(t, err)
	return entry
}

func storeHotEntry(t *testing.T, cache *Cache[string], now clock.Instant) (entry *Entry[string]) {
	for version := range hotChangeCount + 1 {
		require.False(t, entry.IsHot(now))
		entry = storeVersion(t, cache, fmt.Sprint(version), now)
	}
	return entry
}

func countReadsUntilLease(entry *Entry[string]) (readCount int) {
	for readCount = 1; !entry.NeedsLease(); readCount++ {
		entry.CountRead()
	}
	return readCount
}

func TestKeyWithAnEqualHashIsNotFound(t *testing.T) {
	cache := newStringCache()
	expected := storeVersion(t, cache, "a", 1)
	require.Same(t, expected, cache.Find(manifestHash, manifestKey))
	require.Nil(t, cache.Find(manifestHash, Key{BucketID: 2, Name: manifestKey.Name}))
}

func TestLeaseIsRequestedByReadsPerVersion(t *testing.T) {
	cache := newStringCache()
	require.Equal(t, unchangedKeyReadCount, countReadsUntilLease(storeVersion(t, cache, "a", 1)))
	require.True(t, storeVersion(t, cache, "a", 2).NeedsLease(), "the same version keeps its read count")
	require.Equal(t, changedKeyReadCount, countReadsUntilLease(storeVersion(t, cache, "b", 3)))
	require.Equal(t, unchangedKeyReadCount, countReadsUntilLease(storeVersion(t, cache, "c", 4)))
}

func TestKeyIsHotOnlyWhileItChangesRapidly(t *testing.T) {
	cache, now := newStringCache(), clock.Instant(time.Hour)
	entry := storeHotEntry(t, cache, now)
	require.True(t, entry.IsHot(now))
	now = now.Add(hotVersionLifetime)
	require.False(t, entry.IsHot(now) || storeVersion(t, cache, "slow", now).IsHot(now))
}

func TestEntryThatLeavesTheCacheLosesItsLease(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	cache, gateway := newStringCache(), f.addGateway()
	grant := f.requestLease(gateway, manifestHash)
	grant.lease = &storeVersion(t, cache, "a", 1).Lease
	require.True(t, f.isValid(grant.deliver()))

	cache.Remove(manifestHash)
	require.False(t, f.isValid(grant.lease))
	require.False(t, f.isValid(grant.deliver()))
	require.Empty(t, gateway.session.leases)
}
