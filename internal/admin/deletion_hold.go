package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"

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
	// Description tells the operator what ends the hold.
	Description string `json:"description,omitempty"`
}

// buildDeletionHold returns nil if snapshot has no hold.
func buildDeletionHold(snapshot *topology.Snapshot) *DeletionHold {
	if snapshot.DeletionHold == nil {
		return nil
	}
	hold := &DeletionHold{Epoch: snapshot.DeletionHold.Epoch}
	for _, node := range snapshot.DeletionHold.UnresolvedNodes {
		hold.Nodes = append(hold.Nodes, snapshot.FindNode(node).GetName())
	}
	hold.Description = fmt.Sprintf("Deleted objects free no space and lifecycle rules are paused, because the former journal stores of %s may hold writes that the cluster has "+
		"continued without. Start those nodes with their disks, decommission them, or give the writes up with 'tyto release-hold'.",
		strings.Join(hold.Nodes, ", "))
	return hold
}

func (s *server) releaseDeletionHold(request *http.Request, hold DeletionHold) (struct{}, error) {
	return struct{}{}, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: hold.Epoch}})
}

// ReleaseDeletionHold ends hold, which is that of a Status. It fails if the cluster has another hold by now.
func (c Client) ReleaseDeletionHold(ctx context.Context, hold *DeletionHold) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPost, "/v1/release-hold", hold)
	return err
}
