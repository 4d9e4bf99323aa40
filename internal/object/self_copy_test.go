package object

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
)

// copyOntoItself adds a checksum to "key", and calls onTransferStart between its read and its commit.
func (f *fixture) copyOntoItself(conditions Conditions, onTransferStart func()) error {
	source := CopySource{Bucket: testBucket, Key: "key", Conditions: conditions, OnTransferStart: onTransferStart}
	return getError(f.writer.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "key", ChecksumAlgorithm: ChecksumSHA256}))
}

func TestSelfCopyWithChecksumKeepsConcurrentWrite(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		oldData, newData := generateBytes(300_000), generateBytes(300_001)
		f.put("key", oldData)
		callCount := 0
		require.NoError(f, f.copyOntoItself(Conditions{}, func() {
			callCount++
			f.put("key", newData)
		}))
		require.Equal(f, computeChecksum(ChecksumSHA256, newData), f.requireBytes(GetInput{Key: "key"}, newData).Checksum)
		require.Equal(f, 1, callCount)

		require.NoError(f, f.copyOntoItself(Conditions{}, func() {
			require.NoError(f, f.reader.SetObjectTags(background, testBucket, "key", "", generateTags(1)))
		}))
		current := f.requireBytes(GetInput{Key: "key"}, newData)
		require.Equal(f, generateTags(1), current.Tags)

		require.ErrorIs(f, f.copyOntoItself(Conditions{IfMatch: current.ETag.String()}, func() { f.put("key", oldData) }), ErrPreconditionFailed)
		f.requireBytes(GetInput{Key: "key"}, oldData)

		require.ErrorIs(f, f.copyOntoItself(Conditions{}, func() {
			require.NoError(f, f.reader.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		}), ErrNoSuchKey)
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key"})), ErrNoSuchKey)
	})
}

func TestLostRacesAreRetriedUntilShortlyBeforeTheDeadline(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", nil)
		loseRaces := func(raceCount int) error {
			return f.writer.readVersion(background, testBucket, "key", "", coherence.Range{}, func(context.Context, *metadata.Object) error {
				time.Sleep(5 * time.Millisecond)
				if raceCount--; raceCount >= 0 {
					return metadata.ErrObjectReplaced
				}
				return nil
			})
		}
		require.NoError(f, loseRaces(10*maxAttempts))

		start := time.Now()
		err := loseRaces(1 << 30)
		require.Less(f, time.Since(start), stepTimeout-time.Second)
		require.ErrorIs(f, err, ErrOverloaded)
		require.ErrorIs(f, translateWriteRace(err), ErrConflict)
	})
}
