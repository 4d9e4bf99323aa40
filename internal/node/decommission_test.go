package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
)

func TestDecommissionReportsThatItsZoneLacksARunningNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.stopNodes([]string{"a2"})
		cluster.addNode(cluster.newConfig("a4"))
		cluster.waitUntil(func() error {
			clusterMap := cluster.getView("c3").Snapshot().Map
			if count := control.CountVoters(clusterMap, clusterMap.FindNodeByName("a2").Id); count > 0 {
				return fmt.Errorf("a2 has %d voters", count)
			}
			return nil
		})
		cluster.stopNodes([]string{"a3"})
		handler := admin.NewHandler(admin.Config{Backend: cluster.nodes["c3"], Token: "token"})
		waitForProgress := func(isExpected func(admin.DrainProgress) bool) {
			cluster.waitUntil(func() error {
				request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/decommission/a3", nil), httptest.NewRecorder()
				request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
				handler.ServeHTTP(response, request)
				var progress admin.DrainProgress
				if json.Unmarshal(response.Body.Bytes(), &progress) != nil || !isExpected(progress) {
					return fmt.Errorf("HTTP %d: %s", response.Code, response.Body)
				}
				return nil
			})
		}
		waitForProgress(func(progress admin.DrainProgress) bool { return progress.LacksVoterTarget })
		cluster.addNode(cluster.newConfig("a5"))
		waitForProgress(func(progress admin.DrainProgress) bool {
			require.False(t, progress.LacksVoterTarget)
			return progress.Removed
		})
	})
}
