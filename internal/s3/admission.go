package s3

import (
	"io"
	"net/http"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// maxActiveRequests bounds the requests of one controller in any state, and with them their memory.
	maxActiveRequests = 16384
	// A low memory limit admits one read and one write for each bytesPerRequestPair. The live heap is measured too late for a burst.
	bytesPerRequestPair = 384 << 10
	// minActiveRequests are admitted by one controller even while memory is exhausted, which something else may have caused.
	minActiveRequests = 16
	// busyLoadPerThread is several times the concurrency at which a scheduler thread is saturated.
	busyLoadPerThread = 128

	// A small GET or PUT has the cost 1. The size of a document stands for its keys or parts, which are not yet parsed.
	listingCost          = 4
	payloadBytesPerCost  = 64 << 10
	documentBytesPerCost = 1 << 10
	maxCost              = 128
	// maxRefusedBodySize is the largest body that a refusal reads first, which costs less than a new connection.
	maxRefusedBodySize = 64 << 10
)

// applyMemoryLimit must precede the first request.
func (s *Server) applyMemoryLimit(limitBytes int64) {
	maxDemand := min(limitBytes/bytesPerRequestPair, maxActiveRequests)
	s.readAdmission.maxDemand, s.writeAdmission.maxDemand = maxDemand, maxDemand
	// A flow.Pool has no reserve for other access keys.
	s.config.Memory.RegisterShare(flow.SharePayloads, s.config.Registerer, s.payloadBytes.used.Load)
	s.config.Memory.RegisterShare(flow.ShareDocuments, s.config.Registerer, s.documentBytes.used.Load)
}

// admit limits reads and writes apart, so that saturated disks do not stop reads.
func (c *call) admit() (err error) {
	if !c.admitConnection() {
		return errSlowDown
	}
	selected := c.server.readAdmission
	if c.operation.isWrite() {
		selected = c.server.writeAdmission
	}
	if c.server.config.Memory.IsExhausted() && selected.demand.used.Load() >= minActiveRequests {
		return errSlowDown
	}
	request := admissionRequest{accessKeyID: c.principal.Key.Id, arrival: c.started, cost: c.estimateCost(), target: c}
	c.permit, err = selected.acquirePermit(request)
	if err != nil && c.permit.controller != nil {
		// This keeps the connection of a client that waits for 100 Continue, and frees the input buffer during the delay.
		if size := c.exchange.ContentLength; size > 0 && size <= maxRefusedBodySize {
			_, _ = io.Copy(io.Discard, c.exchange) // After an error, the response closes the connection.
		}
	}
	return err
}

// delayRefusal precedes a 503. It includes the quick failures of a shard without a leader, which a client repeats as quickly.
func (c *call) delayRefusal() {
	if c.permit.controller != nil && !c.hasSentDeclaration {
		c.releaseBodyBuffer()
		c.permit.refuse()
	}
}

func (c *call) estimateCost() int64 {
	size := max(c.exchange.ContentLength, 0)
	switch {
	case c.operation.scope == scopePrefix:
		return listingCost
	case c.operation.method == http.MethodPost && c.exchange.ContentLength == httpserver.LengthChunked:
		return maxCost
	case c.operation.method == http.MethodPost:
		return min(1+size/documentBytesPerCost, maxCost)
	}
	return 1 + min(size, maxBufferedPayloadSize)/payloadBytesPerCost
}

// findShard attributes a request without a key to the shard of its prefix, or else to the first shard of its bucket.
func (c *call) findShard() topology.ShardID {
	if c.server.config.FindShard == nil {
		return 0
	}
	key := c.key
	if key == "" {
		key = c.getParameter("prefix")
	}
	return c.server.config.FindShard(c.bucket, key)
}

// admitConnection counts the connection against the access key of its first authenticated request. A refused
// connection stays open, but a new one can evict it.
func (c *call) admitConnection() bool {
	if c.exchange.HasCloseHook() {
		return true
	}
	connection, isAcquired := c.server.connections.tryAcquire(c.principal.Key.Id, 1, int64(c.server.http.GetMaxConnections()))
	if !isAcquired || !c.exchange.MarkAuthenticated() {
		connection.release()
		return false
	}
	c.exchange.SetCloseHook(connection.release)
	return true
}
