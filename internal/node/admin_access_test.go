package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

// getAdminStatus returns the HTTP status of route, such as "GET /", on a1. An empty clusterID is not sent.
func (c *testCluster) getAdminStatus(route, user, password, clusterID string) int {
	method, path, _ := strings.Cut(route, " ")
	request, recorder := httptest.NewRequestWithContext(c.t.Context(), method, path, nil), httptest.NewRecorder()
	request.SetBasicAuth(user, password)
	if clusterID != "" {
		request.Header.Set("Tyto-Cluster-Id", clusterID)
	}
	admin.NewHandler(admin.Config{Backend: c.nodes["a1"], Token: "token", FaultInjection: true}).ServeHTTP(recorder, request)
	return recorder.Code
}

func TestConsolePasswordOnlyReadsTheConsole(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		password := admin.DeriveConsolePassword("token")
		for _, route := range []string{"GET /", "GET /console.js", "GET /v1/status", "GET /v1/buckets", "GET /v1/traffic"} {
			require.Equal(t, http.StatusOK, cluster.getAdminStatus(route, admin.ConsoleUserName, password, ""), route)
			require.Equal(t, http.StatusOK, cluster.getAdminStatus(route, admin.UserName, admin.DerivePassword("token"), ""), route)
		}
		for _, route := range []string{
			"GET /v1/object?bucket=b&key=k", "GET /v1/lost", "GET /checked/v1/status", "GET /v1/keys", "POST /v1/keys", "DELETE /v1/keys/id", "POST /v1/decommission/a1",
			"DELETE /v1/decommission/a1", "POST /v1/scrub", "PUT /v1/buckets/b/quota", "POST /v1/recover", "POST /v1/fault", "GET /debug/pprof/heap",
		} {
			require.Equal(t, http.StatusForbidden, cluster.getAdminStatus(route, admin.ConsoleUserName, password, ""), route)
			require.Equal(t, http.StatusForbidden, cluster.getAdminStatus(route, admin.KeyViewerUserName, admin.DeriveKeyViewerPassword("token"), ""), route)
			require.Equal(t, http.StatusUnauthorized, cluster.getAdminStatus(route, admin.KeyViewerUserName, password, ""), route)
			require.Equal(t, http.StatusUnauthorized, cluster.getAdminStatus(route, admin.UserName, password, ""), route)
		}
	})
}

func TestAdminRequestForAnotherClusterIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		password, view := admin.DerivePassword("token"), cluster.getView("a1")
		require.Equal(t, http.StatusConflict, cluster.getAdminStatus("POST /v1/keys", admin.UserName, password, "other"))
		require.Empty(t, view.Snapshot().AccessKeys)
		require.Equal(t, http.StatusOK, cluster.getAdminStatus("POST /v1/keys", admin.UserName, password, view.Snapshot().ClusterId))
	})
}

func TestLimitAdminRequestWithoutAClusterIDActsOnAnyClusterOfItsToken(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.startOtherCluster()
		cluster.waitUntil(cluster.nodes["other-a1"].CheckReady)
		// A node of the other cluster takes over the admin address.
		cluster.nodes["a1"], cluster.nodes["other-a1"] = cluster.nodes["other-a1"], cluster.nodes["a1"]
		require.Equal(t, http.StatusOK, cluster.getAdminStatus("POST /v1/keys", admin.UserName, admin.DerivePassword("token"), ""))
	})
}
