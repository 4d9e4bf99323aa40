package coherence

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

var manifestKey = Key{BucketID: 1, Name: "manifest"}

func newStringCache() *Cache[string] {
	return NewCache(1<<20, func(encoded []byte) (string, error) { return string(encoded), nil })
}

// storeVersion returns the entry that the next read finds.
func storeVersion(t *testing.T, cache *Cache[string], version string, now clock.Instant) *Entry[string] {
	validation := &Validation[string]{Key: manifestKey, Hash: manifestHash, Cached: cache.Find(manifestHash, manifestKey)}
	stored, err := cache.Store(validation, []byte(version), Stamp{}, now)
	require.NoError(t, err)
	require.Equal(t, version, stored.Record)
	return cache.Find(manifestHash, manifestKey)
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

func TestRecordIsRetainedFromItsSecondRead(t *testing.T) {
	f, cache, expectedStamp := newFixture(t, DefaultLimits), newStringCache(), Stamp{Epoch: 3, Time: 4}
	first, err := cache.Store(&Validation[string]{Key: manifestKey, Hash: manifestHash}, []byte("a"), expectedStamp, 1)
	require.NoError(t, err)
	resident, _ := cache.entries.Get(manifestHash)
	require.Empty(t, resident.Record)
	grant := f.requestLease(f.addGateway(), manifestHash)
	grant.lease = &first.Lease
	require.False(t, f.isValid(grant.deliver()), "the first read's entry is not in the cache")

	second := cache.Find(manifestHash, manifestKey)
	require.Equal(t, "a", second.Record)
	require.Equal(t, expectedStamp, second.Stamp)
	require.Same(t, second, cache.Find(manifestHash, manifestKey))
}

func BenchmarkLeasedHit(b *testing.B) {
	const keyCount = 50_000
	cache := NewCache(1<<30, func(encoded []byte) (string, error) { return string(encoded), nil })
	keys, leases := make([]Key, keyCount), make([]*Lease, keyCount)
	for index := range keys {
		keys[index] = Key{Name: fmt.Sprintf("table/date=2027-01-07/part-%08d.parquet", index)}
		hash := HashKey(0, keys[index].Name)
		_, err := cache.Store(&Validation[string]{Key: keys[index], Hash: hash}, nil, Stamp{}, 0)
		require.NoError(b, err)
		leases[index] = &cache.Find(hash, keys[index]).Lease
	}
	update := &SessionUpdate{GatewayId: 1, Term: 1, SessionId: 1, LeaseNanoseconds: int64(time.Hour)}
	NewHolder(1).Renew(update, clock.System{}.Now(), math.MaxInt64, leases)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, keyCount-1)
		for iterations.Next() {
			key := keys[popularity.Uint64()]
			entry := cache.Find(HashKey(key.BucketID, key.Name), key)
			entry.CountRead()
			if isValid, _ := entry.Lease.Check(clock.System{}.Now()); !isValid {
				b.Error("the lease is not valid")
			}
		}
	})
}
