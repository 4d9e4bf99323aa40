package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/lifecycle/expiry"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

// expiryDay is short, so that a node reads the rules every two seconds. Most tests step the clocks instead of waiting.
const expiryDay = 20 * time.Second

// expiryCluster has the bucket "bucket", and can run a function between the read of a sweep and its commit.
type expiryCluster struct {
	*testCluster
	beforeNextCommit atomic.Pointer[func()]
	readCount        atomic.Int64
	// hidesOutcomes reports every applied command as metadata.ErrOutcomeUnknown.
	hidesOutcomes atomic.Bool
	// auditLog is that of all nodes.
	auditLog    *audit.Log
	auditOutput auditOutput
}

type interceptedMetadata struct {
	expiry.Metadata
	cluster *expiryCluster
}

func (m interceptedMetadata) Read(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	m.cluster.readCount.Add(1)
	return m.Metadata.Read(ctx, request)
}

func (m interceptedMetadata) CommitUnderConfiguration(ctx context.Context, bucket *metadata.Bucket, commands []*metadata.Command) []error {
	if hook := m.cluster.beforeNextCommit.Swap(nil); hook != nil {
		(*hook)()
		// A sweep is cancelled once its node sees new rules, but its command can be in the network by then.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
	}
	results := m.Metadata.CommitUnderConfiguration(ctx, bucket, commands)
	for index := range results {
		if results[index] == nil && m.cluster.hidesOutcomes.Load() {
			results[index] = metadata.ErrOutcomeUnknown
		}
	}
	return results
}

func runWithExpiry(t *testing.T, mode coherence.Mode, test func(*testing.T, *expiryCluster)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, base *testCluster) {
		base.coherence = mode
		cluster := &expiryCluster{testCluster: base}
		cluster.auditLog = audit.NewLog(&cluster.auditOutput, false)
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.Audit = cluster.auditLog
			config.LifecycleDay, config.Tune = expiryDay, func(componentConfig any) {
				if expiryConfig, isExpiry := componentConfig.(*expiry.Config); isExpiry {
					expiryConfig.Metadata = interceptedMetadata{expiryConfig.Metadata, cluster}
				}
			}
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		test(t, cluster)
	})
}

func newExpirationRule(days int32, filter *lifecycle.Filter) *lifecycle.Rule {
	return &lifecycle.Rule{Filter: filter, Expiration: &lifecycle.Expiration{Days: &days}}
}

func (c *expiryCluster) setRules(rules ...*lifecycle.Rule) {
	for index, rule := range rules {
		rule.Id, rule.IsEnabled = fmt.Sprint("rule-", index), true
	}
	require.NoError(c.t, c.getObjects("b1").SetLifecycle(c.t.Context(), "bucket", &lifecycle.Configuration{Rules: rules}))
}

func (c *expiryCluster) putKeys(names ...string) {
	for _, key := range names {
		require.NoError(c.t, c.putObject("a1", "bucket", key, "content"))
	}
}

func (c *expiryCluster) stepClocks(names []string, offset time.Duration) {
	for _, name := range names {
		if c.nodes[name] != nil {
			c.getClock(name).StepWall(offset)
		}
	}
}

// skipDays returns once the nodes know the new time and have had time for a sweep.
func (c *expiryCluster) skipDays(dayCount int) {
	c.stepClocks(nineNodes, time.Duration(dayCount)*expiryDay)
	c.runFor(5 * time.Second)
}

func (c *expiryCluster) listKeys() (names []string) {
	page, err := c.getObjects("b2").ListObjects(c.t.Context(), object.ListInput{Bucket: "bucket", MaxKeys: object.MaxPageSize})
	require.NoError(c.t, err)
	for _, entry := range page.Objects {
		names = append(names, entry.Key)
	}
	return names
}

func (c *expiryCluster) waitForKeys(expected ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if actual := c.listKeys(); !slices.Equal(expected, actual) {
			return fmt.Errorf("the bucket has %d keys, starting with %q; expected %q", len(actual), actual[:min(len(actual), 10)], expected)
		}
		return nil
	})
}

// runBeforeCommit makes change run between the read and the commit of the sweep that trigger causes.
func (c *expiryCluster) runBeforeCommit(trigger func(), change func() error) {
	var hasRun atomic.Bool
	c.beforeNextCommit.Store(new(func() {
		assert.NoError(c.t, change())
		hasRun.Store(true)
	}))
	trigger()
	require.Eventually(c.t, hasRun.Load, time.Minute, 100*time.Millisecond)
	c.runFor(3 * time.Second)
}

