package control

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Traffic is collected on demand and not in heartbeats, so it costs nothing while nobody watches.
var trafficMethod = rpc.NewMethod[rpc.Empty, Traffic](0x0410, rpc.ClassMetadata)

// trafficTimeout is also the time after which the console shows a node as silent.
const trafficTimeout = 1500 * time.Millisecond

// ServeTraffic answers other nodes with a summary of gatherer's metrics, and with adminAddress.
func ServeTraffic(transport *rpc.Transport, gatherer prometheus.Gatherer, adminAddress string) {
	trafficMethod.Handle(transport, func(context.Context, rpc.Peer, *rpc.Empty) (*Traffic, error) {
		traffic, err := summarizeTraffic(gatherer)
		traffic.AdminAddress = adminAddress
		return traffic, err
	})
}

// isServerError excludes 501, which is the correct answer to a request for an unsupported feature.
func isServerError(status string) bool { return strings.HasPrefix(status, "5") && status != "501" }

func summarizeTraffic(gatherer prometheus.Gatherer) (*Traffic, error) {
	families, err := gatherer.Gather()
	traffic := &Traffic{}
	totals := map[string]*float64{
		"tyto_s3_requests_total":               &traffic.Requests,
		"tyto_s3_sent_bytes_total":             &traffic.SentBytes,
		"tyto_s3_received_bytes_total":         &traffic.ReceivedBytes,
		"tyto_coherence_lease_hits_total":      &traffic.LeaseHits,
		"tyto_coherence_validated_reads_total": &traffic.ValidatedReads,
		"tyto_extent_fetched_bytes_total":      &traffic.FetchedBytes,
	}
	for _, family := range families {
		for _, metric := range family.Metric {
			if total := totals[family.GetName()]; total != nil {
				*total += metric.Counter.GetValue()
			}
			for _, label := range metric.Label {
				switch {
				case family.GetName() == "tyto_s3_requests_total" && label.GetName() == "status" && isServerError(label.GetValue()):
					traffic.ServerErrors += metric.Counter.GetValue()
				case family.GetName() == "tyto_s3_request_duration_seconds" && label.GetName() == "operation":
					histogram := &LatencyHistogram{Operation: label.GetValue()}
					for _, bucket := range metric.Histogram.Bucket {
						histogram.UpperBounds = append(histogram.UpperBounds, bucket.GetUpperBound())
						histogram.CumulativeCounts = append(histogram.CumulativeCounts, bucket.GetCumulativeCount())
					}
					traffic.Latencies = append(traffic.Latencies, histogram)
				}
			}
		}
	}
	return traffic, err
}

// CollectTraffic returns the traffic of each of nodes that answers promptly, by name.
func (c *Client) CollectTraffic(ctx context.Context, nodes []*topology.Node) map[string]*Traffic {
	ctx, cancel := context.WithTimeout(ctx, trafficTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	collected := map[string]*Traffic{}
	for _, node := range nodes {
		calls.Go(func() {
			if traffic, err := trafficMethod.CallNode(ctx, c.transport, node.Id, node.Address, &rpc.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				collected[node.Name] = traffic
			}
		})
	}
	calls.Wait()
	return collected
}
