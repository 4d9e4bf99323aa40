package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent"
)

var twelveNodes = slices.Concat(nineNodes, []string{"a4", "b4", "c4"})

func (c *testCluster) newEncodingConfig(name string) Config {
	config := c.newConfig(name)
	config.EncodeAfter, config.SnapshotWindow, config.Tune = time.Second, 30*time.Minute, shortenEncodingDelays
	return config
}

// runWithEncodedObject runs test on the named nodes, which retain former files for 30 minutes. Their one object has only fragments.
func runWithEncodedObject(t *testing.T, names []string, test func(*testing.T, *testCluster)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range names {
			config := cluster.newEncodingConfig(name)
			config.SnapshotWindow = 0
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		cluster.createOneObject()
		cluster.waitUntilEncoded()
		for _, config := range cluster.stopNodes(names) {
			config.SnapshotWindow = 30 * time.Minute
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		test(t, cluster)
	})
}

// requestDecommission returns the body of a response that is not a DrainProgress as an error.
func (c *testCluster) requestDecommission(name string) (progress admin.DrainProgress, err error) {
	request, response := httptest.NewRequestWithContext(c.t.Context(), http.MethodPost, "/v1/decommission/"+name, nil), httptest.NewRecorder()
	request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
	admin.NewHandler(admin.Config{Backend: c.nodes["c3"], Token: "token"}).ServeHTTP(response, request)
	if response.Code != http.StatusOK {
		return progress, fmt.Errorf("HTTP %d: %s", response.Code, response.Body)
	}
	return progress, json.Unmarshal(response.Body.Bytes(), &progress)
}

// decommissionNodes removes the named nodes one at a time.
func (c *testCluster) decommissionNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitUntil(func() error {
			progress, err := c.requestDecommission(name)
			if err == nil && !progress.Removed {
				return fmt.Errorf("node %s: %+v", name, progress)
			}
			return err
		})
		if c.nodes[name] != nil {
			c.stopNode(name)
		}
	}
}

// waitForDrainReason waits until the decommission of the named node reports expected as a reason or a refusal.
func (c *testCluster) waitForDrainReason(name, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		progress, err := c.requestDecommission(name)
		require.False(c.t, progress.Removed)
		if actual := fmt.Sprint(progress.Reasons, err); !strings.Contains(actual, expected) {
			return fmt.Errorf("the decommission of %s reports %s, expected %q", name, actual, expected)
		}
		return nil
	})
}

func (c *testCluster) addEncodingNodes(names ...string) {
	for _, name := range names {
		c.addNode(c.newEncodingConfig(name))
	}
}

func (c *testCluster) requireRowOf(expected *extent.Row) {
	rows, err := c.listUsedRows()
	require.NoError(c.t, err)
	require.True(c.t, slices.ContainsFunc(rows, func(row *extent.Row) bool { return row.Id == expected.Id }), "the row was deleted")
}

func TestDecommissionThatNeedsANarrowerCodeEndsWithinTheSnapshotWindow(t *testing.T) {
	runWithEncodedObject(t, twelveNodes, func(t *testing.T, cluster *testCluster) {
		rows, err := cluster.listUsedRows()
		require.NoError(t, err)
		cluster.waitForDrainReason("c4", "compaction rewrites them")
		cluster.decommissionNodes("c4")
		cluster.waitUntilHealthy()
		cluster.requireRowOf(rows[0])
		require.Equal(t, "content", cluster.getContentOrError("a1", "bucket", "key"))
	})
}

func TestLostZoneIsReplacedByFewerDisksThanItsCodeNeeds(t *testing.T) {
	runWithEncodedObject(t, twelveNodes, func(t *testing.T, cluster *testCluster) {
		lost := []string{"a1", "a2", "a3", "a4"}
		for _, config := range cluster.stopNodes(cluster.listOtherNodes(lost...)) {
			config.RepairGracePeriod = time.Second
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		cluster.stopNodes(lost)
		cluster.addEncodingNodes("a5", "a6", "a7")
		cluster.decommissionNodes(lost...)
		cluster.waitUntilHealthy()
		require.Equal(t, "content", cluster.getContentOrError("b1", "bucket", "key"))
	})
}

func TestDecommissionEndsWhileAnotherZoneAndANodeAreDown(t *testing.T) {
	runWithEncodedObject(t, nineNodes, func(t *testing.T, cluster *testCluster) {
		cluster.addEncodingNodes("a4")
		require.NoError(t, cluster.putObject("b1", "bucket", "replicated", "other"))
		down := cluster.stopNodes([]string{"b1", "b2", "b3", "c1"})
		cluster.runFor(5 * time.Second)
		cluster.decommissionNodes("a1")
		require.Equal(t, "content", cluster.getContentOrError("a2", "bucket", "key"))
		require.Equal(t, "other", cluster.getContentOrError("a2", "bucket", "replicated"))
		cluster.startNodes(down)
		cluster.waitUntilHealthy()
	})
}

func TestDecommissionThatNeedsANarrowerCodeEndsUnderADeletionHold(t *testing.T) {
	runWithEncodedObject(t, twelveNodes, func(t *testing.T, cluster *testCluster) {
		rows, err := cluster.listUsedRows()
		require.NoError(t, err)
		cluster.stopNode("b4")
		cluster.runFor(5 * time.Second)
		cluster.adoptChildIncarnation(cluster.listOtherNodes())
		cluster.waitForHoldOf("b4")
		cluster.decommissionNodes("c4")
		cluster.waitForHoldOf("b4")
		cluster.requireRowOf(rows[0])
		cluster.decommissionNodes("b4")
		cluster.waitForHoldOf()
		cluster.waitUntilHealthy()
		require.Equal(t, "content", cluster.getContentOrError("a1", "bucket", "key"))
	})
}

func TestLostEncodedExtentBlocksADecommissionOnlyWhileItIsReferenced(t *testing.T) {
	runWithEncodedObject(t, nineNodes, func(t *testing.T, cluster *testCluster) {
		lost := []string{"a1", "a2", "a3", "b1", "b2"}
		cluster.stopNodes(lost)
		cluster.forceRecovery("c3")
		cluster.addEncodingNodes("a4", "a5", "a6", "b4", "b5")
		cluster.waitForDrainReason("a1", "may have the only copy")
		cluster.runFor(40 * time.Second)
		cluster.waitForDrainReason("a1", "may have the only copy")
		require.NoError(t, cluster.deleteOneObject())
		cluster.decommissionNodes(lost...)
		cluster.waitUntilHealthy()
	})
}

func TestDecommissionKeepsARunningNodeThatHasDiverged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		for _, name := range []string{"b4", "b5", "b6"} {
			cluster.addNode(cluster.newConfig(name))
		}
		cluster.waitUntil(func() error {
			progress, err := cluster.requestDecommission("b1")
			if err == nil && progress.Voters+int(progress.Extents) > 0 {
				return fmt.Errorf("%+v", progress)
			}
			return err
		})
		cluster.runFor(5 * time.Second)
		cluster.waitForDrainReason("b1", "It has diverged")
		cluster.stopNode("b1")
		cluster.decommissionNodes("b1")
	})
}
