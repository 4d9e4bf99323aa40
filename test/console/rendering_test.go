//go:build browser

package console_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/loss"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	token      = "token"
	markup     = `<img src=x onerror="document.body.remove()"><b>`
	failedPath = "/mnt/disks/by-id/nvme-SAMSUNG_MZQL27T6HBLA-00A07_S6CKNE0T512345-part1/" + markup
)

// stubNode serves the real console, with the responses of a cluster of 120 nodes that is too large to start.
type stubNode struct {
	*httptest.Server
	// trafficFailure and statusFailure are the HTTP statuses of those routes, or 0.
	trafficFailure, statusFailure atomic.Int32
	requestCount, statusCount     atomic.Int64
	hasDownNode                   atomic.Bool
	hasVersionedBucket            atomic.Bool
}

func (s *stubNode) buildStatus() *admin.Status {
	reports := &control.ReportsResponse{Map: &topology.Map{}, Heartbeats: map[topology.NodeID]*control.HeartbeatRequest{}}
	for index := range uint32(120) {
		zone := []string{"a", "b", markup}[index%3]
		node := &topology.Node{Id: index + 1, Name: fmt.Sprint("storage-", zone, index/3+1), Zone: zone, StoreId: topology.MakeStoreID(index+1, 1)}
		heartbeat := &control.HeartbeatRequest{Registration: &control.Registration{}}
		for diskIndex := range 12 {
			label := fmt.Sprint(diskIndex)
			node.Disks = append(node.Disks, &topology.Disk{Label: label, Path: failedPath + label})
			available := uint64(index%50+30)<<37 + uint64(s.statusCount.Load())<<30
			heartbeat.Registration.Disks = append(heartbeat.Registration.Disks, &control.DiskReport{Label: label, TotalBytes: 16 << 40, AvailableBytes: available})
		}
		reports.Map.Nodes, reports.Heartbeats[node.Id] = append(reports.Map.Nodes, node), heartbeat
	}
	reports.Map.Nodes[60].Disks[0].State = topology.DiskState_DISK_STATE_FAILED
	for index := range uint64(2000) {
		shard := &topology.Shard{Id: index + 1, StartKey: fmt.Appendf(nil, "%04d", index), EndKey: fmt.Appendf(nil, "%04d", index+1)}
		for _, node := range reports.Map.Nodes[9+index%100:][:9] {
			shard.Voters = append(shard.Voters, node.StoreId)
		}
		leader := reports.Heartbeats[topology.GetStoreNode(shard.Voters[0])]
		reports.Map.Shards, leader.Shards = append(reports.Map.Shards, shard), append(leader.Shards, &control.ShardReport{Shard: shard, Term: 1, LiveVoters: shard.Voters})
	}
	reports.Map.Shards[0].StartKey, reports.Map.Shards[1999].EndKey = nil, nil
	if s.hasDownNode.Load() {
		delete(reports.Heartbeats, 1)
	}
	status := admin.BuildStatus(reports)
	status.Redundancy = admin.Redundancy{BytesByCopyCount: []uint64{0, 0, 0, 0, 9 << 40, 2 << 50}, RawBytes: 4 << 50, EncodedBytes: 19 << 46}
	status.LostObjects = &admin.LostObjects{Sample: loss.Sample{
		Count: 1234, Objects: []loss.Object{{Bucket: "lake", Key: markup + strings.Repeat("k", 200), Role: loss.RoleCurrent, State: loss.StateLost}},
	}}
	return status
}

func (s *stubNode) buildTrafficReport() *admin.TrafficReport {
	report := &admin.TrafficReport{ClusterID: "0123456789abcdef", Node: markup, UnixMilliseconds: time.Now().UnixMilli(), Findings: []admin.Finding{}}
	traffic := &control.Traffic{Requests: float64(s.requestCount.Add(100)), LeaseHits: 1, AdminAddress: "127.0.0.1:9600"}
	for index, node := range s.buildStatus().Nodes {
		report.Nodes = append(report.Nodes, admin.NodeTraffic{Name: node.Name, Zone: node.Zone, Address: fmt.Sprintf("192.0.2.%d:9300", index), Traffic: traffic})
	}
	return report
}

func startStubNode(t *testing.T) (*stubNode, tab) {
	stub, routes := &stubNode{}, http.NewServeMux()
	serveJSON := func(path string, failure *atomic.Int32, build func() any) {
		routes.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			if status := failure.Load(); status != 0 {
				http.Error(writer, "raw error "+markup, int(status))
			} else {
				_ = json.NewEncoder(writer).Encode(build()) // The browser has closed if this fails.
			}
		})
	}
	serveJSON("/v1/status", &stub.statusFailure, func() any {
		stub.statusCount.Add(1)
		return stub.buildStatus()
	})
	serveJSON("/v1/traffic", &stub.trafficFailure, func() any { return stub.buildTrafficReport() })
	serveJSON("/v1/buckets", &stub.statusFailure, func() any {
		buckets := []admin.Bucket{{Name: "at-quota", Objects: 1, QuotaObjects: 1, IsQuotaReached: true}}
		if stub.hasVersionedBucket.Load() {
			return []admin.Bucket{{Name: strings.Repeat("v", 63), Objects: 30, NoncurrentVersions: 24}}
		}
		for index := range int64(1000) {
			buckets = append(buckets, admin.Bucket{Name: fmt.Sprint("team-", index), Objects: index * 1e4, Bytes: index << 32})
		}
		return buckets
	})
	routes.Handle("/", admin.NewHandler(admin.Config{Token: token, Gatherer: prometheus.NewRegistry()}))
	stub.Server = httptest.NewServer(routes)
	t.Cleanup(stub.Close)
	browser := startBrowser(t)
	browser.openConsole(stub.URL, admin.ConsoleUserName, admin.DeriveConsolePassword(token))
	browser.waitForHeadline("warning", "1 disk needs replacing")
	return stub, browser
}

