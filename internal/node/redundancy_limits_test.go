package node

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/object"
)

func (c *testCluster) createOneObject() {
	require.NoError(c.t, c.getObjects("c3").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("c3", "bucket", "key", "content"))
}

func (c *testCluster) deleteOneObject() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	return c.getObjects("c3").DeleteObject(ctx, "bucket", object.Deletion{Key: "key"}).Err
}

func TestKnownIssueZoneAndTwoJournalDisksStopTheShards(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		stopped := cluster.stopNodes(zoneA)
		cluster.configs["b1"].JournalDisk.Fail()
		cluster.configs["c1"].JournalDisk.Fail()
		time.Sleep(30 * time.Second)
		knownissue.ExpectFailure(t, cluster.putObject("c3", "bucket", "other", "content"))

		cluster.startNodes(stopped)
		cluster.waitUntilHealthy()
		require.Equal(t, "content", cluster.getContentOrError("c3", "bucket", "key"))
	})
}

// checkStatusContains returns an error if the JSON of the status lacks expected.
func (c *testCluster) checkStatusContains(expected string) error {
	status, err := admin.GetStatus(c.t.Context(), c.nodes["c3"])
	require.NoError(c.t, err)
	output, err := json.Marshal(status)
	require.NoError(c.t, err)
	if !strings.Contains(string(output), expected) {
		return fmt.Errorf("the status lacks %q, and has the problems %q", expected, status.Problems)
	}
	return nil
}
