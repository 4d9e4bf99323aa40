package node

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/tyto-store/tyto/internal/topology"
)

var (
	diskFailedMetric    = prometheus.NewDesc("tyto_node_disk_failed", "1 if the disk has failed.", []string{"path"}, nil)
	diskTotalMetric     = prometheus.NewDesc("tyto_node_disk_total_bytes", "Size of the disk's file system.", []string{"path"}, nil)
	diskAvailableMetric = prometheus.NewDesc("tyto_node_disk_available_bytes", "Free space of the disk's file system.", []string{"path"}, nil)
	readErrorsMetric    = prometheus.NewDesc("tyto_node_disk_read_errors_total", "Reads that found an unreadable sector.", []string{"path"}, nil)
	knownShardsMetric   = prometheus.NewDesc("tyto_node_known_shards", "Shards in this node's cluster map.", nil, nil)
	ledShardsMetric     = prometheus.NewDesc("tyto_node_led_shards", "Shards that this node leads.", nil, nil)
	liveVotersMetric    = prometheus.NewDesc("tyto_node_min_live_voters", "Fewest live voters of a shard that this node leads.", nil, nil)
	heartbeatsMetric    = prometheus.NewDesc("tyto_node_heartbeats_total", "Heartbeats that the controller has accepted.", nil, nil)

	crossZoneBytesMetric = prometheus.NewDesc("tyto_node_cross_zone_bytes_total",
		"Bytes sent and received on the connections that this node opened to other zones.", nil, nil)
	deviceBytesMetric = prometheus.NewDesc("tyto_node_device_written_bytes_total",
		"Bytes that this process caused to be written to block devices. Linux only.", nil, nil)
)

// healthCollector exports the state of a node's disks and shards, which alerts are based on.
type healthCollector struct{ *services }

// Describe implements prometheus.Collector.
func (healthCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c healthCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	for _, measured := range c.node.disks {
		metrics <- prometheus.MustNewConstMetric(readErrorsMetric, prometheus.CounterValue, float64(measured.GetReadErrorCount()), measured.Path())
		usage, err := measured.Usage()
		if err != nil || measured.Err() != nil {
			sendGauge(diskFailedMetric, 1, measured.Path())
			continue
		}
		sendGauge(diskFailedMetric, 0, measured.Path())
		sendGauge(diskTotalMetric, float64(usage.TotalBytes), measured.Path())
		sendGauge(diskAvailableMetric, float64(usage.AvailableBytes), measured.Path())
	}
	reports, liveVoters := c.agent.ReportShards(), topology.ZoneCount*topology.VotersPerZone
	for _, report := range reports {
		liveVoters = min(liveVoters, len(report.LiveVoters))
	}
	sendGauge(knownShardsMetric, float64(len(c.view.Snapshot().Shards)))
	sendGauge(ledShardsMetric, float64(len(reports)))
	sendGauge(liveVotersMetric, float64(liveVoters))
	metrics <- prometheus.MustNewConstMetric(heartbeatsMetric, prometheus.CounterValue, float64(c.agent.GetHeartbeatCount()))
}

// costCollector exports the bytes that a node sends across zones and to its devices.
type costCollector struct {
	*services
	crossZoneBytes atomic.Uint64
}

// Describe implements prometheus.Collector.
func (*costCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. Zones are looked up here, so that sending a message needs no lookup.
func (c *costCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, peer := range c.view.Snapshot().Nodes {
		if peer.Zone != c.node.config.Zone {
			c.crossZoneBytes.Add(c.node.transport.TakeTransferredBytes(peer.Address))
		}
	}
	metrics <- prometheus.MustNewConstMetric(crossZoneBytesMetric, prometheus.CounterValue, float64(c.crossZoneBytes.Load()))
	process, err := procfs.Self()
	if err != nil {
		return
	}
	if usage, err := process.IO(); err == nil {
		metrics <- prometheus.MustNewConstMetric(deviceBytesMetric, prometheus.CounterValue, float64(usage.WriteBytes))
	}
}
