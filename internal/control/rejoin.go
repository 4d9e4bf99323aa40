package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Rejoin returns the map of the member at address, for a node that leaves the superseded incarnation of oldMap.
// The cluster first revokes the access keys that oldMap lists as revoked.
func (j *Joiner) Rejoin(ctx context.Context, address string, registration *Registration, oldMap *topology.Map) (*topology.Map, error) {
	callContext, cancel := context.WithTimeout(ctx, joinTimeout+operatorTimeout)
	defer cancel()
	request := &JoinRequest{Registration: registration, Seeds: j.seeds, AcceptsPages: true, RevokedAccessKeys: oldMap.RevokedAccessKeys}
	response, err := joinMethod.Call(callContext, j.transport, address, request)
	if err != nil {
		return nil, err
	}
	if response.Refusal != "" {
		return nil, &RefusalError{Reason: response.Refusal}
	}
	clusterMap, err := receiveMap(ctx, j.transport, nil, response.Map, response.MapOffer)
	if err == nil && clusterMap.FindNodeByName(registration.Name) == nil {
		return nil, fmt.Errorf("the map from %s does not list node %q", address, registration.Name)
	}
	return clusterMap, err
}

// repeatRevocations revokes those of ids that the cluster has. A revocation that is stored but unconfirmed suffices,
// because the nodes that could confirm it may be waiting to rejoin.
func (c *Client) repeatRevocations(ctx context.Context, ids []string) error {
	if len(ids) == 0 || failpoint.IsEnabled("rejoin-without-revocations") {
		return nil
	}
	reports, err := c.GetReports(ctx)
	if err != nil {
		return err
	}
	for _, key := range reports.Map.AccessKeys {
		if !slices.Contains(ids, key.Id) {
			continue
		}
		err := c.ChangeMap(ctx, &ChangeRequest{Change: &ChangeRequest_RevokeAccessKey{RevokeAccessKey: key.Id}})
		if err != nil && !errors.Is(err, errRevocationUnconfirmed) && !errors.Is(err, errFloorUnconfirmed) {
			return fmt.Errorf("revoke access key %q: %w", key.Id, err)
		}
	}
	return nil
}
