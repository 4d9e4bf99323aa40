package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
)

// GetAdminClient returns a client of node's admin API.
func (c *Cluster) GetAdminClient(node Node) admin.Client {
	return admin.Client{Endpoint: node.AdminEndpoint, Token: c.Token}
}

// WaitUntilReady waits until the target nodes can serve S3 requests.
func (c *Cluster) WaitUntilReady(ctx context.Context, target string) error {
	nodes, err := c.findNodes(target)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	pending := nodes
	return waitUntil(ctx, startTimeout, func() error {
		for _, node := range nodes {
			if err := c.checkRunning(node.Name); err != nil && (target == node.Name || !c.isRemoved(node.Name)) {
				return err
			}
		}
		for ; len(pending) > 0; pending = pending[1:] {
			if err := c.GetAdminClient(*pending[0]).CheckReady(ctx); err != nil && !c.isRemoved(pending[0].Name) {
				return fmt.Errorf("node %s is not ready: %w", pending[0].Name, err)
			}
		}
		return nil
	})
}

// FindAdminClient returns a client of a node that is in contact with the controller. All nodes
// are asked at once, because a paused node never answers.
func (c *Cluster) FindAdminClient(ctx context.Context) (admin.Client, error) {
	return c.probeNodes(ctx, "reaches the controller", func(client admin.Client, ctx context.Context) error {
		_, err := client.ListKeys(ctx)
		return err
	})
}

// FindLiveAdminClient returns a client of any node that has opened its disks, for commands that need no controller.
func (c *Cluster) FindLiveAdminClient(ctx context.Context) (admin.Client, error) {
	return c.probeNodes(ctx, "has started", admin.Client.CheckStarted)
}

// probeNodes returns a client of the first node that passes probe. condition describes probe in the error.
func (c *Cluster) probeNodes(ctx context.Context, condition string, probe func(admin.Client, context.Context) error) (admin.Client, error) {
	nodes, err := c.findNodes(AllNodes)
	if err != nil {
		return admin.Client{}, err
	}
	// A node takes up to 8 s to give up on the controller and find the absent voters.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	type result struct {
		client admin.Client
		err    error
	}
	results := make(chan result, len(nodes))
	for _, node := range nodes {
		go func() {
			client := c.GetAdminClient(*node)
			results <- result{client, probe(client, ctx)}
		}()
	}
	var lastErr error
	for range nodes {
		answer := <-results
		if answer.err == nil {
			return answer.client, nil
		}
		if lastErr == nil || !errors.Is(answer.err, context.DeadlineExceeded) {
			lastErr = answer.err
		}
	}
	return admin.Client{}, fmt.Errorf("no node of the cluster in %s %s: %w", c.Directory, condition, lastErr)
}

// GetStatus returns the status of the cluster, from any node that can give it.
func (c *Cluster) GetStatus(ctx context.Context) (*admin.Status, error) {
	client, err := c.FindAdminClient(ctx)
	if err != nil {
		return nil, err
	}
	return client.GetStatus(ctx)
}
