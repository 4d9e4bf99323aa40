//go:build linux

package main

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// featureSeries prove that the mechanisms which a client cannot see were in use.
var featureSeries = []string{
	"tyto_coherence_relayed_reads_total", "tyto_coherence_delivered_bodies_total", "tyto_journal_read_probes_total",
	"tyto_metadata_forwarded_bodies_total", "tyto_extent_relayed_bytes_total", "tyto_extent_hedged_appends_total",
	"tyto_journal_quiescent_replicas", "tyto_journal_applied_splits_total", "tyto_journal_applied_merges_total",
	"tyto_journal_elections_won_total", "tyto_journal_installed_snapshots_total",
	"tyto_compaction_moved_bytes_total", "tyto_compaction_encoded_extents_total", "tyto_extent_rebuilt_fragment_bytes_total",
	"tyto_extent_corrupt_reads_total", "tyto_repair_completed_replicas_total",
	`tyto_lifecycle_expired_total{kind="object"}`, `tyto_lifecycle_expired_total{kind="version"}`,
	`tyto_lifecycle_expired_total{kind="marker"}`, `tyto_lifecycle_expired_total{kind="upload"}`,
}

// metricHistory has the highest value of each of featureSeries in each process.
type metricHistory struct {
	mutex  sync.Mutex
	maxima map[*process]map[string]float64
}

var observedMetrics = metricHistory{maxima: map[*process]map[string]float64{}}

func (h *metricHistory) addSample(source *process, exposition io.Reader) {
	values := map[string]float64{}
	for lines := bufio.NewScanner(exposition); lines.Scan(); {
		series, text, _ := strings.Cut(lines.Text(), " ")
		values[series], _ = strconv.ParseFloat(text, 64)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.maxima[source] == nil {
		h.maxima[source] = map[string]float64{}
	}
	for _, series := range featureSeries {
		h.maxima[source][series] = max(h.maxima[source][series], values[series])
	}
}

// getTotals returns the sum of each counter and the maximum of each gauge. A sum lacks the last seconds of each process.
func (h *metricHistory) getTotals() map[string]float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	totals := map[string]float64{}
	for _, series := range featureSeries {
		totals[series] = 0
		for _, values := range h.maxima {
			if strings.Contains(series, "_total") {
				totals[series] += values[series]
			} else {
				totals[series] = max(totals[series], values[series])
			}
		}
	}
	return totals
}

func monitorMetrics(n *node) {
	client := &http.Client{Transport: transport, Timeout: 3 * time.Second}
	for ; ; sleepSeconds(3) {
		source := n.process.Load()
		if answer, err := client.Get("http://" + n.getAddress(adminPortOffset) + "/metrics"); err == nil {
			if source == n.process.Load() {
				observedMetrics.addSample(source, answer.Body)
			}
			answer.Body.Close()
		}
	}
}