// Under key leases, a delete that skipped the invalidation would leave the record in the cache of c1.
func TestRulesExpireOnlyWhatTheySelect(t *testing.T) {
	runWithExpiry(t, coherence.ModeLease, func(t *testing.T, cluster *expiryCluster) {
		ctx, objects := t.Context(), cluster.getObjects("a1")
		expiredExtent := cluster.putIntoClosedExtent("large", strings.Repeat("x", 20_000))
		cluster.putKeys("logs", "logs/\x00a", "logs/b", "old/a", "tagged", "untagged")
		for _, key := range []string{"logs/upload", "uploads/a"} {
			_, err := objects.CreateUpload(ctx, object.CreateUploadInput{Bucket: "bucket", Key: key})
			require.NoError(t, err)
		}
		cluster.skipDays(1)
		require.Zero(t, cluster.readCount.Load(), "a bucket without rules is not scanned")

		cluster.setRules(
			newExpirationRule(10, &lifecycle.Filter{Prefix: new("logs/")}),
			newExpirationRule(10, &lifecycle.Filter{SizeGreaterThan: new(int64(10_000))}),
			newExpirationRule(10, &lifecycle.Filter{Tags: []*lifecycle.Tag{{Key: "state", Value: "deleted"}}}),
			newExpirationRule(1000, &lifecycle.Filter{Prefix: new("old/")}),
			&lifecycle.Rule{Prefix: new("uploads/"), AbortUploadDays: new(int32(10))},
		)
		cluster.skipDays(5)
		require.Len(t, cluster.listKeys(), 7)
		output, _ := cluster.readObject("c1", "bucket", "logs/b")
		require.Equal(t, output.ModificationTime.Truncate(lifecycle.Day).AddDate(0, 0, 11).UnixMilli(), output.Expiration.Time)

		cluster.stepClocks(nineNodes, 10*expiryDay)
		for len(cluster.listKeys()) > 4 {
			cluster.getContentOrError("c1", "bucket", "logs/b")
			time.Sleep(50 * time.Millisecond)
			require.Less(t, cluster.getClock("c1").Wall().Sub(output.ModificationTime), 20*expiryDay)
		}
		require.Contains(t, cluster.getContentOrError("c1", "bucket", "logs/b"), "NoSuchKey")
		require.Equal(t, []string{"logs", "old/a", "tagged", "untagged"}, cluster.listKeys())
		uploads, err := objects.ListUploads(ctx, object.ListUploadsInput{Bucket: "bucket", MaxUploads: 10})
		require.NoError(t, err)
		require.Len(t, uploads.Uploads, 1)
		require.Equal(t, "logs/upload", uploads.Uploads[0].Key)

		require.NoError(t, objects.SetObjectTags(ctx, "bucket", "tagged", "", object.AppendPair(nil, "state", "deleted")))
		cluster.skipDays(1)
		require.Equal(t, []string{"logs", "old/a", "untagged"}, cluster.listKeys())
		cluster.waitUntilReclaimed(expiredExtent)
	})
}

func TestExpiryRechecksVersionTagsAndRule(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		ctx, objects := t.Context(), cluster.getObjects("c1")
		tags := object.AppendPair(nil, "state", "deleted")
		cluster.putKeys("overwritten", "retagged", "unchanged", "untagged")
		for _, key := range cluster.listKeys() {
			require.NoError(t, objects.SetObjectTags(ctx, "bucket", key, "", tags))
		}
		cluster.skipDays(20)
		cluster.runBeforeCommit(func() {
			cluster.setRules(newExpirationRule(10, &lifecycle.Filter{Tags: []*lifecycle.Tag{{Key: "state", Value: "deleted"}}}))
		}, func() error {
			_, err := objects.PutObject(ctx, object.PutInput{Bucket: "bucket", Key: "overwritten", Tags: tags})
			return errors.Join(err, objects.SetObjectTags(ctx, "bucket", "untagged", "", nil), objects.SetObjectTags(ctx, "bucket", "retagged", "", tags))
		})
		require.Equal(t, []string{"overwritten", "untagged"}, cluster.listKeys())

		cluster.runBeforeCommit(func() { cluster.skipDays(20) }, func() error { return objects.SetLifecycle(ctx, "bucket", nil) })
		cluster.skipDays(20)
		require.Equal(t, []string{"overwritten", "untagged"}, cluster.listKeys())
	})
}

