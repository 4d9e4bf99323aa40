package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// DrainProgress is what a node that is being decommissioned still holds.
type DrainProgress struct {
	Voters  int    `json:"voters"`
	Extents uint64 `json:"extents"`
	// Removed is true once the node is no longer part of the cluster.
	Removed bool `json:"removed"`
}

// Decommission starts to move a node's voters and extents to other nodes, and removes the node if
// it holds nothing. The caller repeats it until the node is removed.
func (c Client) Decommission(ctx context.Context, name string) (DrainProgress, error) {
	return callJSON[DrainProgress](ctx, c, http.MethodPost, "/v1/decommission/"+url.PathEscape(name), nil)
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

func (s *server) decommissionNode(request *http.Request, _ struct{}) (progress DrainProgress, err error) {
	node, err := s.findRequestedNode(request)
	if err != nil {
		return progress, err
	}
	// The change returns when the nodes that are up know of it, so none adds an extent after the scan.
	if err := s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: node.Id}}); err != nil {
		return progress, err
	}
	reports, err := getReports(request.Context(), s.Backend)
	if err != nil {
		return progress, err
	}
	summary, err := getSummary(request.Context(), s.Backend, reports)
	progress = DrainProgress{Voters: control.CountVoters(reports.Map, node.Id), Extents: summary.GetDrainingReplicaCounts()[node.Id]}
	if count := summary.GetDrainingLastCopyCounts()[node.Id]; count > 0 {
		return progress, &control.RefusalError{Reason: fmt.Sprintf(
			"node %s is down or has a failed disk, and may have the only copy of objects in %d extents: "+
				"bring it back with its disks, or delete the objects that cannot be read, and repeat the command", node.Name, count)}
	}
	if isCurrent := err == nil && summary.MapVersion >= reports.Map.Version; !isCurrent || progress.Voters > 0 || progress.Extents > 0 {
		return progress, nil
	}
	progress.Removed = true
	return progress, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_RemoveNode{RemoveNode: node.Id}})
}

func (s *server) cancelDecommission(request *http.Request, _ struct{}) (struct{}, error) {
	node, err := s.findRequestedNode(request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_UndrainNode{UndrainNode: node.Id}})
}
