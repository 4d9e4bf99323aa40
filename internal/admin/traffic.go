package admin

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// TrafficReport is what one node learns by asking all others directly. Unlike a Status, it needs no controller.
type TrafficReport struct {
	ClusterID string `json:"cluster_id"`
	// Node is the name of the node that has asked.
	Node string `json:"node"`
	// UnixMilliseconds is when it has asked.
	UnixMilliseconds int64 `json:"unix_milliseconds"`
	// Nodes are those of its cluster map.
	Nodes []NodeTraffic `json:"nodes"`
	// Findings is empty if every node has answered.
	Findings findingList `json:"findings"`
}

// NodeTraffic has the cumulative counters of a node, which the console turns into rates.
type NodeTraffic struct {
	Name    string `json:"name"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	// Traffic is nil if the node has not answered.
	Traffic *control.Traffic `json:"traffic"`
}

func (s *server) getTraffic(request *http.Request, _ struct{}) (*TrafficReport, error) {
	client, err := s.Backend.GetControlClient()
	if err != nil {
		return nil, err
	}
	inspector, err := s.Backend.GetInspector()
	if err != nil {
		return nil, err
	}
	snapshot, startTime := inspector.View.Snapshot(), time.Now()
	report := buildTrafficReport(snapshot, inspector.View.SelfID(), client.CollectTraffic(request.Context(), snapshot.Nodes))
	report.UnixMilliseconds = startTime.UnixMilli()
	return report, nil
}

func buildTrafficReport(snapshot *topology.Snapshot, self topology.NodeID, trafficByName map[string]*control.Traffic) *TrafficReport {
	report := &TrafficReport{ClusterID: snapshot.ClusterId, Node: snapshot.FindNode(self).GetName(), Findings: findingList{}}
	var silentNames []string
	hasAnswered := make(map[topology.NodeID]bool)
	for _, node := range snapshot.Nodes {
		report.Nodes = append(report.Nodes, NodeTraffic{Name: node.Name, Zone: node.Zone, Address: node.Address, Traffic: trafficByName[node.Name]})
		if hasAnswered[node.Id] = trafficByName[node.Name] != nil; !hasAnswered[node.Id] {
			silentNames = append(silentNames, node.Name)
		}
	}
	if len(silentNames) == 0 {
		return report
	}
	slices.Sort(silentNames)
	cause := causeSilentNodes
	if count := countShardsWithoutMajority(snapshot.Shards, hasAnswered); count > 0 {
		scope := "requests"
		if count < len(snapshot.Shards) {
			scope = "some keys"
		}
		cause = causeNoMajority
		report.Findings.setTitle(cause, "Node %s reaches only %d of %d nodes, and cannot serve %s", report.Node, len(trafficByName), len(snapshot.Nodes), scope)
	} else {
		report.Findings.setTitle(cause, "%s not answer node %s", formatNodes(silentNames, "does", "do"), report.Node)
	}
	report.Findings.addDetail(cause, "no answer from %s", strings.Join(silentNames, ", "))
	return report
}
