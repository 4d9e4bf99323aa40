package workload

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	callsMetric        = "tyto_rpc_calls_total"
	socketWritesMetric = "tyto_rpc_socket_writes_total"
	requestsMetric     = "tyto_s3_requests_total"
	shardCountMetric   = "tyto_node_known_shards"
	splitsMetric       = "tyto_journal_applied_splits_total"
	mergesMetric       = "tyto_journal_applied_merges_total"
	snapshotsMetric    = "tyto_journal_installed_snapshots_total"
	electionsMetric    = "tyto_journal_elections_won_total"
	cpuMetric          = "process_cpu_seconds_total"
)

var (
	packetMetrics = []string{"node_network_receive_packets_total", "node_network_transmit_packets_total"}
	// readHandlerMetrics count the validations and extent reads of a server that lacks callsMetric.
	readHandlerMetrics = []string{"tyto_coherence_requests_total", "tyto_extent_memory_reads_total", "tyto_extent_disk_reads_total"}
	// shardChangeMetrics count splits, merges and the snapshots that move a voter.
	shardChangeMetrics = []string{splitsMetric, mergesMetric, snapshotsMetric}
)

// nonReadMethodIDs are the RPC methods that no GET or HEAD causes. Every other method counts for
// Counts.CallsPerGet, so that a new one can make that figure too high but never too low.
var nonReadMethodIDs = []string{
	"0x0101", "0x0102", "0x0103", "0x0104", "0x0105", // Raft
	"0x0201", "0x0203", "0x0204", "0x0205", "0x0206", "0x0210", "0x0211", // Appends and the maintenance of replicas
	"0x0300", "0x0301", "0x0302", "0x0381", "0x0382", // Leader discovery, commits, listings, invalidations and body offers
	"0x0401", "0x0402", "0x0403", "0x0404", "0x0410", "0x0420", // The controller
	"0x0501", "0x0502", "0x0503", "0x0504", "0x0601", "0x0602", // Repair and compaction
}

// Counts holds the costs of one step, from the metrics of the nodes and their hosts. The divisors
// come from the same scrapes, so they include the probes. A ratio is 0 if its metric is absent.
type Counts struct {
	// NodeCount and HostCount are the sources that answered at both ends of the step.
	NodeCount  int `json:"nodes"`
	HostCount  int `json:"hosts"`
	ShardCount int `json:"shards"`
	// HasShardChanges reports a split, a merge or a voter move.
	HasShardChanges bool        `json:"has_shard_changes"`
	HasElections    bool        `json:"has_elections"`
	ChangeRates     ChangeRates `json:"changes_per_second"`

	// CallsPerGet counts HEAD as GET. It includes a node's calls to itself, which readHandlerMetrics
	// cannot tell apart. The other figures for calls count only those between nodes.
	CallsPerGet             float64            `json:"calls_per_get,omitzero"`
	RemoteCallsPerGet       float64            `json:"remote_calls_per_get,omitzero"`
	CallsPerRequest         float64            `json:"calls_per_request,omitzero"`
	CallsPerRequestByMethod map[string]float64 `json:"calls_per_request_by_method,omitempty"`
	SocketWritesPerRequest  float64            `json:"socket_writes_per_request,omitzero"`
	// PacketsPerRequest sums the packets that each server's host sent and received.
	PacketsPerRequest float64 `json:"packets_per_request,omitzero"`
	CPUMicroseconds   float64 `json:"cpu_us_per_request,omitzero"`

	RPCBytesPerClientByte       float64 `json:"rpc_bytes_per_client_byte,omitzero"`
	CrossZoneBytesPerClientByte float64 `json:"cross_zone_bytes_per_client_byte,omitzero"`
	DeviceBytesPerWrittenByte   float64 `json:"device_bytes_per_written_byte,omitzero"`

	BusiestByPackets      BusiestSource `json:"busiest_by_packets,omitzero"`
	BusiestBySocketWrites BusiestSource `json:"busiest_by_socket_writes,omitzero"`
	BusiestByCPU          BusiestSource `json:"busiest_by_cpu,omitzero"`

	// CounterRates holds each counter that increased, per second and summed over the nodes.
	CounterRates map[string]float64 `json:"counters_per_second"`
}

