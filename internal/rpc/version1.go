package rpc

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// A peer that speaks only protocol version 1 does not name its cluster in the handshake. It does name it
// in the error with which it refuses an empty discovery request, and has no handler for that request until
// it has joined. Those builds are released, so the constants cannot change.
const (
	version1ProtocolName    = "tyto/1"
	version1DiscoveryMethod = MethodID(0x0420)
)

var version1RefusalPattern = regexp.MustCompile(`^the node belongs to cluster (\S+), not to cluster`)

func (c *connection) isVersion1() bool {
	return c.stream != nil && c.stream.ConnectionState().NegotiatedProtocol == version1ProtocolName
}

// queryVersion1Cluster returns the peer's cluster ID, or "" if it has joined none. The reader is not running yet.
func (c *connection) queryVersion1Cluster() (string, error) {
	request := frameHeader{kind: kindRequest, method: version1DiscoveryMethod} // No client uses call ID 0.
	if err := c.writeFrame(request, ""); err != nil {
		return "", err
	}
	for reader := (frameReader{source: c.stream}); ; {
		header, payload, err := reader.readFrame()
		switch {
		case err != nil:
			return "", err
		case header.kind == kindKeepalive:
			continue
		case header.status == statusNoHandler:
			return "", nil
		}
		match := version1RefusalPattern.FindSubmatch(payload)
		if match == nil {
			return "", fmt.Errorf("the peer did not name its cluster: status %d, payload %.100q", header.status, payload)
		}
		return string(match[1]), nil
	}
}

var errVersion1Retired = errors.New("the peer has protocol version 1, and the cluster has completed its upgrade")

// RetireVersion1 ends all calls to peers of protocol version 1, which would misread the journal from now on.
// Such a peer can still call this node, and so receives the controller's refusal.
func (t *Transport) RetireVersion1() { t.retireVersion1() }

var errVersion2Retired = errors.New("the peer has protocol version 2, and the cluster has completed its upgrade")

// RetireVersion2 is RetireVersion1 for protocol version 2.
func (t *Transport) RetireVersion2() { t.retireVersion2() }

// closeWithRetirement ties a connection that carries calls to a peer of an older protocol version to the retirement
// of that version. It returns an error if the version is already retired.
func (c *connection) closeWithRetirement() error {
	if c.remoteVersion >= helloVersion || c.class == ClassJoin || failpoint.IsEnabled("call-retired-protocol") {
		return nil
	}
	lifetime, cause := c.transport.version2Lifetime, errVersion2Retired
	if c.isVersion1() {
		lifetime, cause = c.transport.version1Lifetime, errVersion1Retired
	}
	if lifetime.Err() != nil {
		return cause
	}
	stop := context.AfterFunc(lifetime, func() { c.close(cause) })
	context.AfterFunc(c.ctx, func() { stop() })
	return nil
}
