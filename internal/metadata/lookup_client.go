package metadata

import "context"

// lookupClient caches no records, so every lookup goes to the leader.
type lookupClient struct{}

func newLookupClient(*Client, ClientConfig) *lookupClient { return &lookupClient{} }

func (*lookupClient) close() {}

// GetObject returns the current version of key, which must not be modified.
func (c *Client) GetObject(ctx context.Context, bucketName, key string) (*Object, error) {
	return c.ReadObject(ctx, bucketName, key)
}