// ChangeRates holds the changes of shards per second. Servers before release 0.5 report no LeaderMoves and no Handovers.
type ChangeRates struct {
	Splits float64 `json:"splits"`
	Merges float64 `json:"merges"`
	// LeaderMoves includes the successful Handovers, which a slow leader starts itself.
	LeaderMoves float64 `json:"leader_moves"`
	Handovers   float64 `json:"handovers"`
	// VoterMoves counts installed snapshots, so it includes those of a voter that has fallen behind.
	VoterMoves float64 `json:"voter_moves"`
	// Elections includes those after a leader move or a split.
	Elections float64 `json:"elections"`
}

func computeChangeRates(nodes []sourceRates) ChangeRates {
	const voterCount = 9
	return ChangeRates{
		Splits:      sumRates(nodes, splitsMetric) / voterCount,
		Merges:      sumRates(nodes, mergesMetric) / voterCount,
		LeaderMoves: sumRates(nodes, "tyto_journal_leader_transfers_total"),
		Handovers:   sumRates(nodes, "tyto_journal_leader_handovers_total"),
		VoterMoves:  sumRates(nodes, snapshotsMetric),
		Elections:   sumRates(nodes, electionsMetric),
	}
}

func (r ChangeRates) format() string {
	return fmt.Sprintf("per second: %.2f splits, %.2f merges, %.2f leader moves (%.2f handovers), %.2f voter moves, %.2f elections",
		r.Splits, r.Merges, r.LeaderMoves, r.Handovers, r.VoterMoves, r.Elections)
}

// BusiestSource is the node or host with the highest rate of a counter.
type BusiestSource struct {
	URL         string  `json:"url"`
	RatioToMean float64 `json:"ratio_to_mean"`
}

// sumRates adds up all series of the named metrics.
func sumRates(sources []sourceRates, names ...string) (sum float64) {
	for _, source := range sources {
		for key, rate := range source.Rates {
			if slices.Contains(names, key.getName()) {
				sum += rate
			}
		}
	}
	return sum
}

func findBusiestSource(sources []sourceRates, names ...string) (busiest BusiestSource) {
	mean := divide(sumRates(sources, names...), float64(len(sources)))
	for index, source := range sources {
		if ratio := divide(sumRates(sources[index:index+1], names...), mean); ratio > busiest.RatioToMean {
			busiest = BusiestSource{source.URL, ratio}
		}
	}
	return busiest
}

// computeCounts returns nil without the metrics of any node.
func computeCounts(nodes, hosts []sourceRates) *Counts {
	if len(nodes) == 0 {
		return nil
	}
	requestRate, writtenBytes := sumRates(nodes, requestsMetric), sumRates(nodes, "tyto_s3_received_bytes_total")
	clientBytes := writtenBytes + sumRates(nodes, "tyto_s3_sent_bytes_total")
	deviceBytes := cmp.Or(sumRates(hosts, "node_disk_written_bytes_total"), sumRates(nodes, "tyto_node_device_written_bytes_total"))
	c := &Counts{
		NodeCount: len(nodes), HostCount: len(hosts), CounterRates: map[string]float64{},
		HasShardChanges:             sumRates(nodes, shardChangeMetrics...) > 0,
		HasElections:                sumRates(nodes, electionsMetric) > 0,
		ChangeRates:                 computeChangeRates(nodes),
		SocketWritesPerRequest:      divide(sumRates(nodes, socketWritesMetric), requestRate),
		PacketsPerRequest:           divide(sumRates(hosts, packetMetrics...), requestRate),
		CPUMicroseconds:             divide(sumRates(nodes, cpuMetric)*1e6, requestRate),
		RPCBytesPerClientByte:       divide(sumRates(nodes, "tyto_rpc_sent_bytes_total"), clientBytes),
		CrossZoneBytesPerClientByte: divide(sumRates(nodes, "tyto_node_cross_zone_bytes_total"), clientBytes),
		DeviceBytesPerWrittenByte:   divide(deviceBytes, writtenBytes),
		BusiestByPackets:            findBusiestSource(hosts, packetMetrics...),
		BusiestBySocketWrites:       findBusiestSource(nodes, socketWritesMetric),
		BusiestByCPU:                findBusiestSource(nodes, cpuMetric),
	}
	var getRate float64
	for _, node := range nodes {
		c.ShardCount = max(c.ShardCount, node.ShardCount)
		for key, rate := range node.Rates {
			if rate > 0 {
				c.CounterRates[string(key)] += rate
			}
			if key.getName() == requestsMetric && slices.Contains([]string{"GetObject", "HeadObject"}, key.getLabel("operation")) {
				getRate += rate
			}
		}
	}
	c.addCalls(nodes, requestRate, getRate)
	return c
}

