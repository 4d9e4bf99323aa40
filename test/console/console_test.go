//go:build browser

// Package console_test drives the web console in Chromium, which must be on PATH.
package console_test

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

var screenshotPath = flag.String("screenshot", "", "PNG file for a picture of the console with one node down")

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func waitForText(t *testing.T, browser context.Context, selector, pattern string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		text, err := chromedp.Run(browser, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q)?.innerText ?? ''", selector)))
		if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
			err = fmt.Errorf("%s shows %q, expected a match of %q", selector, text, pattern)
		}
		return err
	})
}

func TestConsoleFollowsTheCluster(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(workload.Config{})
	address, err := url.Parse(cluster.GetNodes("a1")[0].AdminEndpoint)
	require.NoError(t, err)
	address.User = url.UserPassword(admin.ConsoleUserName, admin.DeriveConsolePassword(cluster.Token))

	allocator, stopBrowser := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.Flag("disable-component-update", true))...)
	defer stopBrowser()
	browser, closeTab := chromedp.NewContext(allocator)
	defer closeTab()
	require.NoError(t, chromedp.Do(browser, chromedp.EmulateViewport(1200, 800), chromedp.Navigate(address.String())))

	waitForText(t, browser, "#health", "^Healthy$")
	waitForText(t, browser, "#requests", "^[1-9]")
	waitForText(t, browser, "#getLatency", `^[\d.]+ m?s$`)
	waitForText(t, browser, "#byteHitRate", `^[\d.]+%$`)
	waitForText(t, browser, "#shards", "9 of 9")
	waitForText(t, browser, "#redundancy", "5 copies")
	waitForText(t, browser, "#buckets", `\t[1-9][\d,]*\t[\d.]+ [KMG]iB\t`)

	cluster.Apply(cluster.Kill, "c2")
	waitForText(t, browser, "#health", "^Degraded$")
	waitForText(t, browser, "#zones", "Zone c: 2 of 3 nodes up")
	waitForText(t, browser, "#redundancy", "4 copies")
	if *screenshotPath != "" {
		picture, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotPath, picture, 0o644))
	}

	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "0"}, "a2")
	waitForText(t, browser, "#zones", "failed: "+regexp.QuoteMeta(cluster.GetNodes("a2")[0].Disks[0]))

	load.Stop()
	cluster.Apply(cluster.Restart, "c2")
	for _, node := range cluster.GetNodes(devcluster.AllNodes) {
		for index := range node.Disks {
			if node.Name != "a2" || index != 0 {
				cluster.InjectFault(admin.Fault{Action: admin.FaultCorruptDisk, Disk: strconv.Itoa(index)}, node.Name)
			}
		}
	}
	output, err := exec.CommandContext(t.Context(), clustertest.Binary, "scrub", "--dir", cluster.Directory).CombinedOutput()
	require.Error(t, err, string(output))
	waitForText(t, browser, "#health", "^Data lost$")

	cluster.Apply(cluster.Kill, "b")
	cluster.Apply(cluster.Kill, "c")
	waitForText(t, browser, "#health", "^Status unavailable$")
	waitForText(t, browser, "#zones", "^$")
	waitForText(t, browser, "#redundancy", "^$")
	output, err = exec.CommandContext(t.Context(), clustertest.Binary, "console", "--dir", cluster.Directory).CombinedOutput()
	require.NoError(t, err, string(output))

	cluster.Apply(cluster.Kill, "a1")
	waitForText(t, browser, "#requests", "^–$")
}
