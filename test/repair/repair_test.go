package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

// fileDamage lists the ways in which a stored file goes bad.
var fileDamage = []func(path string, content []byte) error{
	func(path string, content []byte) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.WriteAt([]byte{content[21] ^ 1}, 21)
		return err
	},
	func(path string, _ []byte) error { return os.Truncate(path, 300) },
	func(path string, _ []byte) error { return os.Remove(path) },
}

// readReplicas returns the content of every extent file of the targets, by path.
func readReplicas(cluster *clustertest.Cluster, targets ...string) map[string][]byte {
	replicas := make(map[string][]byte)
	for _, node := range cluster.GetNodes(targets...) {
		for _, disk := range node.Disks {
			paths, _ := filepath.Glob(filepath.Join(disk, store.DirectoryName, strings.Repeat("?", 16)))
			for _, path := range paths {
				if content, err := os.ReadFile(path); err == nil && len(content) > 0 {
					replicas[path] = content
				}
			}
		}
	}
	return replicas
}

// scrub also closes the extents that are being written.
func scrub(t *testing.T, cluster *clustertest.Cluster) []admin.NodeScrub {
	client, err := cluster.FindAdminClient(t.Context())
	require.NoError(t, err)
	results, err := client.Scrub(t.Context(), admin.ScrubRequest{})
	require.NoError(t, err)
	return results
}

// waitForFiveCopies checks the files themselves, after `tyto status` claims that they are there.
func waitForFiveCopies(t *testing.T, cluster *clustertest.Cluster) {
	cluster.WaitUntilHealthy()
	for _, result := range scrub(t, cluster) {
		require.Zero(t, result.Failed+result.Repaired, "%+v", result)
	}
	clustertest.WaitUntil(t, func() error { return checkFileCounts(readReplicas(cluster, devcluster.AllNodes)) })
	// An acknowledged batch that had been cut off in every file would make the cluster unhealthy.
	cluster.WaitUntilHealthy()
}

func TestZoneAndTwoDisksFailAtOnce(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	cluster.Apply(cluster.Kill, "a")
	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "0"}, "b1", "b2")
	load.WaitForProgress(cluster.GetOtherNodes("a"))
	cluster.WaitForStatus(func(status *admin.Status) error {
		counts := status.Redundancy.BytesByCopyCount
		if counts[0]+counts[1]+counts[2] > 0 || status.Redundancy.RepairPendingBytes > 0 || status.UnderReplicatedBytes == 0 {
			return fmt.Errorf("expected at least three copies and no pending repair: %+v", status.Redundancy)
		}
		return nil
	})
	load.Verify()

	cluster.Apply(cluster.Restart, "a")
	cluster.WaitUntilHealthy()
	load.Verify()
}

func TestReturningZoneCatchesUpWithoutRebuild(t *testing.T) {
	const restoredBytes, storedBytes = "tyto_extent_restored_bytes_total", "tyto_extent_stored_bytes_total"
	cluster := clustertest.Start(t, devcluster.Config{})
	oldData := cluster.PrepareLoad(workload.Config{Sizes: "1MiB", Objects: 100})
	scrub(t, cluster)
	load := cluster.StartLoad(workload.Config{})
	survivors := cluster.GetOtherNodes("b")
	storedBefore := cluster.SumCounter(storedBytes, survivors)
	cluster.Apply(cluster.Kill, "b")
	load.WaitForProgress(survivors)
	cluster.WaitForStatus(func(status *admin.Status) error {
		if status.UnderReplicatedBytes < 100<<20 {
			return fmt.Errorf("%d bytes are under-replicated, expected all", status.UnderReplicatedBytes)
		}
		return nil
	})
	cluster.Apply(cluster.Restart, "b")
	cluster.WaitUntilHealthy()
	load.Stop()
	waitForFiveCopies(t, cluster)

	// The survivors stored up to four copies of each new byte, and the zone needs one or two.
	newBytes := cluster.SumCounter(storedBytes, survivors) - storedBefore
	copiedBytes := cluster.SumCounter(restoredBytes, cluster.GetNodes(devcluster.AllNodes))
	require.Positive(t, copiedBytes)
	require.Less(t, copiedBytes, newBytes)
	load.Verify()
	oldData.Verify()
}

func TestDamagedExtentFilesAreRepairedWithoutARead(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	// Nothing reads or overwrites these objects until their files are repaired.
	coldData := cluster.PrepareLoad(workload.Config{Sizes: "300KiB", Objects: 60})
	scrub(t, cluster)
	expected := readReplicas(cluster, "a", "b1")
	load := cluster.StartLoad(workload.Config{})
	damagedCount := 0
	for path, content := range expected {
		require.NoError(t, fileDamage[damagedCount%len(fileDamage)](path, content))
		damagedCount++
	}
	require.GreaterOrEqual(t, damagedCount, len(fileDamage))
	orphan := filepath.Join(cluster.GetNodes("c1")[0].Disks[0], store.DirectoryName, "0000010000000001")
	require.NoError(t, os.WriteFile(orphan, make([]byte, 20), 0o600)) // A truncated header.

	clustertest.WaitUntil(t, func() error {
		actual := readReplicas(cluster, devcluster.AllNodes)
		liveExtents := make(map[string]bool) // Compaction may merge an extent away.
		for path := range actual {
			liveExtents[filepath.Base(path)] = true
		}
		for path, content := range expected {
			if liveExtents[filepath.Base(path)] && !bytes.Equal(content, actual[path]) {
				return fmt.Errorf("%s is still damaged", path)
			}
		}
		if actual[orphan] != nil {
			return fmt.Errorf("%s still exists", orphan)
		}
		return nil
	})
	load.Verify()
	coldData.Verify()
}

