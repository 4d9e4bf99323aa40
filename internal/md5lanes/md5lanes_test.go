package md5lanes

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createRandomBytes(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestEveryScheduleGivesTheDigestsOfCryptoMD5(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			var group Group
			var streams sync.WaitGroup
			for index := range 1 + seed%40 {
				streams.Go(func() {
					random := rand.New(rand.NewPCG(seed, index))
					data, digest := createRandomBytes(random.IntN(8000), byte(index)), group.NewDigest()
					chunks := slices.Collect(slices.Chunk(data, []int{256, 256, 256, 256, 64, 100}[random.IntN(6)]))
					for part := range slices.Chunk(chunks, 1+random.IntN(12)) {
						due := make(chan struct{})
						time.AfterFunc(time.Duration(random.IntN(4)), func() { close(due) })
						digest.WriteChunks(part, due)
					}
					expected := md5.Sum(data)
					assert.Equal(t, expected[:], digest.Sum(), "seed %d, stream %d", seed, index)
				})
			}
			streams.Wait()
			require.Empty(t, group.pending)
		})
	}
}

func TestDueWriteHashesThoseThatWait(t *testing.T) {
	if !hasLanes {
		t.Skip("the processor lacks AVX-512")
	}
	synctest.Test(t, func(t *testing.T) {
		var group Group
		var streams sync.WaitGroup
		due := make(chan struct{})
		for lane := range laneCount {
			streams.Go(func() {
				data, digest := createRandomBytes(4096, byte(lane)), group.NewDigest()
				var ownDue chan struct{}
				if lane == 0 {
					ownDue = due
				}
				digest.WriteChunks(slices.Collect(slices.Chunk(data, 1024)), ownDue)
				expected := md5.Sum(data)
				assert.Equal(t, expected[:], digest.Sum(), "lane %d", lane)
			})
		}
		synctest.Wait()
		close(due)
		streams.Wait()
	})
}

func BenchmarkLanes(b *testing.B) {
	const size = 1 << 20
	for _, count := range []int{minLaneCount, laneCount} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			if !hasLanes {
				b.Skip("the processor lacks AVX-512")
			}
			data := createRandomBytes(count*size, 0)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				var writes []*write
				for stream := range slices.Chunk(data, size) {
					writes = append(writes, &write{digest: new(Group).NewDigest(), chunks: slices.Collect(slices.Chunk(stream, 64<<10))})
				}
				hashTogether(writes)
			}
		})
	}
}