func TestLargeClusterWithMarkupFitsADesktopAndAPhone(t *testing.T) {
	_, browser := startStubNode(t)
	browser.waitForText("#buckets", `(?s)Counted\s+at-quota\t.*\nteam-999\t.*\n951 more$`)
	browser.waitForText("#shards", "1,950 more$")
	browser.waitForText("#traffic", "under a lease")
	require.Contains(t, browser.getText("#zones"), "Zone "+markup+": 40 of 40 nodes up")
	require.Zero(t, evaluate[int](browser, "document.querySelectorAll('img, b').length"))
	require.Less(t, evaluate[int](browser, "document.body.scrollHeight"), 4*windowHeight)
	browser.saveScreenshot("large-cluster")

	browser.setWidth(phoneWidth)
	require.LessOrEqual(t, evaluate[int](browser, "document.documentElement.scrollWidth"), phoneWidth)
	require.True(t, evaluate[bool](browser, `[...document.querySelectorAll('#zones .path, #findings li')].every((element) =>
		element.getBoundingClientRect().right <= element.closest('.panel').getBoundingClientRect().right)`), "a path is cut off")
	browser.saveScreenshot("phone")

	require.NoError(t, chromedp.Do(browser.ctx, chromedp.SendKeys("#bucket-filter", "team-7")))
	browser.waitForText("#buckets", `(?s)Counted\s+team-799\t.*\n61 more$`)
}

func TestLabelsNameWhatIsCounted(t *testing.T) {
	stub, browser := startStubNode(t)
	stub.hasVersionedBucket.Store(true)
	browser.waitForText("#objects", "6 objects and 24 noncurrent versions in 1 bucket")
	browser.waitForText("#buckets", `(?s)Objects and versions.*\t30\t`)
	browser.waitForText("#traffic", "Received")
}

func TestFilterIgnoresCaseAndLongBucketNameFitsAPhone(t *testing.T) {
	stub, browser := startStubNode(t)
	stub.hasVersionedBucket.Store(true)
	browser.setWidth(phoneWidth)
	require.NoError(t, chromedp.Do(browser.ctx, chromedp.SendKeys("#bucket-filter", "VV")))
	browser.waitForText("#buckets", "v{63}")
	require.Less(t, evaluate[float64](browser, "document.querySelector('#buckets td:nth-child(2)').getBoundingClientRect().right"), float64(phoneWidth))
}

func TestPageThatIsOpenedDuringAnOutageExplainsEachSection(t *testing.T) {
	stub, browser := startStubNode(t)
	stub.statusFailure.Store(http.StatusServiceUnavailable)
	browser.openConsole(stub.URL, admin.ConsoleUserName, admin.DeriveConsolePassword(token))
	for _, selector := range []string{"#storage", "#buckets", "#shards"} {
		browser.waitForText(selector, "^Unknown, because")
	}
}

func TestSelectionOutlastsUpdates(t *testing.T) {
	stub, browser := startStubNode(t)
	for _, selector := range []string{"#zones .fault .path", "#findings li"} {
		stub.hasDownNode.Store(false)
		browser.waitForHeadline("warning", "1 disk needs replacing")
		selected := evaluate[string](browser, "getSelection().selectAllChildren(document.querySelector(%q)), String(getSelection())", selector)
		require.Contains(t, selected, "S6CKNE0T512345")
		stub.hasDownNode.Store(true) // Adds a row and a finding above the selected ones.
		browser.waitForHeadline("warning", "Node storage-a1 is down")
		require.Equal(t, selected, evaluate[string](browser, "String(getSelection())"))
	}
}

func TestFailedRequestsAreExplainedAndLeaveGaps(t *testing.T) {
	const requestsChart = "document.querySelector('#requests + svg path').getAttribute('d')"
	stub, browser := startStubNode(t)
	browser.waitForCondition(requestsChart + ".includes('L')")
	require.Regexp(t, `last 60 s\s+0 to [1-9]`, browser.getText("#traffic"))

	stub.trafficFailure.Store(http.StatusServiceUnavailable)
	browser.waitForHeadline("bad", "Node "+markup+" is not ready")
	require.Contains(t, browser.getText("#findings"), "storage-a1 (192.0.2.0, port 9600 of its loopback interface)")
	stub.trafficFailure.Store(0)
	browser.waitForCondition(requestsChart + ".split('M').length > 2")

	stub.statusFailure.Store(http.StatusServiceUnavailable)
	browser.waitForHeadline("bad", "Node "+markup+" cannot get the cluster's status")
	browser.waitForCondition("document.querySelector('#storage[data-outdated^=\"As of\"]')")
	require.NotContains(t, browser.getText("body"), "raw error")
	require.Contains(t, evaluate[string](browser, "document.querySelector('#findings details').textContent"), "raw error "+markup)
	browser.saveScreenshot("no-status")
}

func TestWrongPasswordNamesTheConsolesCredentials(t *testing.T) {
	stub, browser := startStubNode(t)
	stub.trafficFailure.Store(http.StatusUnauthorized)
	browser.waitForHeadline("bad", "The console's password is refused")

	// A headless browser has no dialog to cancel, after which it would show this response.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, stub.URL, nil)
	require.NoError(t, err)
	request.SetBasicAuth(admin.ConsoleUserName, "wrong")
	response, err := stub.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "the user or the password is wrong: sign in with those that 'tyto console' prints\n", string(message))
}
