package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) endActiveEpochs() {
	f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
		snapshot.Epoch++
		snapshot.OldestActiveEpoch = snapshot.Epoch
	})
}

func TestI14WriterWithAStoppedClockCannotCommitIntoADeletedStandby(t *testing.T) {
	t.Parallel()
	for name, hasEpochEnded := range map[string]bool{"watermark": true, "single fence": false} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				sealed, reclaimer := f.sealStandbys(), f.newReclaimer()
				if hasEpochEnded {
					// The writer has not received this map.
					clusterMap := reclaimer.config.View.Snapshot().CloneVT()
					clusterMap.Version, clusterMap.Epoch, clusterMap.OldestActiveEpoch = clusterMap.Version+1, 2, 2
					reclaimer.config.View.Update(clusterMap)
				}
				results := make(chan error)
				for _, id := range sealed {
					go func() { results <- reclaimer.reclaimExtent(candidate{row: f.extents.GetRow(id)}, func() {}) }()
				}
				for range sealed {
					require.NoError(t, <-results)
				}

				write := f.writeBytes("key", 100)
				require.Contains(t, sealed, write.getExtent())
				require.False(t, f.hasRow(write.getExtent()))
				require.ErrorIs(t, f.commitWrite(write), metadata.ErrExtentFenced)
			})
		})
	}
}

func TestSealedStandbysAreReclaimedWhenTheirEpochEnds(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		sealed := f.sealStandbys()
		f.startCompaction()
		time.Sleep(10 * testInterval)
		for _, id := range sealed {
			require.True(t, f.hasRow(id))
		}
		f.endActiveEpochs()
		for _, id := range sealed {
			f.waitUntilReclaimed(id)
		}
	})
}

func TestI14GatewayWithAnOldEpochCannotCreateAnExpiredUpload(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.uploadParts("key", 0)
		f.endActiveEpochs() // f.gateway has another view, which stays unchanged.
		for _, service := range f.newServices() {
			service.raiseWatermarks()
		}
		require.ErrorIs(t, f.gateway.CreateUpload(t.Context(), bucketName, "key", &metadata.Upload{Id: []byte("other")}), metadata.ErrExtentFenced)
		require.ErrorIs(t, f.gateway.PutPart(t.Context(), f.bucket, "key", []byte("id"), &metadata.Part{Number: 1}), metadata.ErrExtentFenced)
	})
}