func (c *Counts) addCalls(nodes []sourceRates, requestRate, getRate float64) {
	c.CallsPerRequestByMethod = map[string]float64{}
	for index, node := range nodes {
		if single := nodes[index : index+1]; sumRates(single, callsMetric) == 0 {
			c.CallsPerGet += divide(sumRates(single, readHandlerMetrics...), getRate)
		}
		for key, rate := range node.Rates {
			if key.getName() != callsMetric || rate == 0 {
				continue
			}
			var callsPerGet float64
			if !slices.Contains(nonReadMethodIDs, key.getLabel("id")) {
				callsPerGet = divide(rate, getRate)
			}
			c.CallsPerGet += callsPerGet
			if key.getLabel("origin") == "remote" {
				c.RemoteCallsPerGet += callsPerGet
				c.CallsPerRequest += divide(rate, requestRate)
				c.CallsPerRequestByMethod[key.getLabel("method")+"/"+key.getLabel("id")] += divide(rate, requestRate)
			}
		}
	}
}

func (c *Counts) writeText(output io.Writer) {
	type figure struct {
		name  string
		value float64
	}
	writeLine := func(title string, figures []figure) {
		var parts []string
		for _, f := range figures {
			if f.value >= 0.005 {
				parts = append(parts, fmt.Sprintf("%.2f %s", f.value, f.name))
			}
		}
		if len(parts) > 0 {
			fmt.Fprintf(output, "    %s: %s\n", title, strings.Join(parts, ", "))
		}
	}
	var methods []figure
	for _, name := range slices.Sorted(maps.Keys(c.CallsPerRequestByMethod)) {
		methods = append(methods, figure{name, c.CallsPerRequestByMethod[name]})
	}
	fmt.Fprintf(output, "  metrics of %d nodes: %d shards, shard changes: %t, elections: %t\n", c.NodeCount, c.ShardCount, c.HasShardChanges, c.HasElections)
	fmt.Fprintf(output, "    %s\n", c.ChangeRates.format())
	writeLine("per GET", []figure{{"calls", c.CallsPerGet}, {"between nodes", c.RemoteCallsPerGet}})
	writeLine("per request", []figure{
		{"calls between nodes", c.CallsPerRequest}, {"socket writes", c.SocketWritesPerRequest}, {"packets", c.PacketsPerRequest}, {"µs CPU", c.CPUMicroseconds},
	})
	writeLine("calls per request", methods)
	writeLine("per client byte", []figure{{"bytes between nodes", c.RPCBytesPerClientByte}, {"across zones", c.CrossZoneBytesPerClientByte}})
	writeLine("per written byte", []figure{{"device bytes", c.DeviceBytesPerWrittenByte}})
	writeLine("busiest node over the mean", []figure{
		{"by packets", c.BusiestByPackets.RatioToMean}, {"by socket writes", c.BusiestBySocketWrites.RatioToMean}, {"by CPU", c.BusiestByCPU.RatioToMean},
	})
}
