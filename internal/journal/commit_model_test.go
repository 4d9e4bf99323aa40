package journal_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
)

var commitModelDuration = flag.Duration("commit-model-duration", 0, "virtual time that each case of TestCommitLatencyModel measures; 0 skips it")

// linkModel is the one-way delay of a link: minDelay plus a log-normal value.
type linkModel struct {
	minDelay, median time.Duration
	sigma            float64
	// The links of starvedCount followers have five times that delay.
	starvedCount int
}

var linkModels = map[string]linkModel{
	"local":     {median: 200 * time.Microsecond, sigma: 0.5},
	"quiet":     {median: 1300 * time.Microsecond, sigma: 0.8},
	"loaded":    {median: 2200 * time.Microsecond, sigma: 1.03},
	"starved":   {median: 2200 * time.Microsecond, sigma: 1.03, starvedCount: 2},
	"congested": {minDelay: time.Millisecond, median: 5 * time.Millisecond, sigma: 1},
	"saturated": {minDelay: time.Millisecond, median: 15 * time.Millisecond, sigma: 0.8},
}

// varyLinkDelays draws a new delay for each direction of each link every 10 ms, until the test ends.
func (c *testCluster) varyLinkDelays(model linkModel) {
	starved := c.listOthers(c.WaitForLeader(1), c.WaitForLeader(2))[:model.starvedCount]
	go func() {
		for random := rand.New(rand.NewPCG(1, 1)); clock.Sleep(c.test.Context(), 10*time.Millisecond); {
			for _, from := range c.Nodes {
				for _, to := range c.listOthers(from) {
					delay := model.minDelay + time.Duration(float64(model.median)*math.Exp(model.sigma*random.NormFloat64()))
					if slices.Contains(starved, from) || slices.Contains(starved, to) {
						delay *= 5
					}
					c.Network.SetConditions(from.Name, to.Name, rpc.Conditions{Delay: delay})
				}
			}
		}
	}()
}

// TestCommitLatencyModel prints the figures of journal/decisions/journal-messages.md. All its times are virtual.
func TestCommitLatencyModel(t *testing.T) {
	if *commitModelDuration == 0 {
		t.Skip("needs -commit-model-duration")
	}
	counters := []string{"proposed_entries", "late_commits", "sent_envelopes"}
	for _, kind := range []string{"append", "append_response", "heartbeat", "heartbeat_response", "ping"} {
		counters = append(counters, "sent_envelopes_"+kind)
	}
	for name, model := range linkModels {
		for _, rate := range []float64{20, 120, 400} {
			t.Run(fmt.Sprint(name, "/", rate), func(t *testing.T) {
				runQuiescentCluster(t, 2, true, func(t *testing.T, c *quiescentCluster) {
					for _, voter := range c.Nodes {
						voter.Disk.SetDelay(400 * time.Microsecond)
					}
					c.varyLinkDelays(model)
					time.Sleep(5 * time.Second)
					idleCounts := c.countAllDuring(func() { time.Sleep(*commitModelDuration) })
					c.proposeAtRate(2, rate, 2*time.Second)
					var latencies []time.Duration
					counts := c.countAllDuring(func() { latencies = c.proposeAtRate(2, rate, *commitModelDuration) })
					require.NotEmpty(t, latencies)
					var report strings.Builder
					for _, counter := range counters {
						key := "tyto_journal_" + counter + "_total"
						fmt.Fprintf(&report, ", %s %.0f", counter, (counts[key]-idleCounts[key])/commitModelDuration.Seconds())
					}
					t.Logf("%s %.0f/s: p50 %.1f ms, p99 %.1f ms%s", name, rate, latencies[len(latencies)/2].Seconds()*1000,
						latencies[len(latencies)*99/100].Seconds()*1000, report.String())
				})
			})
		}
	}
}
