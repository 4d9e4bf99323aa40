package object

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

// runWrites calls write for each index below count, on a new goroutine every 100 µs, and waits for all.
func runWrites(count int, write func(index int)) {
	var writes sync.WaitGroup
	for index := range count {
		writes.Go(func() { write(index) })
		time.Sleep(100 * time.Microsecond)
	}
	writes.Wait()
}

func TestWritesShareOnlyConfirmationsOfTheirBucketThatBeginAfterThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 400
		var confirmer bucketConfirmer
		var readCount atomic.Int64
		// Each write is preceded by a change of its bucket. A read sees the changes before its start.
		var generations [2]atomic.Uint64
		runWrites(writeCount, func(index int) {
			name, generation := []string{"even", "odd"}[index%2], &generations[index%2]
			expected := generation.Add(1)
			bucket, err := confirmer.confirmBucket(background, name, func() (*metadata.Bucket, error) {
				readCount.Add(1)
				defer time.Sleep(5 * time.Millisecond)
				return &metadata.Bucket{Name: name, Generation: generation.Load()}, nil
			})
			assert.NoError(t, err)
			assert.Equal(t, name, bucket.Name)
			assert.GreaterOrEqual(t, bucket.Generation, expected)
		})
		require.Less(t, readCount.Load(), int64(writeCount/8))
		require.Empty(t, confirmer.newest)
	})
}

func TestWriteConfirmsItsBucketItselfIfASharedReadFailsOrIsLate(t *testing.T) {
	t.Parallel()
	for _, failureDelay := range []time.Duration{time.Millisecond, stepTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var confirmer bucketConfirmer
			failure := errors.New("shard is unavailable")
			runWrites(3, func(index int) {
				startedAt, hasRead := time.Now(), false
				_, err := confirmer.confirmBucket(background, "bucket", func() (*metadata.Bucket, error) {
					hasRead = true
					if index == 2 {
						return &metadata.Bucket{}, nil
					}
					time.Sleep(failureDelay)
					return nil, failure
				})
				assert.True(t, hasRead)
				if index < 2 {
					assert.ErrorIs(t, err, failure)
					return
				}
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(startedAt), sharedConfirmationTimeout)
			})
		})
	}
}
