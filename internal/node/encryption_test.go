package node

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/object"
)

func parseKeyring(t *testing.T, text string) *encryption.Keyring {
	if text == "" {
		return nil
	}
	keyring, err := encryption.ParseKeyring(text)
	require.NoError(t, err)
	return keyring
}

// runWithMasterKey creates the bucket "bucket".
func runWithMasterKey(t *testing.T, test func(t *testing.T, cluster *testCluster, keyLine string)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		keyLine := encryption.GenerateKeyLine()
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.MasterKeys = parseKeyring(t, keyLine)
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		test(t, cluster, keyLine)
	})
}

// restartWithKeys returns the status once the controller and the nodes have the new registrations.
func (c *testCluster) restartWithKeys(text string, names ...string) (status *admin.Status) {
	for _, config := range c.stopNodes(names) {
		config.MasterKeys = parseKeyring(c.t, text)
		c.startNode(config)
	}
	c.waitUntil(func() error {
		for _, observer := range c.nodes {
			if err := observer.CheckReady(); err != nil && !errors.As(err, new(encryption.MissingKeyError)) {
				return err
			}
			for _, name := range names {
				if observer.services.Load().view.Snapshot().FindNodeByName(name).Incarnation != c.nodes[name].incarnation {
					return fmt.Errorf("node %s lacks the registration of %s", observer.config.Name, name)
				}
			}
		}
		var err error
		status, err = admin.GetStatus(c.t.Context(), c.nodes["c3"])
		return err
	})
	return status
}

func (c *testCluster) putContent(name, key, content string) error {
	_, err := c.getObjects(name).PutObject(c.t.Context(), object.PutInput{Bucket: "bucket", Key: key, Payload: object.Payload{Data: []byte(content)}})
	return err
}

func (c *testCluster) countFilesWith(content []byte) (count int) {
	for _, config := range c.configs {
		for _, device := range []*disk.Disk{config.Disks[0], config.Disks[1], config.JournalDisk} {
			count += countDirectoryFilesWith(c.t, device.Clone(), device.Join(), content)
		}
	}
	return count
}

func countDirectoryFilesWith(t *testing.T, device *disk.Disk, directory string, content []byte) (count int) {
	names, err := device.FS().List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := device.FS().PathJoin(directory, name)
		info, err := device.FS().Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			count += countDirectoryFilesWith(t, device, path, content)
			continue
		}
		data, err := device.ReadFile(path)
		require.NoError(t, err)
		if bytes.Contains(data, content) {
			count++
		}
	}
	return count
}

func TestNoNodeWritesPlaintextOnceADefaultIsSet(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, keyLine string) {
		const public, secret = "cOnTrOl-pLaInTeXt", "sEcReT-pLaInTeXt"
		for _, name := range nineNodes {
			require.NoError(t, cluster.putContent(name, "public", public)) // Every node caches the bucket.
		}
		require.NoError(t, cluster.getObjects("a1").SetDefaultEncryption(t.Context(), "bucket", true))
		for _, name := range nineNodes {
			require.NoError(t, cluster.putContent(name, name, secret))
			require.Equal(t, secret, cluster.getContentOrError("b2", "bucket", name))
		}
		large := strings.Repeat(secret, 20_000)
		_, err := cluster.getObjects("c1").PutObject(t.Context(), object.PutInput{Bucket: "bucket", Key: "large", Payload: object.Payload{Reader: strings.NewReader(large), Size: int64(len(large))}})
		require.NoError(t, err)
		cluster.runFor(5 * time.Second)

		require.Positive(t, cluster.countFilesWith([]byte(public)))
		require.Zero(t, cluster.countFilesWith([]byte(secret)), "files with plaintext")
		key, err := base64.StdEncoding.DecodeString(keyLine)
		require.NoError(t, err)
		require.Zero(t, cluster.countFilesWith(key)+cluster.countFilesWith([]byte(keyLine[:20])), "files with the master key")

		require.NoError(t, cluster.getObjects("a1").SetDefaultEncryption(t.Context(), "bucket", false))
		require.NoError(t, cluster.putContent("c2", "public", public))
		output, _ := cluster.readObject("c2", "bucket", "public")
		require.Equal(t, object.EncryptionNone, output.Encryption)
	})
}

