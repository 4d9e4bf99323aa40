package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// DrainProgress is what a node that is being decommissioned still holds.
type DrainProgress struct {
	Voters  int    `json:"voters"`
	Extents uint64 `json:"extents"`
	// LacksVoterTarget is true while no running node of the zone can take one of the voters.
	LacksVoterTarget bool `json:"lacks_voter_target"`
	// Reasons say what else the node waits for, and what ends each wait.
	Reasons []string `json:"reasons,omitempty"`
	// Removed is true once the node is no longer part of the cluster.
	Removed bool `json:"removed"`
	// Cancelled is true if the node is no longer draining.
	Cancelled bool            `json:"cancelled"`
	NodeID    topology.NodeID `json:"node_id"`
}

// Decommission starts to move a node's voters and extents to other nodes, and removes the node if
// it holds nothing. The caller repeats it until the node is removed, with the NodeID of the first result
// in place of 0. Such a call starts nothing, so it cannot undo a cancellation or drain a new node of that name.
func (c Client) Decommission(ctx context.Context, name string, id topology.NodeID) (DrainProgress, error) {
	return callJSON[DrainProgress](ctx, c, http.MethodPost, fmt.Sprintf("/v1/decommission/%s?node_id=%d", url.PathEscape(name), id), nil)
}

// CancelDecommission lets a draining node take voters and extents again.
func (c Client) CancelDecommission(ctx context.Context, name string) error {
	_, err := c.Fetch(ctx, http.MethodDelete, "/v1/decommission/"+url.PathEscape(name), nil)
	return err
}

func (s *server) findRequestedNode(request *http.Request) (*topology.Node, error) {
	reports, err := getReports(request.Context(), s.Backend)
	if err != nil {
		return nil, err
	}
	node := reports.Map.FindNodeByName(request.PathValue("name"))
	if node == nil {
		return nil, &control.RefusalError{Reason: fmt.Sprintf("the cluster has no node named %q", request.PathValue("name"))}
	}
	return node, nil
}

// startDrain returns the ID of the node, and starts to drain it unless the request has that ID.
func (s *server) startDrain(request *http.Request) (topology.NodeID, error) {
	id, err := strconv.ParseUint(cmp.Or(request.URL.Query().Get("node_id"), "0"), 10, 32)
	if err != nil {
		return 0, &control.RefusalError{Reason: "node_id: " + err.Error()}
	} else if id != 0 {
		return topology.NodeID(id), nil
	}
	node, err := s.findRequestedNode(request)
	if err != nil {
		return 0, err
	}
	// The change returns when the nodes that are up know of it, so none adds an extent after the scan.
	return node.Id, s.changeNode(request, node, &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: node.Id}})
}

// changeNode makes change unless a decommission has started or was cancelled since node was read.
func (s *server) changeNode(request *http.Request, node *topology.Node, change *control.ChangeRequest) error {
	change.ExpectedChangeCount = new(node.DrainChangeCount)
	return s.changeMap(request, change)
}

func (s *server) decommissionNode(request *http.Request, _ struct{}) (progress DrainProgress, err error) {
	id, err := s.startDrain(request)
	if err != nil {
		return progress, err
	}
	reports, err := getReports(request.Context(), s.Backend)
	if err != nil {
		return progress, err
	}
	node := topology.NewSnapshot(reports.Map).FindNode(id)
	if !node.GetDraining() {
		return DrainProgress{NodeID: id, Removed: node == nil, Cancelled: node != nil}, nil
	}
	summary, err := getSummary(request.Context(), s.Backend, reports)
	progress = DrainProgress{NodeID: id, Voters: control.CountVoters(reports.Map, id), Extents: summary.GetDrainingReplicaCounts()[id]}
	progress.LacksVoterTarget = lacksVoterTarget(reports, node)
	if count := summary.GetDrainingLastCopyCounts()[id]; count > 0 {
		return progress, &control.RefusalError{Reason: fmt.Sprintf(
			"node %s is down or has a failed disk, and may have the only copy of objects in %d extents: "+
				"start every node that is down, restore every failed disk that you can, and repeat the command after a minute. "+
				"An object that cannot be read now may need only one of them. If the refusal remains, run this command for every node "+
				"that is gone for good, and delete only the objects that 'tyto lost' then lists as lost", node.Name, count)}
	}
	progress.Reasons = listDrainReasons(reports, node, summary, err == nil)
	isCurrent := err == nil && summary.MapVersion >= reports.Map.Version
	if !isCurrent || progress.Voters > 0 || progress.Extents > 0 || findUnresolvedState(reports, node, summary) != "" {
		return progress, nil
	}
	progress.Removed = true
	return progress, s.changeNode(request, node, &control.ChangeRequest{Change: &control.ChangeRequest_RemoveNode{RemoveNode: node.Id}})
}

// lacksVoterTarget reports whether a shard has a voter on node that no running node of its zone can take.
func lacksVoterTarget(reports *control.ReportsResponse, node *topology.Node) bool {
	return slices.ContainsFunc(reports.Map.Shards, func(shard *topology.Shard) bool {
		return slices.Contains(shard.Voters, node.StoreId) && !slices.ContainsFunc(reports.Map.Nodes, func(target *topology.Node) bool {
			return target.Zone == node.Zone && target.StoreId != 0 && !target.Draining &&
				reports.Heartbeats[target.Id] != nil && !slices.Contains(shard.Voters, target.StoreId)
		})
	})
}

func (s *server) cancelDecommission(request *http.Request, _ struct{}) (struct{}, error) {
	node, err := s.findRequestedNode(request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.changeNode(request, node, &control.ChangeRequest{Change: &control.ChangeRequest_UndrainNode{UndrainNode: node.Id}})
}
