package rpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/failpoint"
)

const (
	// ProtocolVersion is the version that this build names in its hellos.
	ProtocolVersion = 5
	// MinProtocolVersion is the oldest version of a peer that this build serves or calls.
	MinProtocolVersion = 4
	// version1ProtocolName is offered with ALPN only so that such a peer receives errUnsupportedVersion.
	version1ProtocolName = "tyto/1"
)

var (
	// errUnsupportedVersion is logged at both ends.
	errUnsupportedVersion = errors.New("a node of release 0.1, 0.2 or 0.3 cannot run beside a release after 0.4: " +
		"complete a rolling upgrade to each release in turn, or stop every node and start them all with the newest release")
	errRetiredVersion = errors.New("the peer's protocol version is retired")
)

// calleeRequirement is one setting of SetMinCalleeVersion.
type calleeRequirement struct {
	minVersion uint32
	// lifetime ends when the next setting replaces this one.
	lifetime context.Context
	cancel   context.CancelFunc
}

// SetMinCalleeVersion ends all calls, apart from joins, to peers below version, which would misread the journal.
// Such a peer can still connect to this node, and so receives the controller's refusal. It is not safe for concurrent use.
func (t *Transport) SetMinCalleeVersion(version uint32) {
	previous := t.calleeRequirement.Load()
	if previous != nil && previous.minVersion == version {
		return
	}
	next := &calleeRequirement{minVersion: version}
	next.lifetime, next.cancel = context.WithCancel(context.Background())
	if t.calleeRequirement.Store(next); previous != nil {
		previous.cancel()
	}
}

func (c *connection) isVersion1() bool {
	return c.stream.ConnectionState().NegotiatedProtocol == version1ProtocolName
}

func (c *connection) markUnsupported(address string) {
	c.isUnsupported = true
	c.transport.refusalLog.Do(func() { c.transport.logger.Error("refused a peer", "remote", address, "error", errUnsupportedVersion) })
}

// checkCalleeVersion returns nil if this end may call on c. A connection to an older peer closes when the result may change.
func (c *connection) checkCalleeVersion() error {
	if c.isUnsupported {
		return errUnsupportedVersion
	}
	if c.remoteVersion >= ProtocolVersion || c.class == ClassJoin || failpoint.IsEnabled("call-retired-protocol") {
		return nil
	}
	requirement := c.transport.calleeRequirement.Load()
	stop := context.AfterFunc(requirement.lifetime, func() { c.close(errRetiredVersion) })
	context.AfterFunc(c.ctx, func() { stop() })
	if c.remoteVersion < requirement.minVersion {
		return fmt.Errorf("%w: version %d, expected at least %d", errRetiredVersion, c.remoteVersion, requirement.minVersion)
	}
	return nil
}
