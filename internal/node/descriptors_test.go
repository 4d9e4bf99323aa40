package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/descriptors"
)

func TestNodeWithoutDescriptorsForS3NamesTheLimitThatItNeeds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		var log bytes.Buffer
		startWithLimit := func(config Config, limit uint64) {
			budget, err := descriptors.NewBudget(limit, 16)
			require.NoError(t, err)
			config.Descriptors, config.Logger = budget, slog.New(slog.NewTextHandler(&log, nil))
			cluster.waitUntil(cluster.startNode(config).CheckReady)
			cluster.waitUntilHealthy()
		}
		startWithLimit(cluster.stopNode("a2"), 1024)
		for index := range 24 {
			config := cluster.newConfig(fmt.Sprint("g", index))
			config.Disks, config.JournalDisk = nil, nil
			cluster.startNode(config)
		}
		time.Sleep(3 * time.Second)

		const expected = "the limit on open files (ulimit -Hn) is 1024, and the connections of a cluster of 33 nodes leave none for S3 clients: " +
			"restart the node with a limit of at least 1485, which allows 256 S3 connections"
		require.EqualError(t, cluster.nodes["a2"].CheckReady(), expected)
		status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
		require.NoError(t, err)
		require.Contains(t, status.Problems, "node a2 cannot serve S3: "+expected)
		config := cluster.stopNode("a2")
		require.Contains(t, log.String(), expected)
		startWithLimit(config, 1485)
	})
}
