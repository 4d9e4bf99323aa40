package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

// waitForLostObjects waits until the status of c3 and a whole search agree with expected.
func (c *testCluster) waitForLostObjects(expected ...loss.Object) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := admin.GetStatus(c.t.Context(), c.nodes["c3"])
		if err != nil {
			return err
		}
		if lost := status.LostObjects; lost == nil || !lost.IsComplete || lost.Count != uint64(len(expected)) ||
			!slices.Equal(lost.Objects, expected[:min(len(expected), loss.MaxSampleSize)]) {
			return fmt.Errorf("the status has the lost objects %+v and the problems %q, expected %+v", lost, status.Problems, expected)
		}
		var actual []loss.Object
		err = admin.SearchLostObjects(c.t.Context(), c.nodes["c3"], func(found loss.Object) { actual = append(actual, found) })
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("the search has found %+v, expected %+v", actual, expected)
		}
		return err
	})
}

func newLostObject(key string) loss.Object {
	return loss.Object{Bucket: "bucket", Key: key, Role: loss.RoleCurrent, State: loss.StateLost}
}

// damageContent flips a bit in each file below directory that has marker, on the disks of the named nodes.
func (c *testCluster) damageContent(names []string, directory string, marker []byte) (fileCount int) {
	var damageFiles func(device *disk.Disk, path string)
	damageFiles = func(device *disk.Disk, path string) {
		children, _ := device.FS().List(path) // A file has none.
		for _, child := range children {
			damageFiles(device, path+"/"+child)
		}
		if content, err := device.ReadFile(path); err == nil && bytes.Contains(content, marker) {
			require.NoError(c.t, device.FlipBits(path, int64(bytes.Index(content, marker))))
			fileCount++
		}
	}
	for _, name := range names {
		for _, device := range c.configs[name].Disks {
			damageFiles(device, device.Join(directory))
		}
	}
	return fileCount
}

// findDamage is scrubAllNodes for a cluster that cannot repair every replica.
func (c *testCluster) findDamage() {
	_, err := c.nodes["c3"].services.Load().repair.Scrub(c.t.Context(), c.getView("c3").Snapshot().Nodes)
	require.NoError(c.t, err)
}

func createRandomContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // It never fails.
	return content
}

func TestStatusNamesLostObjects(t *testing.T) {
	t.Parallel()
	t.Run("replicas", func(t *testing.T) {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			cluster.loseReplicas(true, false)
			cluster.waitForLostObjects(newLostObject("key"))

			require.NoError(t, cluster.deleteOneObject())
			require.Nil(t, cluster.waitUntilHealthy().LostObjects)
		})
	})
	t.Run("divergence", func(t *testing.T) {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			require.NoError(t, cluster.getObjects("b1").CreateBucket(t.Context(), "unchanged"))
			for _, key := range []string{"kept", "replaced"} {
				require.NoError(t, cluster.putObject("b1", "unchanged", key, "content"))
			}
			cluster.divergeZoneBByRebuild()
			require.NoError(t, cluster.putObject("a1", "unchanged", "replaced", "newer"))
			cluster.waitForLostObjects(loss.Object{Bucket: "bucket", Key: "manifest", Role: loss.RoleCurrent, State: loss.StateDiverged})
		})
	})
}

func TestOnlyTheDamagedVersionsOfAnExtentAreNamed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		objects, ctx := cluster.getObjects("a1"), t.Context()
		require.NoError(t, objects.CreateBucket(ctx, "bucket"))
		require.NoError(t, objects.SetVersioning(ctx, "bucket", object.VersioningEnabled))
		var markers [][]byte
		newPayload := func(isDamaged bool) object.Payload {
			content := createRandomContent(byte(len(markers)), 100)
			if !isDamaged {
				content = []byte("intact")
			} else {
				markers = append(markers, content)
			}
			return object.Payload{Data: content, Size: int64(len(content))}
		}
		putVersion := func(key string, isDamaged bool) loss.Object {
			output, err := objects.PutObject(ctx, object.PutInput{Bucket: "bucket", Key: key, Payload: newPayload(isDamaged)})
			require.NoError(t, err)
			return loss.Object{Bucket: "bucket", Key: key, VersionID: output.VersionID, Role: loss.RoleCurrent, State: loss.StateLost}
		}

		expected := []loss.Object{putVersion("a\x00\n<b>", true), putVersion("b", true), {Bucket: "bucket", Key: "c", Role: loss.RoleUpload, State: loss.StateLost}}
		expected[1].Role = loss.RoleNoncurrent
		putVersion("b", false)
		putVersion("b2", false)
		upload, err := objects.CreateUpload(ctx, object.CreateUploadInput{Bucket: "bucket", Key: "c"})
		require.NoError(t, err)
		_, err = objects.UploadPart(ctx, object.UploadPartInput{
			UploadName: object.UploadName{Bucket: "bucket", Key: "c", UploadID: upload.UploadID}, PartNumber: 1, Payload: newPayload(true),
		})
		require.NoError(t, err)
		for index := range loss.MaxSampleSize {
			expected = append(expected, putVersion(fmt.Sprintf("d%02d", index), true))
		}
		// Every replica of this object is damaged, but each block is intact in some.
		scattered := createRandomContent(255, 2*extent.BlockSize)
		require.NoError(t, cluster.putObject("a1", "bucket", "scattered", string(scattered)))
		require.NoError(t, cluster.scrubAllNodes()) // Closes the extents.

		for _, marker := range markers {
			require.GreaterOrEqual(t, cluster.damageContent(nineNodes, store.DirectoryName, marker), extent.Replicated.CopyCount)
		}
		cluster.findDamage()
		cluster.waitForLostObjects(expected...)

		require.Positive(t, cluster.damageContent(zoneA, store.DirectoryName, scattered[:100]))
		require.Positive(t, cluster.damageContent(slices.Concat(zoneB, zoneC), store.DirectoryName, scattered[len(scattered)-100:]))
		searcher := *cluster.getInspector("c3").LossSearcher
		searcher.ListUnrecoverableExtents = func(context.Context) (map[uint64]bool, error) {
			all := make(map[uint64]bool)
			for id := range cluster.countReplicasByExtent() {
				all[uint64(id)] = true
			}
			return all, nil
		}
		var actual []loss.Object
		require.NoError(t, searcher.Search(ctx, loss.Scope{UnrecoverableExtentCount: 1}, func(found loss.Object) { actual = append(actual, found) }))
		require.Equal(t, expected, actual)
	})
}

