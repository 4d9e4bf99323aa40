package client

import (
	"context"
	"math/rand/v2"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// FindExtentHint returns a possibly outdated row of id, or nil. It makes one call within the zone, where GetExtent
// needs the leader and a round of its majority.
func (c *Client) FindExtentHint(ctx context.Context, id extent.ID) *extent.Row {
	address := c.chooseNearbyVoter(keys.EncodeExtent(uint64(id)))
	if address == "" {
		return nil
	}
	response, err := metadata.ExtentHintMethod.Call(ctx, c.transport, address, &metadata.ReadRequest{ExtentId: uint64(id)})
	if err != nil {
		return nil
	}
	version, payload, err := metadata.DecodeNumbered(response.Value)
	if err != nil {
		return nil
	}
	row, _ := table.DecodeExtent(payload, version) // GetExtent reports what is wrong with a row.
	return row
}

// chooseNearbyVoter returns the address of this node if it is a voter for key, else of a reachable one in its zone, else "".
func (c *Client) chooseNearbyVoter(key []byte) (address string) {
	snapshot := c.view.Snapshot()
	if !snapshot.Supports(topology.FeatureErasureCoding) {
		return ""
	}
	self, candidateCount := snapshot.FindNode(c.view.SelfID()), 0
	for _, voter := range snapshot.FindShard(key).GetVoters() {
		node := snapshot.FindNode(topology.GetStoreNode(voter))
		if node == nil || node.Zone != self.GetZone() {
			continue
		}
		if node == self {
			return c.transport.Address()
		}
		if next := c.view.GetAddress(node.Id); c.view.GetDowntime(node.Id) == 0 && c.transport.IsReachable(next) {
			if candidateCount++; rand.IntN(candidateCount) == 0 {
				address = next
			}
		}
	}
	return address
}
