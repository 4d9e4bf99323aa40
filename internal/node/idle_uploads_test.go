package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/lifecycle/expiry"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

func (c *expiryCluster) createUpload(bucket, key string) object.UploadName {
	upload, err := c.getObjects("a1").CreateUpload(c.t.Context(), object.CreateUploadInput{Bucket: bucket, Key: key})
	require.NoError(c.t, err)
	return object.UploadName{Bucket: bucket, Key: key, UploadID: upload.UploadID}
}

// listUploadsAfterSweep waits for a sweep of idle uploads, and returns the keys of the uploads in all buckets, deleted ones included.
func (c *expiryCluster) listUploadsAfterSweep() (names []string) {
	c.runFor(65 * time.Second)
	client, request := c.nodes["a1"].services.Load().metadataClient, table.NewPageRequest(metadata.UploadTable, keys.GetObjectSpan())
	require.NoError(c.t, client.ReadPages(c.t.Context(), request, func(page *metadata.ReadResponse) error {
		for _, row := range page.Rows {
			names = append(names, string(keys.DecodeObject(keys.TrimSuffix(row.Key))))
		}
		return nil
	}))
	return names
}

func (c *expiryCluster) restartWith(change func(*Config)) {
	configs := c.stopNodes(nineNodes)
	for index := range configs {
		change(&configs[index])
	}
	c.startNodes(configs)
	for _, running := range c.nodes {
		c.waitUntil(running.CheckReady)
	}
}

// skipIdleEpochs restarts all nodes, which resets their clocks.
func (c *expiryCluster) skipIdleEpochs() {
	c.restartWith(func(config *Config) { config.EpochInterval = time.Millisecond })
	for lastEpoch := c.getView("a1").Snapshot().Epoch + expiry.MinIdleEpochs; c.getView("a1").Snapshot().Epoch <= lastEpoch; {
		c.runFor(time.Second)
	}
	c.restartWith(func(config *Config) { config.EpochInterval = 0 })
}

func (c *expiryCluster) uploadPart(upload object.UploadName) {
	input := object.UploadPartInput{UploadName: upload, PartNumber: 1, Payload: object.Payload{Data: []byte("content")}}
	_, err := c.getObjects("a1").UploadPart(c.t.Context(), input)
	require.NoError(c.t, err)
}

func (c *expiryCluster) setLongUploadRule(prefix string) error {
	// The days of the rules are short, and those of UploadLifetime are not.
	ruleDays := int32(2 * expiry.UploadLifetime / expiryDay)
	rule := &lifecycle.Rule{Id: "rule", IsEnabled: true, Prefix: &prefix, AbortUploadDays: &ruleDays}
	return c.getObjects("b1").SetLifecycle(c.t.Context(), "bucket", &lifecycle.Configuration{Rules: []*lifecycle.Rule{rule}})
}

func TestIdleUploadIsAbortedOnlyWithoutARule(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		require.NoError(t, cluster.setLongUploadRule("ruled"))
		active := cluster.createUpload("bucket", "active")
		cluster.uploadPart(cluster.createUpload("bucket", "idle"))
		cluster.createUpload("bucket", "ruled")
		cluster.stepClocks(nineNodes, expiry.UploadLifetime+time.Minute)
		require.Equal(t, []string{"active", "idle", "ruled"}, cluster.listUploadsAfterSweep(), "no epoch has passed")

		cluster.skipIdleEpochs()
		require.Equal(t, []string{"active", "idle", "ruled"}, cluster.listUploadsAfterSweep(), "the restart has reset the clocks")

		cluster.stepClocks(nineNodes, expiry.UploadLifetime-time.Hour)
		cluster.runFor(5 * time.Second)
		cluster.uploadPart(active)
		cluster.stepClocks(nineNodes, 2*time.Hour)
		require.Equal(t, []string{"active", "ruled"}, cluster.listUploadsAfterSweep())
		expected := expiryAuditLine{Operation: "ExpireMultipartUpload", Bucket: "bucket", Key: "idle", Status: 204}
		require.Equal(t, []expiryAuditLine{expected}, cluster.takeAuditLines())
	})
}

func TestRuleThatIsStoredDuringASweepProtectsAnIdleUpload(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		cluster.createUpload("bucket", "idle")
		cluster.skipIdleEpochs()
		cluster.runBeforeCommit(func() {
			cluster.stepClocks(nineNodes, expiry.UploadLifetime+time.Hour)
			cluster.runFor(30 * time.Second)
		}, func() error { return cluster.setLongUploadRule("idle") })
		require.Equal(t, []string{"idle"}, cluster.listUploadsAfterSweep())
	})
}

func TestUploadsOfADeletedBucketAreAbortedUnlessLifecycleIsPaused(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "deleted"))
		cluster.createUpload("bucket", "kept")
		cluster.createUpload("deleted", "abandoned")
		cluster.restartWith(func(config *Config) { config.PausesLifecycle = true })
		require.NoError(t, cluster.getObjects("a1").DeleteBucket(t.Context(), "deleted"))
		require.ElementsMatch(t, []string{"kept", "abandoned"}, cluster.listUploadsAfterSweep())
		cluster.restartWith(func(config *Config) { config.PausesLifecycle = false })
		require.Equal(t, []string{"kept"}, cluster.listUploadsAfterSweep())
	})
}
