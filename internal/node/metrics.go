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
	totalInodesMetric   = prometheus.NewDesc("tyto_node_disk_total_inodes", "Inodes of the disk's file system, or 0 if it has no limit.", []string{"path"}, nil)
	freeInodesMetric    = prometheus.NewDesc("tyto_node_disk_available_inodes", "Free inodes of the disk's file system.", []string{"path"}, nil)
	readErrorsMetric    = prometheus.NewDesc("tyto_node_disk_read_errors_total", "Reads that found an unreadable sector.", []string{"path"}, nil)
	knownShardsMetric   = prometheus.NewDesc("tyto_node_known_shards", "Shards in this node's cluster map.", nil, nil)
	ledShardsMetric     = prometheus.NewDesc("tyto_node_led_shards", "Shards that this node leads.", nil, nil)
	liveVotersMetric    = prometheus.NewDesc("tyto_node_min_live_voters", "Fewest live voters of a shard that this node leads.", nil, nil)
	wallTimeMetric      = prometheus.NewDesc("tyto_node_wall_time_seconds", "Unix time of this node's wall clock.", nil, nil)
	heartbeatsMetric    = prometheus.NewDesc("tyto_node_heartbeats_total", "Heartbeats that the controller has accepted.", nil, nil)

	leaderlessShardsMetric = prometheus.NewDesc("tyto_node_leaderless_shards",
		"Shards that have had no leader for 5 s, by the controller. At least 1 if no controller has answered this node for as long.", nil, nil)
	closedDivergedMetric = prometheus.NewDesc("tyto_node_closed_diverged_replicas",
		"Diverged replicas in this node's journal stores that are not open.", nil, nil)
	heldNodesMetric = prometheus.NewDesc("tyto_node_deletion_hold_nodes",
		"Nodes whose former journal stores keep the cluster from deleting older replicas.", nil, nil)
	supersededMetric     = prometheus.NewDesc("tyto_node_superseded", "1 while a forced recovery has excluded this node, and it has not rejoined.", nil, nil)
	crossZoneBytesMetric = prometheus.NewDesc("tyto_node_cross_zone_bytes_total",
		"Bytes sent and received on the connections that this node opened to other zones.", nil, nil)
	deviceBytesMetric = prometheus.NewDesc("tyto_node_device_written_bytes_total",
		"Bytes that this process caused to be written to block devices. Linux only.", nil, nil)
)

func sendGauge(metrics chan<- prometheus.Metric, description *prometheus.Desc, value float64, labels ...string) {
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

// nodeCollector exports the state of a node's disks and heartbeats, which alerts need even before the node has joined.
type nodeCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, measured := range c.node.disks {
		metrics <- prometheus.MustNewConstMetric(readErrorsMetric, prometheus.CounterValue, float64(measured.GetReadErrorCount()), measured.Path())
		usage, err := measured.getRecentUsage()
		if err != nil {
			sendGauge(metrics, diskFailedMetric, 1, measured.Path())
			continue
		}
		sendGauge(metrics, diskFailedMetric, 0, measured.Path())
		if usage.TotalBytes == 0 {
			continue
		}
		sendGauge(metrics, diskTotalMetric, float64(usage.TotalBytes), measured.Path())
		sendGauge(metrics, diskAvailableMetric, float64(usage.AvailableBytes), measured.Path())
		sendGauge(metrics, totalInodesMetric, float64(usage.TotalInodes), measured.Path())
		sendGauge(metrics, freeInodesMetric, float64(usage.AvailableInodes), measured.Path())
	}
	sendGauge(metrics, wallTimeMetric, float64(c.node.config.Clock.Wall().Unix()))
	heartbeatCount := 0.0
	if started := c.node.services.Load(); started != nil {
		heartbeatCount = float64(started.agent.GetHeartbeatCount())
	}
	metrics <- prometheus.MustNewConstMetric(heartbeatsMetric, prometheus.CounterValue, heartbeatCount)
}

// healthCollector exports the state of a node's shards, which alerts are based on.
type healthCollector struct{ *services }

// Describe implements prometheus.Collector.
func (healthCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c healthCollector) Collect(metrics chan<- prometheus.Metric) {
	reports, liveVoters := c.agent.ReportShards(), topology.ZoneCount*topology.VotersPerZone
	for _, report := range reports {
		liveVoters = min(liveVoters, len(report.LiveVoters))
	}
	sendGauge(metrics, knownShardsMetric, float64(len(c.view.Snapshot().Shards)))
	sendGauge(metrics, ledShardsMetric, float64(len(reports)))
	sendGauge(metrics, leaderlessShardsMetric, float64(c.agent.CountLeaderlessShards()))
	sendGauge(metrics, liveVotersMetric, float64(liveVoters))
	sendGauge(metrics, heldNodesMetric, float64(len(c.view.Snapshot().DeletionHold.GetUnresolvedNodes())))
	supersededValue := 0.0
	if c.node.checkSuperseded() != nil {
		supersededValue = 1
	}
	sendGauge(metrics, supersededMetric, supersededValue)
	closedShards, excludedShards := c.node.stores.ListClosedDivergedShards()
	sendGauge(metrics, closedDivergedMetric, float64(len(closedShards)+len(excludedShards)))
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
