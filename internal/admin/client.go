package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

const (
	// checkedPathPrefix precedes the path of a request with clusterIDHeader. A server that would ignore the header answers 404.
	checkedPathPrefix = "/checked"
	// clusterPath has no effect besides the check of the cluster ID.
	clusterPath = "/v1/cluster"
)

// Client calls the admin API of one node.
type Client struct {
	// Endpoint is the URL of the node's admin port.
	Endpoint string
	// Token is the cluster's join token.
	Token string
	// ClusterID, if not empty, makes a node of any other cluster refuse the requests, or not receive them.
	ClusterID string
}

// callJSON sends input as JSON and decodes the response.
func callJSON[Output any](ctx context.Context, client Client, method, path string, input any) (Output, error) {
	var output Output
	body, err := json.Marshal(input)
	if err != nil {
		return output, err
	}
	response, err := client.Fetch(ctx, method, path, body)
	if err != nil {
		return output, err
	}
	return output, json.Unmarshal(response, &output)
}

// Fetch sends an authenticated request, and returns the body of a successful response.
func (c Client) Fetch(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	response, err := c.openResponse(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(response)
}

// openResponse is Fetch for a body that the caller reads and closes.
func (c Client) openResponse(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	// A shared transport keeps the connection of a cancelled request, and the server may have timed it
	// out by the time a POST, which is never retried, picks it up.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if c.ClusterID != "" && strings.HasPrefix(path, "/v1/") {
		path = checkedPathPrefix + path
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Endpoint, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(UserName, DerivePassword(c.Token))
	if c.ClusterID != "" {
		request.Header.Set(clusterIDHeader, c.ClusterID)
	}
	client := http.Client{Transport: transport}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%s: %s (HTTP %d)", c.Endpoint, bytes.TrimSpace(message), response.StatusCode)
}

// CheckStarted returns nil if the node has opened its disks and serves the admin API. /livez answers before that.
func (c Client) CheckStarted(ctx context.Context) error {
	_, err := c.Fetch(ctx, http.MethodGet, clusterPath, nil)
	return err
}

// CheckReady returns nil if the node can serve S3 requests.
func (c Client) CheckReady(ctx context.Context) error {
	_, err := c.Fetch(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// CheckCluster returns nil if c.ClusterID is empty, or is that of the node's cluster.
func (c Client) CheckCluster(ctx context.Context) error {
	if c.ClusterID == "" {
		return nil
	}
	_, err := c.Fetch(ctx, http.MethodGet, clusterPath, nil)
	return err
}

// GetStatus returns the status of the cluster.
func (c Client) GetStatus(ctx context.Context) (*Status, error) {
	return callJSON[*Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// CreateKey creates an access key, which every node that is up accepts when the call returns.
func (c Client) CreateKey(ctx context.Context, options KeyOptions) (Key, error) {
	return callJSON[Key](ctx, c, http.MethodPost, "/v1/keys", options)
}

// ListKeys returns the access keys without their secrets.
func (c Client) ListKeys(ctx context.Context) ([]Key, error) {
	return callJSON[[]Key](ctx, c, http.MethodGet, "/v1/keys", nil)
}

// SetGrants replaces the grants of an access key. No node uses the earlier ones when the call returns.
func (c Client) SetGrants(ctx context.Context, accessKey string, grants []string) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, "/v1/keys/"+url.PathEscape(accessKey)+"/grants", grants)
	return err
}

// RevokeKey deletes an access key, which every node that is up refuses when the call returns.
func (c Client) RevokeKey(ctx context.Context, accessKey string, assumesRemovedNodesStopped bool) error {
	path := fmt.Sprintf("/v1/keys/%s?assume_removed_nodes_stopped=%t", url.PathEscape(accessKey), assumesRemovedNodesStopped)
	_, err := c.Fetch(ctx, http.MethodDelete, path, nil)
	return err
}

// InjectFault injects a fault into the node, which must run with --fault-injection.
func (c Client) InjectFault(ctx context.Context, fault Fault) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPost, "/v1/fault", fault)
	return err
}