func TestLostFragmentsNameTheirObjects(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		require.NoError(t, cluster.scrubAllNodes())
		configs := cluster.stopNodes(nineNodes)
		for index := range configs {
			configs[index].EncodeAfter, configs[index].Tune = time.Second, shortenEncodingDelays
		}
		cluster.startNodes(configs)
		cluster.waitUntilEncoded()
		configs = cluster.stopNodes(nineNodes)
		for _, config := range configs {
			for _, device := range config.Disks {
				require.NoError(t, device.FS().RemoveAll(device.Join(store.FragmentDirectoryName)))
			}
		}
		cluster.startNodes(configs)
		cluster.waitForLostObjects(newLostObject("key"))
	})
}

func TestConsoleUserSeesNoKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		content := createRandomContent(1, 100)
		cluster.putIntoClosedExtent("secret", string(content))
		bucket, err := cluster.getInspector("a1").Metadata.GetBucket(t.Context(), "bucket")
		require.NoError(t, err)
		cluster.splitShard(keys.EncodeObject(bucket.Id, "secret"), 1000)
		cluster.damageContent(nineNodes, store.DirectoryName, content)
		cluster.findDamage()
		cluster.waitForLostObjects(newLostObject("secret"))

		getStatus := func(user, password string) string {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
			request.SetBasicAuth(user, password)
			admin.NewHandler(admin.Config{Backend: cluster.nodes["c3"], Token: "token"}).ServeHTTP(response, request)
			require.Contains(t, response.Body.String(), `"count":1`)
			return response.Body.String()
		}
		withKeys, withoutKeys := getStatus(admin.KeyViewerUserName, admin.DeriveKeyViewerPassword("token")), getStatus(admin.ConsoleUserName, admin.DeriveConsolePassword("token"))
		for _, text := range []string{"secret", fmt.Sprintf("%x", "secret")} {
			require.True(t, strings.Contains(withKeys, text) && !strings.Contains(withoutKeys, text), "%s in %s", text, withoutKeys)
		}
	})
}

func TestStatusNamesTheWritesOfExcludedNodes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		cluster.isolate(fourSurvivors)
		cluster.waitUntil(func() error { return cluster.putObject(fiveOthers[0], "bucket", "excluded", "content") })
		// The log has this command, which has no effect.
		_, err := cluster.getObjects(fiveOthers[0]).PutObject(t.Context(), object.PutInput{Bucket: "bucket", Key: "key", Conditions: object.Conditions{IfNoneMatch: "*"}})
		require.ErrorIs(t, err, object.ErrPreconditionFailed)
		cluster.runFor(time.Second)
		excluded := cluster.stopNodes(fiveOthers)
		cluster.network.Heal()
		cluster.forceRecovery("c3")
		cluster.startNodes(excluded)
		cluster.waitUntil(func() error {
			if _, excludedShards := cluster.nodes[fiveOthers[0]].stores.ListClosedDivergedShards(); len(excludedShards) == 0 {
				return fmt.Errorf("%s has no excluded store that has diverged", fiveOthers[0])
			}
			return nil
		})
		cluster.waitForLostObjects(loss.Object{Bucket: "bucket", Key: "excluded", Role: loss.RoleCurrent, State: loss.StateDiverged})

		// The search has left the stores intact.
		cluster.stopNodes(fourSurvivors)
		cluster.startWithKeptStores(cluster.stopNodes(fiveOthers))
		cluster.forceRecovery(fiveOthers[0])
		cluster.waitUntil(func() error {
			if actual := cluster.getContentOrError(fiveOthers[0], "bucket", "excluded"); actual != "content" {
				return errors.New(actual)
			}
			return nil
		})
	})
}
