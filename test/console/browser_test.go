//go:build browser

// Package console_test drives the web console in Chromium, which must be on PATH.
package console_test

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/test/clustertest"
)

const desktopWidth, phoneWidth, windowHeight = 1200, 360, 800

var screenshotDirectory = flag.String("screenshots", "", "directory for a picture of each state; docs/console.png is node-down.png")

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// tab is the only tab of a browser. Its methods fail the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	opened := tab{t, ctx}
	opened.setWidth(desktopWidth)
	return opened
}

func (b tab) setWidth(width int64) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, windowHeight)))
}

func (b tab) openConsole(endpoint, user, password string) {
	address, err := url.Parse(endpoint)
	require.NoError(b.t, err)
	address.User = url.UserPassword(user, password)
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(address.String())))
}

func evaluate[Result any](b tab, format string, arguments ...any) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](fmt.Sprintf(format, arguments...)))
	require.NoError(b.t, err)
	return result
}

func (b tab) getText(selector string) string {
	return evaluate[string](b, "document.querySelector(%q)?.innerText ?? ''", selector)
}

func (b tab) waitForText(selector, pattern string) {
	b.t.Helper()
	clustertest.WaitUntil(b.t, func() error {
		if text := b.getText(selector); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s shows %q, expected a match of %q", selector, text, pattern)
		}
		return nil
	})
}

func (b tab) waitForCondition(expression string) {
	b.t.Helper()
	clustertest.WaitUntil(b.t, func() error {
		if !evaluate[bool](b, "Boolean(%s)", expression) {
			return fmt.Errorf("%s is false; the headline is %q", expression, b.getText("#headline"))
		}
		return nil
	})
}

// waitForHeadline waits until the page and its tab have the title, in the color of className.
func (b tab) waitForHeadline(className, title string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector('#headline.%s #health')?.innerText === %[2]q && document.title === %[2]q + ' · Tyto'", className, title))
}

// waitUntilHealthy accepts a warning about the file system of the test's machine.
func (b tab) waitUntilHealthy() {
	b.t.Helper()
	b.waitForText("#headline.good #health, #headline.warning #health", `^(Healthy|18 disks are short of space)$`)
}

func (b tab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), picture, 0o644))
	}
}
