package node

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// The gateway has cached the suspension that the recovery loses. Under it, a PUT would replace the null version.
func TestForcedRecoveryKeepsVersionsAndDropsALostConfiguration(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		s := &recoveryScenario{testCluster: cluster}
		require.NoError(t, s.getObjects("c3").CreateBucket(t.Context(), "bucket"))
		s.write("c3", "null")
		require.NoError(t, s.getObjects("a1").SetVersioning(t.Context(), "bucket", object.VersioningEnabled))
		s.write("c3", "kept")
		backups := s.stopNodes(fourSurvivors)
		s.startNodes(backups)
		s.waitUntilHealthy()
		s.addGateway("g1")
		s.waitUntil(func() error {
			return s.getObjects("g1").SetVersioning(t.Context(), "bucket", object.VersioningSuspended)
		})
		require.NoError(t, s.putObject("g1", "bucket", "lost", "lost"))

		survivors := s.stopNodes(fourSurvivors)
		s.stopNodes(fiveOthers)
		for index := range survivors {
			survivors[index].JournalDisk = backups[index].JournalDisk
		}
		s.startNodes(survivors)
		s.forceRecovery("c3")
		s.waitUntil(s.nodes["g1"].CheckReady)
		s.write("g1", "newest")
		s.reclaimSpace("c3")

		objects := s.getObjects("g1")
		versioning, err := objects.GetVersioning(t.Context(), "bucket")
		require.NoError(t, err)
		require.Equal(t, object.VersioningEnabled, versioning)
		page, err := objects.ListVersions(t.Context(), object.ListVersionsInput{ListInput: object.ListInput{Bucket: "bucket", MaxKeys: object.MaxPageSize}})
		require.NoError(t, err)
		actual := make(map[string]bool) // A retry can write a content twice.
		for _, version := range page.Versions {
			output, err := objects.GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: version.Key, VersionID: version.VersionID})
			require.NoError(t, err)
			if output.Body != nil {
				output.Data, err = io.ReadAll(output.Body)
				require.NoError(t, err)
				require.NoError(t, output.Body.Close())
			}
			actual[string(output.Data)] = true
		}
		require.Equal(t, map[string]bool{padContent("null"): true, padContent("kept"): true, padContent("newest"): true}, actual)
	})
}
