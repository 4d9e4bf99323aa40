package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// DeletionHold says that the cluster frees no space of older extents, because journal stores that it has continued
// without may reference them.
type DeletionHold struct {
	// Epoch identifies the hold.
	Epoch uint32 `json:"epoch"`
	// Nodes are the names of the nodes with those stores.
	Nodes []string `json:"nodes"`
	// RunningNodes are those of Nodes that send heartbeats.
	RunningNodes []string `json:"running_nodes,omitempty"`
	// RawBytes is the size of all copies of the extents that the hold covers. It bounds the space that its end frees.
	RawBytes uint64 `json:"raw_bytes"`
	// Description tells the operator what ends the hold.
	Description string `json:"description,omitempty"`
}

// addDeletionHold adds the hold of snapshot, if it has one.
func (s *Status) addDeletionHold(snapshot *topology.Snapshot, reports *control.ReportsResponse) {
	if snapshot.DeletionHold == nil {
		return
	}
	hold := &DeletionHold{Epoch: snapshot.DeletionHold.Epoch}
	for _, node := range snapshot.DeletionHold.UnresolvedNodes {
		name := snapshot.FindNode(node).GetName()
		hold.Nodes = append(hold.Nodes, name)
		if reports.Heartbeats[node] != nil {
			hold.RunningNodes = append(hold.RunningNodes, name)
		}
	}
	s.DeletionHold = hold
	s.setHeldBytes(0)
}

// setHeldBytes completes the description of the hold, if there is one.
func (s *Status) setHeldBytes(rawBytes uint64) {
	hold := s.DeletionHold
	if hold == nil {
		return
	}
	hold.RawBytes = rawBytes
	hold.Description = fmt.Sprintf("Deleted objects free no space and lifecycle rules are paused, because the former journal stores of %s "+
		"may hold writes that the cluster has continued without. ", strings.Join(hold.Nodes, ", "))
	if rawBytes > 0 {
		hold.Description += fmt.Sprintf("The hold keeps %s (%d bytes) on the disks, of live and deleted objects. ", humanize.IBytes(rawBytes), rawBytes)
	}
	if len(hold.RunningNodes) > 0 {
		hold.Description += fmt.Sprintf("Running, but without a proof from the former store: %s. "+
			"If its disk is lost or was replaced, the hold does not end by itself. ", strings.Join(hold.RunningNodes, ", "))
	}
	hold.Description += "Start those nodes with their disks, decommission them, or give the writes up with 'tyto release-hold --confirm'."
	s.Findings.ensureFinding(causeDeletionHold).Action = hold.Description
}

func (s *server) releaseDeletionHold(request *http.Request, hold DeletionHold) (struct{}, error) {
	return struct{}{}, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: hold.Epoch}})
}

// ReleaseDeletionHold ends hold, which is that of a Status. It fails if the cluster has another hold by now.
func (c Client) ReleaseDeletionHold(ctx context.Context, hold *DeletionHold) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPost, "/v1/release-hold", hold)
	return err
}
