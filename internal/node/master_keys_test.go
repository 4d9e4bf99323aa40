package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func formatKeyID(t *testing.T, line string) string {
	return encryption.FormatKeyID(parseKeyring(t, line).ListIDs()[0])
}

// waitForMasterKeys waits until the status has complete counts, and exactly the expected keys.
func (c *testCluster) waitForMasterKeys(expected ...admin.MasterKeyStatus) (status *admin.Status) {
	c.t.Helper()
	slices.SortFunc(expected, func(left, right admin.MasterKeyStatus) int { return strings.Compare(left.ID, right.ID) })
	c.waitUntil(func() (err error) {
		status, err = admin.GetStatus(c.t.Context(), c.nodes["c3"])
		if err == nil && (status.AreMasterKeyCountsIncomplete || !slices.Equal(status.MasterKeys, expected)) {
			err = fmt.Errorf("the status has the master keys %+v, expected %+v", status.MasterKeys, expected)
		}
		return err
	})
	return status
}

func (c *testCluster) reencryptObject(name, key string) error {
	_, err := c.getObjects(name).CopyObject(c.t.Context(), object.CopyInput{
		Source: object.CopySource{Bucket: "bucket", Key: key}, Bucket: "bucket", Key: key, Encryption: object.Encryption{UsesMasterKey: true},
	})
	return err
}

func (c *testCluster) createUpload(key string) object.UploadName {
	upload, err := c.getObjects("a1").CreateUpload(c.t.Context(), object.CreateUploadInput{Bucket: "bucket", Key: key})
	require.NoError(c.t, err)
	return object.UploadName{Bucket: "bucket", Key: key, UploadID: upload.UploadID}
}

func (c *testCluster) waitForContent(name, key, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if actual := c.getContentOrError(name, "bucket", key); actual != expected {
			return fmt.Errorf("key %s on %s has %q, expected %q", key, name, actual, expected)
		}
		return nil
	})
}

func (c *testCluster) countMasterKeyUsesInSmallPages(ids []uint64) (rowCount int) {
	for span := keys.GetObjectSpan(); len(span.Start) > 0; {
		page, err := c.getInspector("a1").Metadata.Read(c.t.Context(), &metadata.ReadRequest{
			Query: metadata.Query_QUERY_MASTER_KEY_USES, Key: keys.PadToBucketPrefix(span.Start), EndKey: span.End, Limit: 1, MasterKeyIds: ids,
		})
		require.NoError(c.t, err)
		rowCount, span.Start = rowCount+len(page.Rows), page.ResumeKey
	}
	return rowCount
}

func TestRemovingReplacedMasterKeysLosesNothing(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, firstKey string) {
		secondKey, thirdKey := encryption.GenerateKeyLine(), encryption.GenerateKeyLine()
		require.NoError(t, cluster.getObjects("a1").SetDefaultEncryption(t.Context(), "bucket", true))
		require.NoError(t, cluster.putContent("a1", "first", "first"))
		upload := cluster.createUpload("upload")

		cluster.restartWithKeys(firstKey+secondKey, nineNodes...)
		cluster.waitUntil(func() error { return cluster.putContent("a1", "second", "second") })
		cluster.restartWithKeys(secondKey+thirdKey, nineNodes...)
		cluster.restartWithKeys(thirdKey, nineNodes...)
		cluster.waitUntilHealthy()
		cluster.waitForMasterKeys(
			admin.MasterKeyStatus{ID: formatKeyID(t, firstKey), Versions: 1, Uploads: 1, IsWrapped: true},
			admin.MasterKeyStatus{ID: formatKeyID(t, secondKey), Versions: 1, IsWrapped: true},
			admin.MasterKeyStatus{ID: formatKeyID(t, thirdKey)})

		objects := cluster.getObjects("b1")
		part, err := objects.UploadPart(t.Context(), object.UploadPartInput{UploadName: upload, PartNumber: 1, Payload: object.Payload{Data: []byte("upload")}})
		require.NoError(t, err)
		_, err = objects.CompleteUpload(t.Context(), object.CompleteUploadInput{
			UploadName: upload, Parts: []object.CompletedPart{{PartNumber: 1, ETag: part.ETag.String()}},
		})
		require.NoError(t, err)
		require.NoError(t, cluster.reencryptObject("b2", "second"))
		for _, key := range []string{"first", "second", "upload"} {
			cluster.waitForContent("c1", key, key)
		}
		cluster.waitForMasterKeys(
			admin.MasterKeyStatus{ID: formatKeyID(t, firstKey), Versions: 2, IsWrapped: true},
			admin.MasterKeyStatus{ID: formatKeyID(t, thirdKey), Versions: 1})
	})
}

