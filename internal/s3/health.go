package s3

import (
	"net/http"
)

// healthPath cannot name a bucket, because of its underscore.
const healthPath = "/_health"

// isHealthCheck is false for a virtual-hosted request, in which healthPath names a key.
func (c *call) isHealthCheck() bool {
	return c.exchange.Path == healthPath && c.exchange.Err == nil && c.findHostBucket() == "" &&
		(c.request.Method == http.MethodGet || c.request.Method == http.MethodHead)
}

// serveHealthCheck needs no credentials, so it does not give the reason. The admin port's /readyz does.
func (c *call) serveHealthCheck() {
	c.exchange.AddHeader("Content-Type", "text/plain")
	c.exchange.AddHeader("Cache-Control", "no-store")
	if checkReady := c.server.config.CheckReady; checkReady != nil && checkReady() != nil {
		c.exchange.Respond(http.StatusServiceUnavailable, []byte("not ready\n"))
	} else {
		c.exchange.Respond(http.StatusOK, []byte("ready\n"))
	}
}
