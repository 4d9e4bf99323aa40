package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
)

// waitForRoster reads absent keys until the reader, which has the node ID of a1, gets its answers from that follower.
func (f *lookupFixture) waitForRoster() {
	f.moveLeader("b3")
	for range 1000 {
		_, err := f.reader.GetObject(f.t.Context(), bucketName, "absent")
		require.ErrorIs(f.t, err, metadata.ErrNoSuchKey)
		time.Sleep(time.Millisecond)
	}
	require.Greater(f.t, f.getCount("follower_keys"), 500)
}

func (f *lookupFixture) listKeys() ([]metadata.ListEntry, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), requestTimeout)
	defer cancel()
	page, err := f.reader.ListObjects(ctx, bucketName, metadata.ListQuery{Limit: 10})
	if err != nil {
		return nil, err
	}
	return page.Entries, nil
}

func TestFollowerAnswersGetAndListWithEachNewVersion(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		f.waitForRoster()
		f.Network.Partition([]string{f.reader.Name}, []string{"b3"})
		for range 10 {
			f.overwrite()
			require.NoError(f.t, f.read(f.reader))
			f.overwrite()
			entries, err := f.listKeys()
			require.NoError(f.t, err)
			require.Equal(f.t, f.visibleVersion.Load(), entries[0].ModifiedTime)
		}
		require.NoError(f.t, f.writer.DeleteObject(f.t.Context(), bucketName, manifestKey, nil))
		require.ErrorIs(f.t, f.read(f.reader), metadata.ErrNoSuchKey)
	})
}

func TestFollowerGivesNoAnswerFromADeletedBucket(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		require.NoError(f.t, f.writer.DeleteObject(f.t.Context(), bucketName, manifestKey, nil))
		f.waitForRoster()
		require.NoError(f.t, f.writer.DeleteBucket(f.t.Context(), bucketName))
		require.ErrorIs(f.t, f.read(f.reader), metadata.ErrNoSuchBucket)
	})
}

func TestFollowerWithAStoppedClockGivesNoStaleAnswer(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		f.waitForRoster()
		f.stopClocks(map[string]*clock.Simulated{"a1": f.Nodes[0].Clock})
		require.NoError(f.t, f.read(f.reader))
		entries, err := f.listKeys()
		require.NoError(f.t, err)
		require.Equal(f.t, f.visibleVersion.Load(), entries[0].ModifiedTime)
	})
}

func TestReadsLeaveAPausedFollower(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		f.waitForRoster()
		f.Network.SetPaused("a1", true)
		start := time.Now()
		for range 100 {
			require.NoError(f.t, f.read(f.reader))
		}
		require.Less(f.t, time.Since(start), 150*time.Millisecond)
	})
}

// A follower of release 0.3 would answer such a gateway under its lease.
func TestGatewayInQuorumModeAsksNoFollower(t *testing.T) {
	runWithManifest(t, coherence.ModeValidate, func(f *lookupFixture) {
		f.waitForRoster()
		f.gatewayMode = coherence.ModeQuorum
		gateway := f.AddGateway()
		require.NoError(f.t, f.read(gateway))
		before := f.getCount("requests")
		for range 10 {
			require.NoError(f.t, f.read(gateway))
		}
		require.Equal(f.t, 10, f.getCount("requests")-before)
	})
}