func TestWrongClocksOfOneZoneExpireNothing(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		const clockError = 1000 * time.Hour
		cluster.setRules(newExpirationRule(30, nil))
		// This is within the skew that signatures allow.
		cluster.stepClocks(zoneA, -14*time.Minute)
		cluster.runFor(2 * time.Second)
		cluster.putKeys("key")
		cluster.skipDays(1)
		require.Equal(t, []string{"key"}, cluster.listKeys(), "after a write through a clock that is behind")
		cluster.stepClocks(zoneA, 14*time.Minute)

		// In turn, the leader of the key's shard and the controller are in the zone that is ahead.
		for _, zone := range [][]string{zoneA, zoneB, zoneC} {
			cluster.stepClocks(zone, clockError)
			cluster.runFor(3 * time.Second)
			cluster.stepClocks(zone, -clockError)
			cluster.runFor(2 * time.Second)
			require.Equal(t, []string{"key"}, cluster.listKeys(), "after the clocks of %v were ahead", zone)
		}

		cluster.stopNodes(zoneC)
		cluster.runFor(10 * time.Second)
		cluster.stepClocks(zoneA, clockError)
		cluster.runFor(5 * time.Second)
		require.Equal(t, []string{"key"}, cluster.listKeys(), "with one of two zones ahead")
		cluster.stepClocks(zoneB, clockError)
		cluster.waitForKeys()
	})
}

func TestExpiryResumesAfterASplitAndAFailover(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		client := cluster.nodes["a1"].services.Load().metadataClient
		bucket, err := client.GetBucket(t.Context(), "bucket")
		require.NoError(t, err)
		var commands []*metadata.Command
		for index := range 1200 {
			record := &metadata.Object{WriteId: []byte{1}, ModifiedTime: cluster.getClock("a1").Wall().UnixMilli()}
			commands = append(commands, &metadata.Command{
				Operation: metadata.Operation_OPERATION_PUT_OBJECT, Key: keys.EncodeObject(bucket.Id, fmt.Sprintf("logs/%04d", index)),
				Value: metadata.EncodeRecord(record), GatewayTime: record.ModifiedTime,
			})
		}
		require.NoError(t, errors.Join(client.CommitAll(t.Context(), commands)...))
		cluster.putKeys("manifest")
		cluster.skipDays(20)

		released := make(chan struct{})
		cluster.beforeNextCommit.Store(new(func() { <-released }))
		cluster.setRules(newExpirationRule(10, &lifecycle.Filter{Prefix: new("logs/")}))
		require.Eventually(t, func() bool { return cluster.beforeNextCommit.Load() == nil }, time.Minute, 100*time.Millisecond)
		_, leader := cluster.findLeader("logs/")
		cluster.splitShard(keys.EncodeObject(bucket.Id, "logs/0100"), 1000)
		cluster.isolate([]string{leader})
		close(released)
		cluster.runFor(10 * time.Second)
		reader := cluster.getObjects(cluster.listOtherNodes(leader)[0])
		cluster.waitUntil(func() error {
			page, err := reader.ListObjects(t.Context(), object.ListInput{Bucket: "bucket", MaxKeys: 2})
			if err == nil && (len(page.Objects) != 1 || page.Objects[0].Key != "manifest") {
				err = fmt.Errorf("the bucket has %v", page.Objects)
			}
			return err
		})
	})
}

// putVersions returns the IDs of new versions of key, from the oldest to the newest.
func (c *expiryCluster) putVersions(key string, count int) (ids []string) {
	for range count {
		output, err := c.getObjects("a1").PutObject(c.t.Context(), object.PutInput{Bucket: "bucket", Key: key, Payload: object.Payload{Data: []byte("content")}})
		require.NoError(c.t, err)
		ids = append(ids, output.VersionID)
	}
	return ids
}

// describeVersions returns a letter for each version of the keys with prefix: C if it is current, v if not, and M or m for a marker.
func (c *expiryCluster) describeVersions(prefix string) (letters string) {
	input := object.ListVersionsInput{ListInput: object.ListInput{Bucket: "bucket", Prefix: prefix, MaxKeys: object.MaxPageSize}}
	page, err := c.getObjects("b2").ListVersions(c.t.Context(), input)
	require.NoError(c.t, err)
	for _, version := range page.Versions {
		letters += map[[2]bool]string{{true, false}: "C", {false, false}: "v", {true, true}: "M", {false, true}: "m"}[[2]bool{version.IsLatest, version.IsDeleteMarker}]
	}
	return letters
}

func newNoncurrentRule(prefix string, days, retainedCount int32) *lifecycle.Rule {
	return &lifecycle.Rule{Prefix: &prefix, NoncurrentExpiration: &lifecycle.NoncurrentExpiration{Days: days, RetainedCount: &retainedCount}}
}