func findJournalFiles(t *testing.T, node devcluster.Node, suffix string) (paths []string) {
	require.NoError(t, filepath.WalkDir(node.JournalDisk, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestDamagedJournalFilesAreFoundByScrubAndRebuilt(t *testing.T) {
	for _, suffix := range []string{".log", ".sst"} {
		t.Run(suffix, func(t *testing.T) {
			cluster := clustertest.Start(t, devcluster.Config{Nodes: 9}) // Zone b has one node for each kind of damage.
			load := cluster.StartLoad(clustertest.WriteHeavy)
			// A clean stop flushes the state into tables. Three voters fail, one in each way.
			cluster.Apply(cluster.Terminate, "b")
			cluster.Apply(cluster.Restart, "b")
			cluster.WaitUntilHealthy()
			nodes := cluster.GetNodes("b")
			var damagedPaths []string
			for index, node := range nodes {
				paths := findJournalFiles(t, node, suffix)
				previousCount := len(damagedPaths)
				for _, path := range paths {
					if content, err := os.ReadFile(path); err == nil && len(content) > 300 {
						// The node may have deleted an obsolete file since it was read.
						if err := fileDamage[index](path, content); !errors.Is(err, fs.ErrNotExist) {
							require.NoError(t, err)
							damagedPaths = append(damagedPaths, path)
						}
					}
				}
				require.Greater(t, len(damagedPaths), previousCount, "no file of %s was damaged", node.Name)
			}
			scrub(t, cluster)
			clustertest.WaitUntil(t, func() error {
				for _, path := range damagedPaths {
					if _, err := os.Stat(filepath.Dir(path)); err == nil {
						return fmt.Errorf("the store of %s has not been replaced", path)
					}
				}
				return nil
			})
			cluster.WaitUntilHealthy()
			// The rebuilt voters are now needed for a majority.
			cluster.Apply(cluster.Kill, "a")
			load.WaitForProgress(cluster.GetOtherNodes("a"))
			load.Verify()
		})
	}
}

func listDisks(node devcluster.Node) []string {
	return append(slices.Clone(node.Disks), node.JournalDisk)
}

func TestNodeReturnsWithEmptyDisks(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	cluster.Apply(cluster.Kill, "b2")
	for _, path := range listDisks(cluster.GetNodes("b2")[0]) {
		require.NoError(t, os.RemoveAll(path))
	}
	cluster.Apply(cluster.Restart, "b2")
	load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
	load.Stop()
	waitForFiveCopies(t, cluster)
	load.Verify()
}

// copyLiveDirectory copies file by file while the owner keeps writing, as a careless backup does.
func copyLiveDirectory(t *testing.T, source, destination string) {
	require.NoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(destination, strings.TrimPrefix(path, source))
		if err != nil {
			return nil //nolint:nilerr // The owner has deleted it.
		} else if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		} else if content, err := os.ReadFile(path); err == nil {
			return os.WriteFile(target, content, 0o600)
		}
		return nil
	}))
}

func TestNodeReturnsWithOlderCopyOfItsDisks(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("copied while running: ", isRunning), func(t *testing.T) {
			cluster := clustertest.Start(t, devcluster.Config{})
			load := cluster.StartLoad(clustertest.WriteHeavy)
			node := cluster.GetNodes(cluster.GetObjectLeaders()[0])[0]
			if !isRunning {
				cluster.Apply(cluster.Kill, node.Name)
			}
			for _, path := range listDisks(node) {
				copyLiveDirectory(t, path, path+".old")
			}
			if !isRunning {
				cluster.Apply(cluster.Restart, node.Name)
				cluster.WaitUntilHealthy()
			}
			load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
			scrub(t, cluster)

			cluster.Apply(cluster.Kill, node.Name)
			for _, path := range listDisks(node) {
				require.NoError(t, os.RemoveAll(path))
				require.NoError(t, os.Rename(path+".old", path))
			}
			cluster.Apply(cluster.Restart, node.Name)
			load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
			load.Stop()
			waitForFiveCopies(t, cluster)
			load.Verify()
		})
	}
}

func TestFullClusterRefusesWritesAndRecovers(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.PrepareLoad(workload.Config{})
	client, bucket := cluster.NewS3Client("a1"), aws.String("full")
	put := func(key string) error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader("content")})
		return err
	}
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.NoError(t, put("old"))
	for _, disk := range []string{"0", "1"} {
		cluster.InjectFault(admin.Fault{Action: admin.FaultFillDisk, Disk: disk}, devcluster.AllNodes)
	}
	require.ErrorContains(t, put("new"), "InsufficientStorage")
	cluster.WaitForStatus(func(status *admin.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), "full") {
			return fmt.Errorf("no problem names the full disks: %q", status.Problems)
		}
		return nil
	})
	startedAt := time.Now()
	require.ErrorContains(t, put("new"), "InsufficientStorage")
	t.Logf("the refusal took %v", time.Since(startedAt))
	load.Verify()
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("old")})
	require.NoError(t, err)

	cluster.InjectFault(admin.Fault{Action: admin.FaultHeal}, devcluster.AllNodes)
	clustertest.WaitUntil(t, func() error { return put("new") })
	waitForFiveCopies(t, cluster)
}
