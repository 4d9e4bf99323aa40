package node

import (
	"context"
	"errors"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// DefaultDrainDelay exceeds three failed health checks at intervals of 2 s, the default of HAProxy.
	DefaultDrainDelay = 7 * time.Second
	// maxAcceptDelay is how long a starting node leaves S3 connections in the listener's queue. A node that is
	// not ready by then answers 503, so that no client waits for an answer indefinitely.
	maxAcceptDelay    = 3 * time.Second
	readyPollInterval = 10 * time.Millisecond
	// maxUnreadyHeartbeats, about 30 s, is how long a started node waits for every shard to have a leader.
	maxUnreadyHeartbeats = 75
)

// errNoLeaderYet fails the health check of a node that already serves the other shards.
var errNoLeaderYet = errors.New("has no leader yet")

// serveS3 accepts connections once the node is ready. A load balancer that only checks the port, or has not noticed
// the restart, sends requests before that.
func (n *Node) serveS3(ctx context.Context) error {
	for deadline := time.Now().Add(maxAcceptDelay); n.CheckReady() != nil && !n.isStopping.Load() && time.Now().Before(deadline); {
		if !clock.Sleep(ctx, readyPollInterval) {
			return nil
		}
	}
	return n.s3Server.Serve(n.config.S3Listener)
}

// Drain fails the health checks and serves on for delay, so that load balancers stop sending requests before Stop
// closes the port. Each response asks its client to reconnect. A node that refuses every request returns at once.
func (n *Node) Drain(delay time.Duration) {
	err := n.CheckReady()
	wasServing := err == nil || errors.Is(err, errNoLeaderYet)
	n.s3Server.DisableKeepAlive()
	n.isStopping.Store(true)
	if wasServing && delay > 0 {
		n.logger.Info("draining the S3 port", "delay", delay)
		clock.Sleep(n.ctx, delay)
	}
}
