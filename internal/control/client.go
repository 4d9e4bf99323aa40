// Package control manages the cluster map. The leader of the root shard is the controller: it
// registers nodes and disks, observes liveness, and tells shard leaders which voters and leaders to
// move. Every node runs an Agent that reports to it. No S3 request depends on the controller.
package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	heartbeatMethod = rpc.NewMethod[HeartbeatRequest, HeartbeatResponse](0x0401, rpc.ClassControl).WithRetiredCallers()
	joinMethod      = rpc.NewMethod[JoinRequest, JoinResponse](0x0402, rpc.ClassJoin)
	changeMethod    = rpc.NewMethod[ChangeRequest, ChangeResponse](0x0403, rpc.ClassMetadata).WithRetiredCallers()
	discoveryMethod = rpc.NewMethod[DiscoveryRequest, DiscoveryResponse](0x0420, rpc.ClassMetadata).WithRetiredCallers()
	reportsMethod   = rpc.NewMethod[ReportsRequest, ReportsResponse](0x0404, rpc.ClassMetadata).WithRetiredCallers()
)

const operatorTimeout = 6 * time.Second

// Client calls the controller, wherever it currently runs.
type Client struct {
	transport *rpc.Transport
	view      *topology.View
	metadata  *metadataclient.Client
}

// NewClient returns a client that finds the controller through metadataClient.
func NewClient(transport *rpc.Transport, view *topology.View, metadataClient *metadataclient.Client) *Client {
	return &Client{transport: transport, view: view, metadata: metadataClient}
}

func callController[Request any, Response interface{ GetOutcome() *Outcome }](
	ctx context.Context, client *Client, timeout time.Duration, request Request,
	call func(context.Context, *rpc.Transport, string, Request) (Response, error),
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = client.metadata.CallLeader(ctx, nil, func(ctx context.Context, address string, _ topology.ShardID) (err error) {
		if response, err = call(ctx, client.transport, address, request); err == nil && response.GetOutcome().GetNotController() &&
			!response.GetOutcome().GetIsRevocationUnconfirmed() {
			return metadata.ErrNotLeader
		}
		return err
	})
	if err != nil {
		return response, fmt.Errorf("the root shard has no reachable leader: %w", err)
	}
	if response.GetOutcome().GetIsRevocationUnconfirmed() {
		return response, errRevocationUnconfirmed
	}
	if reason := response.GetOutcome().GetRefusal(); reason != "" {
		return response, &RefusalError{Reason: reason}
	}
	return response, nil
}

var errNotController = errors.New("this node does not lead the root shard")

var errRevocationUnconfirmed = errors.New("the revocation is stored, and the nodes that are up refuse the key, but " + unconfirmedRevocationReason)

const unconfirmedRevocationReason = "no majority of the storage nodes has confirmed it: " +
	"nodes that are running but cut off may accept the key until they reach the controller; " +
	"nodes that were decommissioned while no majority was up still count, unless --assume-removed-nodes-stopped is given"

// buildOutcome converts the error of a controller's handler. Any failure but a refusal makes the
// caller look for the controller again.
func buildOutcome(err error) *Outcome {
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal {
		return &Outcome{Refusal: refusal.Reason}
	}
	return &Outcome{NotController: err != nil, IsRevocationUnconfirmed: errors.Is(err, errRevocationUnconfirmed)}
}

// GetReports returns the map and the last heartbeat of every node that is up.
func (c *Client) GetReports(ctx context.Context) (*ReportsResponse, error) {
	heartbeats := map[topology.NodeID]*HeartbeatRequest{}
	for request := (&ReportsRequest{AcceptsPages: true}); ; {
		response, err := callController(ctx, c, operatorTimeout, request, reportsMethod.Call)
		if err != nil {
			return nil, err
		}
		maps.Copy(heartbeats, response.Heartbeats)
		if request.FirstNode = response.NextNode; response.NextNode == 0 {
			response.Heartbeats = heartbeats
			response.Map, err = receiveMap(ctx, c.transport, c.view, response.Map, response.MapOffer)
			return response, err
		}
	}
}

// ChangeMap applies change, and waits briefly until the nodes that are up have the new map. A revocation or a change
// of grants succeeds only once every shard has it.
func (c *Client) ChangeMap(ctx context.Context, change *ChangeRequest) error {
	if change.GetSetGrants() != nil {
		return c.changeGrants(ctx, change)
	}
	isKeyKnown := false
	if id := change.GetRevokeAccessKey(); id != "" {
		reports, err := c.GetReports(ctx)
		if err != nil {
			return err
		}
		isKeyKnown = slices.ContainsFunc(reports.Map.AccessKeys, func(key *topology.AccessKey) bool { return key.Id == id })
	}
	_, err := callController(ctx, c, operatorTimeout, change, changeMethod.Call)
	_, isRefusal := errors.AsType[*RefusalError](err)
	// A repeated revocation is refused, and is confirmed too, because the first attempt may have failed here.
	if change.GetRevokeAccessKey() != "" && (err == nil || isRefusal) {
		if err := c.confirmRevocations(ctx); err != nil {
			if !isKeyKnown {
				return fmt.Errorf("access key %q does not exist; if it was revoked earlier, %w", change.GetRevokeAccessKey(), err)
			}
			return err
		}
	}
	if isRefusal && isKeyKnown {
		return nil // An earlier attempt, whose reply was lost, has revoked the key.
	}
	if errors.Is(err, errRevocationUnconfirmed) && !isKeyKnown {
		return fmt.Errorf("access key %q does not exist; if it was revoked earlier, %s", change.GetRevokeAccessKey(), unconfirmedRevocationReason)
	}
	return err
}

func (c *Client) sendHeartbeat(ctx context.Context, request *HeartbeatRequest) (*HeartbeatResponse, error) {
	request.AcceptsPages = true
	response, err := callController(ctx, c, heartbeatTimeout, request, heartbeatMethod.Call)
	if err == nil {
		response.Map, err = receiveMap(ctx, c.transport, c.view, response.Map, response.MapOffer)
	}
	return response, err
}