func TestBlockedRotationIsReportedAndRefusesReencryption(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, firstKey string) {
		secondKey := encryption.GenerateKeyLine()
		require.NoError(t, cluster.getObjects("a1").SetDefaultEncryption(t.Context(), "bucket", true))
		require.NoError(t, cluster.putContent("a1", "key", "content"))
		upload := cluster.createUpload("key")
		copyPart := func() error {
			input := object.CopyPartInput{UploadName: upload, PartNumber: 1, Source: object.CopySource{Bucket: "bucket", Key: "key"}}
			_, err := cluster.getObjects("a1").UploadPartCopy(t.Context(), input)
			return err
		}
		cluster.restartWithKeys(firstKey+secondKey, nineNodes...)
		require.ErrorContains(t, copyPart(), "has been replaced")

		thirdKey := encryption.GenerateKeyLine()
		cluster.restartWithKeys(thirdKey+secondKey, "c2")
		status := cluster.restartWithKeys(secondKey+thirdKey, cluster.listOtherNodes("c2")...)
		require.Equal(t, formatKeyID(t, secondKey), status.MasterKeyID)
		require.Contains(t, status.Warnings, "master key "+formatKeyID(t, thirdKey)+" is not in use until it is the last line of the --master-key-file of c2")
		for _, name := range []string{"a1", "c2"} {
			require.ErrorContains(t, cluster.reencryptObject(name, "key"), "rotation of the master key is pending")
		}
		require.ErrorContains(t, copyPart(), "rotation of the master key is pending")

		// The operator overlooks both.
		require.Equal(t, formatKeyID(t, thirdKey), cluster.restartWithKeys(thirdKey, nineNodes...).MasterKeyID)
		cluster.waitForContent("b1", "key", "content")
	})
}

func TestLostMasterKeyIsReportedWithItsObjects(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, firstKey string) {
		secondKey, firstID, objects := encryption.GenerateKeyLine(), formatKeyID(t, firstKey), cluster.getObjects("a1")
		require.NoError(t, cluster.putContent("a1", "plain", "plain"))
		require.NoError(t, objects.SetDefaultEncryption(t.Context(), "bucket", true))
		require.NoError(t, cluster.putContent("a1", "empty", ""))
		require.NoError(t, cluster.putContent("a1", "a", "noncurrent"))
		require.NoError(t, objects.SetVersioning(t.Context(), "bucket", object.VersioningEnabled))
		current, err := objects.PutObject(t.Context(), object.PutInput{Bucket: "bucket", Key: "a", Payload: object.Payload{Data: []byte("current")}})
		require.NoError(t, err)
		upload := cluster.createUpload("b")
		bucket, err := cluster.getInspector("a1").Metadata.GetBucket(t.Context(), "bucket")
		require.NoError(t, err)
		cluster.splitShard(keys.EncodeObject(bucket.Id, "b"), 1000)
		cluster.createKey("old")

		expected := []loss.Object{
			{Bucket: "bucket", Key: "a", VersionID: current.VersionID, Role: loss.RoleCurrent, State: loss.StateEncrypted, MasterKeyID: firstID},
			{Bucket: "bucket", Key: "a", VersionID: "null", Role: loss.RoleNoncurrent, State: loss.StateEncrypted, MasterKeyID: firstID},
			{Bucket: "bucket", Key: "b", UploadID: upload.UploadID, Role: loss.RoleUpload, State: loss.StateEncrypted, MasterKeyID: firstID},
		}
		var actual []loss.Object
		require.NoError(t, admin.SearchMasterKeyUses(t.Context(), cluster.nodes["c3"], firstID, func(found loss.Object) { actual = append(actual, found) }))
		require.Equal(t, expected, actual)
		require.Equal(t, len(expected), cluster.countMasterKeyUsesInSmallPages(parseKeyring(t, firstKey).ListIDs()))

		cluster.restartWithKeys("lost "+firstID+"\n"+secondKey, nineNodes...)
		status := cluster.waitForMasterKeys(
			admin.MasterKeyStatus{ID: firstID, Versions: 2, Uploads: 1, AccessKeys: 1, IsMissing: true},
			admin.MasterKeyStatus{ID: formatKeyID(t, secondKey)})
		problem := "no node that is up has master key " + firstID + ", which 2 versions, 1 upload and 1 access key need"
		require.Contains(t, status.Problems, problem)
		for index := range expected {
			expected[index].State = loss.StateNoKey
		}
		cluster.waitForLostObjects(expected...)
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/scrub", nil), httptest.NewRecorder()
		request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
		admin.NewHandler(admin.Config{Backend: cluster.nodes["c3"], Token: "token"}).ServeHTTP(response, request)
		require.Contains(t, response.Body.String(), `"master_key_error":"`+problem)

		cluster.createKey("new")
		gateway := cluster.newGatewayConfig("ag")
		gateway.MasterKeys = parseKeyring(t, secondKey)
		cluster.startS3Node(gateway)
		cluster.waitUntil(cluster.nodes["ag"].CheckReady)
		require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("ag", "old"))
		require.Equal(t, http.StatusNotFound, cluster.getS3Status("ag", "new"))

		cluster.revokeKey("old")
		require.NoError(t, cluster.getObjects("a1").AbortUpload(t.Context(), upload))
		for _, versionID := range []string{current.VersionID, "null"} {
			require.NoError(t, cluster.getObjects("a1").DeleteObject(t.Context(), "bucket", object.Deletion{Key: "a", VersionID: versionID}).Err)
		}
		cluster.waitUntilHealthy()
	})
}

