package node

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// adminCall sends one request to the admin API of the named node.
type adminCall func(name string) *httptest.ResponseRecorder

// newAdminCall takes a route such as "GET /v1/keys".
func (c *testCluster) newAdminCall(route, body string) adminCall {
	return func(name string) *httptest.ResponseRecorder {
		method, path, _ := strings.Cut(route, " ")
		request, response := httptest.NewRequestWithContext(c.t.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
		request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
		admin.NewHandler(admin.Config{Backend: c.nodes[name], Token: "token"}).ServeHTTP(response, request)
		return response
	}
}

// changeMapBeforeRetry drops the controller's reply to sendFirst, and commits sendSecond before the first is retried.
// isFirstInEffect reads the controller's map. The result is the body of the first response.
func (c *testCluster) changeMapBeforeRetry(isFirstInEffect func(*topology.Snapshot) bool, sendFirst, sendSecond adminCall) string {
	controller := c.getControllerName()
	waitForEffect := func(expected bool) {
		for deadline := time.Now().Add(time.Minute); isFirstInEffect(c.getView(controller).Snapshot()) != expected; {
			require.True(c.t, time.Now().Before(deadline), "isFirstInEffect is not %t", expected)
			time.Sleep(time.Millisecond)
		}
	}
	firstResponses, secondResponses := make(chan *httptest.ResponseRecorder, 1), make(chan *httptest.ResponseRecorder, 1)
	go func() { firstResponses <- sendFirst("g1") }()
	waitForEffect(true)
	c.isolate([]string{"g1"})
	time.Sleep(routing.AttemptTimeout)
	go func() { secondResponses <- sendSecond(controller) }()
	waitForEffect(false)
	c.network.Heal()
	first, second := <-firstResponses, <-secondResponses
	require.Equal(c.t, http.StatusOK, second.Code, second.Body.String())
	require.False(c.t, isFirstInEffect(c.getView(controller).Snapshot()), "the retry has undone the second change")
	return first.Body.String()
}

func TestRetriedMapChangeDoesNotUndoALaterOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("key")
		cluster.addGateway("g1")
		cluster.addGateway("g2")
		cluster.waitUntilHealthy()
		allowWrites := cluster.newAdminCall("PUT /v1/keys/key/grants", `["read-write:lake"]`)
		refuseWrites := cluster.newAdminCall("PUT /v1/keys/key/grants", `["read:lake"]`)
		isWritable := func(snapshot *topology.Snapshot) bool {
			key, _ := snapshot.FindAccessKey("key")
			return slices.ContainsFunc(key.Grants, (*topology.Grant).GetWritable)
		}
		require.Contains(t, cluster.changeMapBeforeRetry(isWritable, allowWrites, refuseWrites), "another command has changed")

		drain, cancel := cluster.newAdminCall("POST /v1/decommission/g2", ""), cluster.newAdminCall("DELETE /v1/decommission/g2", "")
		isDraining := func(snapshot *topology.Snapshot) bool { return snapshot.FindNodeByName("g2").GetDraining() }
		require.Contains(t, cluster.changeMapBeforeRetry(isDraining, drain, cancel), "was cancelled")
	})
}
