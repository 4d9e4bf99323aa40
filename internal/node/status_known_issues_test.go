package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/object"
)

func TestKnownIssueStatusNamesNoSlowDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		for _, name := range slices.Concat(zoneA, zoneB) {
			for _, device := range cluster.configs[name].Disks {
				device.SetDelay(20 * time.Second)
				defer device.SetDelay(0)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		content := make([]byte, 512<<10)
		payload := object.Payload{Data: content, Size: int64(len(content))}
		_, err := cluster.getObjects("c3").PutObject(ctx, object.PutInput{Bucket: "bucket", Key: "large", Payload: payload})
		require.Error(t, err)
		time.Sleep(10 * time.Second)
		knownissue.ExpectFailure(t, cluster.checkStatusContains("slow"))
	})
}

func TestKnownIssueLostZoneIsReportedAsUncheckedDisks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		for _, name := range nineNodes {
			require.NoError(t, cluster.putObject(name, "bucket", name, "content"))
		}
		time.Sleep(40 * time.Second) // The extents close.
		cluster.stopNodes(zoneA)
		var violation error
		for deadline := time.Now().Add(5 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
			status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
			if err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "node started") {
				violation = fmt.Errorf("no node has started, and the status has the problems %q", status.Problems)
			}
		}
		knownissue.AllowFailure(t, violation) // It needs a leader of the extent table in zone a.
	})
}
