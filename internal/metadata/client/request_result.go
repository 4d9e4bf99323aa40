package client

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// SupportsRequestIDs reports whether Conditions.request_id may be set.
func (c *Client) SupportsRequestIDs() bool {
	return c.view.Snapshot().Supports(topology.FeatureRequestIDs)
}

// ReadCallResult returns the result of the call that conditions identify, or nil if the shard of key has none.
func (c *Client) ReadCallResult(
	ctx context.Context, bucketName, key string, conditions *metadata.Conditions,
) (*metadata.CallResult, error) {
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_REQUEST_RESULT, RequestId: conditions.RequestId, CallId: conditions.CallId}
	response, err := c.readByName(ctx, bucketName, key, request)
	if success := response.GetCompleted(); success != nil {
		return &metadata.CallResult{Version: success, HasFirstAttempt: true}, err
	}
	return response.GetCallResult(), err
}

// StoreCallResult decides the call that conditions identify, or returns ErrCallDecided. It needs Conditions.stores_result.
func (c *Client) StoreCallResult(
	ctx context.Context, bucketName, key string, conditions *metadata.Conditions, result *metadata.CallResult,
) error {
	return c.commitByName(ctx, bucketName, key, &metadata.Command{
		Operation: metadata.Operation_OPERATION_STORE_CALL_RESULT, Conditions: conditions, Value: metadata.EncodeRecord(result),
		GatewayTime: c.clock.Wall().UnixMilli(),
	})
}
