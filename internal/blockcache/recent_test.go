package blockcache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestRecentAppendsReturnOnlyBytesThatWereNotOverwritten(t *testing.T) {
	const capacity, maxBatchSize = 1000, 300
	type batch struct {
		id     extent.ID
		offset uint64
		data   []byte
	}
	recent, source := NewRecentAppends(capacity), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var lengths [3]uint64
	var batches []batch
	for range 500 {
		id, data := random.IntN(len(lengths)), make([]byte, 1+random.IntN(maxBatchSize))
		_, _ = source.Read(data)
		recent.Add(extent.ID(id), lengths[id], data)
		batches = append(batches, batch{extent.ID(id), lengths[id], data})
		lengths[id] += uint64(len(data))

		newerBytes := 0
		for index := len(batches) - 1; index >= 0; index-- {
			expected := batches[index]
			isFound := recent.Read(expected.id, expected.offset, len(expected.data), func(actual []byte) { require.Equal(t, expected.data, actual) })
			// One wrap of the ring skips less than maxBatchSize.
			if newerBytes += len(expected.data); newerBytes <= capacity-maxBatchSize || newerBytes > capacity {
				require.Equal(t, newerBytes <= capacity, isFound, "%d bytes from the end", newerBytes)
			}
		}
	}
}
