package node

import (
	"bytes"
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/object"
)

type auditOutput struct {
	mutex sync.Mutex
	lines bytes.Buffer
}

func (o *auditOutput) Write(lines []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lines.Write(lines)
}

type expiryAuditLine struct {
	Operation, Bucket, Key string
	VersionID              string `json:"version_id"`
	RuleID                 string `json:"rule_id"`
	Status                 int
}

// takeAuditLines returns the lines about the bucket since the last call.
func (c *expiryCluster) takeAuditLines() (lines []expiryAuditLine) {
	c.auditLog.Flush()
	c.auditOutput.mutex.Lock()
	defer c.auditOutput.mutex.Unlock()
	for decoder := json.NewDecoder(&c.auditOutput.lines); decoder.More(); {
		var line expiryAuditLine
		require.NoError(c.t, decoder.Decode(&line))
		if line.Bucket != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

func TestAuditLogHasEveryDeletionByARule(t *testing.T) {
	runWithExpiry(t, coherence.ModeQuorum, func(t *testing.T, cluster *expiryCluster) {
		ctx, objects := t.Context(), cluster.getObjects("a1")
		require.NoError(t, objects.SetVersioning(ctx, "bucket", object.VersioningEnabled))
		versionID := cluster.putVersions("logs/\x00a", 1)[0]
		cluster.putKeys("logs/overwritten")
		_, err := objects.CreateUpload(ctx, object.CreateUploadInput{Bucket: "bucket", Key: "upload"})
		require.NoError(t, err)
		cluster.skipDays(20)
		cluster.runBeforeCommit(func() {
			cluster.setRules(
				newExpirationRule(10, &lifecycle.Filter{Prefix: new("logs/")}),
				&lifecycle.Rule{Prefix: new("upload"), AbortUploadDays: new(int32(30))},
				newNoncurrentRule("logs/\x00", 10, 0),
			)
		}, func() error { return cluster.putObject("a1", "bucket", "logs/overwritten", "new") })
		require.Equal(t, []expiryAuditLine{{"ExpireObject", "bucket", "logs/\x00a", "", "rule-0", 204}}, cluster.takeAuditLines())

		page, err := objects.ListVersions(ctx, object.ListVersionsInput{ListInput: object.ListInput{Bucket: "bucket", MaxKeys: 1}})
		require.NoError(t, err)
		cluster.hidesOutcomes.Store(true)
		cluster.skipDays(20)
		cluster.runFor(10 * time.Second) // Each unknown outcome ends a sweep, which is then repeated.
		cluster.skipDays(1)
		require.ElementsMatch(t, []expiryAuditLine{
			{"ExpireMultipartUpload", "bucket", "upload", "", "rule-1", 503},
			{"ExpireObject", "bucket", "logs/overwritten", "", "rule-0", 503},
			{"ExpireNoncurrentVersion", "bucket", "logs/\x00a", versionID, "rule-2", 503},
			{"ExpireDeleteMarker", "bucket", "logs/\x00a", page.Versions[0].VersionID, "rule-0", 503},
		}, cluster.takeAuditLines())
	})
}
