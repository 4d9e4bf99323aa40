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

// ReadRequestResult returns the size, ETag, time and checksum of the version of key that the command with requestID
// stored. It returns nil if no such command has succeeded, or if the shard has evicted its result.
func (c *Client) ReadRequestResult(ctx context.Context, bucketName, key string, requestID []byte) (*metadata.Object, error) {
	response, err := c.readByName(ctx, bucketName, key, &metadata.ReadRequest{Query: metadata.Query_QUERY_REQUEST_RESULT, RequestId: requestID})
	return response.GetCompleted(), err
}