func TestRulesExpireVersionsAndLoneMarkers(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		ctx, objects := t.Context(), cluster.getObjects("c1")
		cluster.putKeys("logs/null")
		require.NoError(t, objects.SetVersioning(ctx, "bucket", object.VersioningEnabled))
		// The versions of "kept/a" fill a page, up to the marker of "kept/b".
		cluster.putVersions("kept/a", 1000)
		cluster.putVersions("kept/b", 1)
		cluster.putVersions("kept/c", 1)
		require.NoError(t, objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "kept/b"}).Err)
		cluster.skipDays(20)
		cluster.putVersions("kept/c", 3)
		cluster.setRules(
			newExpirationRule(10, &lifecycle.Filter{Prefix: new("logs/")}), newNoncurrentRule("logs/", 5, 0), newNoncurrentRule("kept/", 10, 2),
			&lifecycle.Rule{Prefix: new("kept/"), Expiration: &lifecycle.Expiration{RemovesLoneMarkers: new(true)}},
		)
		cluster.runFor(5 * time.Second)
		require.Equal(t, "Cvv"+"Mv"+"Cvvv"+"Mv", cluster.describeVersions(""), "a version ages from its replacement")
		cluster.skipDays(7)
		require.Equal(t, "M", cluster.describeVersions("logs/"))
		cluster.skipDays(7)
		require.Equal(t, "Cvv"+"Mv"+"Cvv", cluster.describeVersions(""))
	})
}

func TestExpiryRechecksTheOtherVersionsOfAKey(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		ctx, objects := t.Context(), cluster.getObjects("c1")
		require.NoError(t, objects.SetVersioning(ctx, "bucket", object.VersioningEnabled))
		promoted, replaced, retained := cluster.putVersions("all/promoted", 2), cluster.putVersions("all/replaced", 2), cluster.putVersions("kept/a", 3)
		cluster.putVersions("all/unchanged", 2)
		cluster.skipDays(20)
		cluster.runBeforeCommit(func() { cluster.setRules(newNoncurrentRule("all/", 10, 0)) }, func() error {
			err := errors.Join(
				objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "all/promoted", VersionID: promoted[1]}).Err,
				objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "all/replaced", VersionID: replaced[1]}).Err)
			return errors.Join(err, cluster.putObject("c1", "bucket", "all/replaced", "content"))
		})
		require.Equal(t, "C"+"Cv"+"C", cluster.describeVersions("all/"))
		cluster.runBeforeCommit(func() { cluster.setRules(newNoncurrentRule("kept/", 10, 1)) }, func() error {
			return objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "kept/a", VersionID: retained[1]}).Err
		})
		require.Equal(t, "Cv", cluster.describeVersions("kept/"))
	})
}

// The survivors' journals are from before the removal of the rule.
func TestRuleThatARecoveryRevivesWaitsForTheOperator(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		cluster.putKeys("key")
		cluster.setRules(newExpirationRule(100, nil))
		backups := cluster.stopNodes(fourSurvivors)
		cluster.startNodes(backups)
		cluster.waitUntilHealthy()
		cluster.waitUntil(func() error { return cluster.getObjects("c3").SetLifecycle(t.Context(), "bucket", nil) })
		survivors := cluster.stopNodes(fourSurvivors)
		cluster.stopNodes(fiveOthers)
		for index := range survivors {
			survivors[index].JournalDisk = backups[index].JournalDisk
		}
		cluster.startNodes(survivors)
		cluster.stepClocks(fourSurvivors, 200*expiryDay)
		(&recoveryScenario{testCluster: cluster.testCluster}).forceRecovery("c3")
		cluster.runFor(10 * time.Second)
		require.Equal(t, "content", cluster.getContentOrError("c3", "bucket", "key"))

		client, err := cluster.nodes["c3"].GetControlClient()
		require.NoError(t, err)
		release := &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: cluster.getView("c3").Snapshot().DeletionHold.Epoch}
		require.NoError(t, client.ChangeMap(t.Context(), &control.ChangeRequest{Change: release}))
		require.Eventually(t, func() bool {
			return strings.Contains(cluster.getContentOrError("c3", "bucket", "key"), "NoSuchKey")
		}, time.Minute, time.Second)
	})
}

func TestPausedNodesExpireNothing(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		cluster.putKeys("key")
		cluster.setRules(newExpirationRule(100, nil))
		backups := cluster.stopNodes(nineNodes)
		for index := range backups {
			backups[index].PausesLifecycle = true
		}
		cluster.startNodes(backups)
		cluster.waitUntilHealthy()
		cluster.skipDays(200)
		require.Equal(t, []string{"key"}, cluster.listKeys())
	})
}
