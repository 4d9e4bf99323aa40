package metadata_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// BenchmarkCollectionWithFullRecordCache times a garbage collection beside 64 MiB of records, of which one in five was read twice.
func BenchmarkCollectionWithFullRecordCache(b *testing.B) {
	cache := coherence.NewCache(64<<20, func(encoded []byte) (*metadata.Object, error) {
		object := &metadata.Object{}
		return object, metadata.DecodeRecord(encoded, object)
	})
	id := make([]byte, 16)
	segments := []*extent.Segment{{ExtentId: 1, Length: 8192, Disks: []uint32{1, 2, 3, 4, 5}}}
	encoded := metadata.EncodeRecord(&metadata.Object{Size: 8192, Md5: id, WriteId: id, Parts: []*metadata.Part{{WriteId: id, Size: 8192, Segments: segments}}})
	for index := range 70_000 {
		key := coherence.Key{Name: fmt.Sprintf("table/date=2027-01-07/part-%08d.parquet", index)}
		validation := &coherence.Validation[*metadata.Object]{Key: key, Hash: coherence.HashKey(0, key.Name)}
		_, err := cache.Store(validation, encoded, coherence.Stamp{}, 0)
		require.NoError(b, err)
		if index%5 == 0 {
			cache.Find(validation.Hash, key)
		}
	}
	for b.Loop() {
		runtime.GC()
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapObjects), "objects")
	b.ReportMetric(float64(statistics.HeapAlloc>>20), "MiB")
	runtime.KeepAlive(cache)
}