// putUnderAMissedDefault writes through a gateway that was cut off while the default encryption was set, and counts the files
// with the plaintext. The announcement does not wait for the whole key lease of such a node.
func (c *testCluster) putUnderAMissedDefault(stopsClock bool) (fileCount int) {
	const secret = "sEcReT-pLaInTeXt"
	var gateway string
	for _, name := range nineNodes[1:] {
		if !slices.ContainsFunc(c.nodes[name].GetStore().Replicas(), func(replica *journal.Replica) bool { return replica.LeaderTerm() != 0 }) {
			gateway = name
		}
	}
	require.NoError(c.t, c.putContent(gateway, "key", "public"))
	c.getClock(gateway).SetStopped(stopsClock)
	c.isolate([]string{gateway})
	require.NoError(c.t, c.getObjects("a1").SetDefaultEncryption(c.t.Context(), "bucket", true))
	require.True(c.t, c.nodes[gateway].services.Load().keyLease.IsValid(), "the key lease has ended, so the test shows nothing")
	c.getClock(gateway).SetStopped(false)
	c.network.Heal()
	c.waitUntil(func() error { return c.putContent(gateway, "key", secret) })
	c.runFor(5 * time.Second)
	return c.countFilesWith([]byte(secret))
}

func TestReturningNodeWritesNoPlaintextUnderAMissedDefault(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, _ string) {
		require.Zero(t, cluster.putUnderAMissedDefault(false), "files with plaintext")
	})
}

func TestNodeWithAStoppedClockWritesNoPlaintextUnderAMissedDefault(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, _ string) {
		require.Zero(t, cluster.putUnderAMissedDefault(true), "files with plaintext")
	})
}

func TestMasterKeyIsUsedOnlyOnceEveryNodeHasIt(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, firstKey string) {
		secondKey, wrongKey := encryption.GenerateKeyLine(), encryption.GenerateKeyLine()
		formatID := func(line string) string { return formatKeyID(t, line) }
		write := func(name, key string) { cluster.waitUntil(func() error { return cluster.putContent(name, key, key) }) }
		requireContent := func(name, key, expected string) {
			cluster.waitUntil(func() error {
				if actual := cluster.getContentOrError(name, "bucket", key); !strings.Contains(actual, expected) {
					return fmt.Errorf("key %s on %s has %q, expected %q", key, name, actual, expected)
				}
				return nil
			})
		}
		lacksFirstKey := "lacks the master key " + formatID(firstKey)
		require.NoError(t, cluster.getObjects("a1").SetDefaultEncryption(t.Context(), "bucket", true))
		write("a1", "object-1")

		for _, text := range []string{"", wrongKey} {
			status := cluster.restartWithKeys(text, "b2")
			require.Contains(t, strings.Join(status.Problems, "\n"), "of b2 lacks master key "+formatID(firstKey))
			requireContent("b2", "object-1", lacksFirstKey)
			require.ErrorContains(t, cluster.putContent("b2", "object-1", "overwritten"), lacksFirstKey)
			write("a1", "object-2")
		}
		require.Equal(t, formatID(firstKey), cluster.restartWithKeys(wrongKey, nineNodes...).MasterKeyID, "a wrong file on every node")

		cluster.restartWithKeys(firstKey, "c2")
		status := cluster.restartWithKeys(firstKey+secondKey, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c3")
		require.Equal(t, formatID(firstKey), status.MasterKeyID)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "of c2 lacks master key "+formatID(secondKey))
		write("a1", "object-3")
		requireContent("c2", "object-3", "object-3")

		require.Equal(t, formatID(secondKey), cluster.restartWithKeys(firstKey+secondKey, "c2").MasterKeyID)
		write("a1", "object-4")
		requireContent("c2", "object-1", "object-1")
		cluster.restartWithKeys(firstKey, "c2")
		requireContent("c2", "object-3", "object-3")
		requireContent("c2", "object-4", "lacks the master key "+formatID(secondKey))
	})
}