func TestSecretsOfAccessKeysAreWrapped(t *testing.T) {
	runWithMasterKey(t, func(t *testing.T, cluster *testCluster, firstKey string) {
		const secret = "sEcReT-oF-aN-aCcEsS-kEy"
		requireSecret := func(name string) {
			key, err := cluster.nodes[name].findAccessKey("key-id")
			require.NoError(t, err)
			require.Equal(t, secret, key.Secret)
		}
		for range 2 {
			key := &topology.AccessKey{Id: "key-id", Secret: secret, Name: "nAmE-oF-aN-aCcEsS-kEy"}
			cluster.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: key}})
		}
		requireSecret("b1")

		secondKey := encryption.GenerateKeyLine()
		cluster.restartWithKeys(firstKey+secondKey, nineNodes...)
		cluster.restartWithKeys(secondKey, nineNodes...)
		cluster.waitForMasterKeys(admin.MasterKeyStatus{ID: formatKeyID(t, secondKey), AccessKeys: 1})
		requireSecret("b1")
		cluster.runFor(time.Second)
		require.Positive(t, cluster.countFilesWith([]byte("nAmE-oF-aN-aCcEsS-kEy")))
		require.Zero(t, cluster.countFilesWith([]byte(secret)), "files with the secret")

		cluster.restartWithKeys(firstKey, "b1")
		_, err := cluster.nodes["b1"].findAccessKey("key-id")
		require.ErrorContains(t, err, "lacks the master key "+formatKeyID(t, secondKey))
		require.ErrorContains(t, cluster.nodes["b1"].CheckReady(), "lacks the master key")
	})
}

func TestFirstMasterKeyRemovesSecretsFromTheSavedMaps(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		// The long key makes a delta much smaller than a base.
		saved := &topology.Map{
			Shards: []*topology.Shard{{EndKey: make([]byte, 1<<20)}}, AccessKeys: []*topology.AccessKey{{Id: "key-id", Secret: "sEcReT"}},
		}
		saver, target := &Node{}, &nodeDisk{Disk: cluster.newConfig("a1").Disks[0]}
		copied := saver.updateMapCopy(target, mapCopy{}, saved)
		require.Equal(t, 1, countDirectoryFilesWith(t, target.Disk, target.Join(), []byte("sEcReT")))
		keyring, next := parseKeyring(t, encryption.GenerateKeyLine()), saved.CloneSharingShards()
		next.MasterKeyId = keyring.ListIDs()[0]
		wrapped, err := keyring.WrapAccessKey(next.AccessKeys[0], next)
		require.NoError(t, err)
		next.AccessKeys[0] = wrapped
		saver.updateMapCopy(target, copied, next)
		require.Zero(t, countDirectoryFilesWith(t, target.Disk, target.Join(), []byte("sEcReT")))
	})
}
