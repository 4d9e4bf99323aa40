package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// callerCheckInterval is the period at which the check of SetCallerCheck is repeated for open connections.
const callerCheckInterval = time.Second

var (
	errOtherCluster     = errors.New("the peer belongs to another cluster")
	errNotMember        = errors.New("one end of the connection has not joined a cluster")
	errOtherIncarnation = errors.New("the peer belongs to another incarnation of the cluster")
	errIdentityChanged  = errors.New("the identity of the local node has changed")
)

// Identity names one end of a connection, and is constant while the connection lasts. The token does not
// suffice: clusters may share one, and they all use the same node, disk and shard IDs.
type Identity struct {
	// ClusterID is empty until the node has joined a cluster.
	ClusterID string
	// Incarnation is empty until a forced recovery. Nodes of different incarnations exchange only ClassJoin.
	Incarnation string
	// NodeID is 0 if it is unknown.
	NodeID uint32
}

// checkPeer returns nil if a connection of class may exist between the two identities. Both ends apply it.
func (local Identity) checkPeer(remote Identity, class Class) error {
	switch {
	case local.ClusterID == remote.ClusterID && local.Incarnation != remote.Incarnation && class != ClassJoin &&
		!failpoint.IsEnabled("connect-to-other-incarnation"):
		return errOtherIncarnation
	case local.ClusterID == remote.ClusterID || failpoint.IsEnabled("connect-to-other-cluster"):
		return nil
	case local.ClusterID != "" && remote.ClusterID != "":
		return fmt.Errorf("%w: %s, expected %s", errOtherCluster, remote.ClusterID, local.ClusterID)
	case class != ClassJoin:
		return errNotMember
	}
	return nil
}

// SetIdentity closes the connections that were admitted under the previous identity.
func (t *Transport) SetIdentity(identity Identity) {
	t.identity.Store(&identity)
	// A connection is listed before it loads the identity.
	for _, open := range t.listConnections() {
		open.close(errIdentityChanged)
	}
}

// SetCallerCheck makes the transport refuse a member's connection, unless it is of ClassJoin, if check returns an error
// for the member's node ID and advertised address. It must precede Start. check may make calls of ClassJoin.
// Its result may change, so it is repeated while the connection is open.
func (t *Transport) SetCallerCheck(check func(ctx context.Context, nodeID uint32, address string) error) {
	t.checkCaller = check
	t.goroutines.Go(t.runCallerChecks)
}

func (t *Transport) runCallerChecks() {
	for {
		select {
		case <-time.After(callerCheckInterval):
		case <-t.closed:
			return
		}
		var checks sync.WaitGroup
		for _, open := range t.listConnections() {
			// The other end can also call on a shared connection that this end has dialed.
			if open.isEstablished() && (!open.isDialer || open.isShared) {
				checks.Go(func() {
					if err := open.checkCaller(*t.identity.Load()); err != nil {
						open.close(err)
					}
				})
			}
		}
		checks.Wait()
	}
}

// checkCaller applies the check of SetCallerCheck to the other end, and logs a refusal.
func (c *connection) checkCaller(local Identity) error {
	t := c.transport
	if t.checkCaller == nil || c.isUnsupported || c.class == ClassJoin || local.ClusterID != c.remote.ClusterID {
		return nil
	}
	err := t.checkCaller(c.ctx, c.remote.NodeID, c.remoteAddress)
	if err != nil {
		t.refusalLog.Do(func() { t.logger.Warn("refused a connection", "remote", c.remoteAddress, "error", err) })
	}
	return err
}

// GetIdentity returns the identity of the node at address. It fails if the local node belongs to another cluster.
func (t *Transport) GetIdentity(ctx context.Context, address string) (Identity, error) {
	c, err := t.getPeer(address).getJoinConnection()
	if err == nil {
		err = c.waitForHandshake(ctx)
	}
	if err != nil {
		return Identity{}, err
	}
	return c.remote, nil
}

// writeFrame sends a frame of the handshake, before the writer runs.
func (c *connection) writeFrame(header frameHeader, payload string) error {
	frame, err := appendFrame(nil, header, text(payload), len(payload))
	if err != nil {
		return err
	}
	if _, err := c.stream.Write(frame); err != nil {
		return err
	}
	return c.socket.flush()
}

const (
	helloSeparator = "\x00"
	// incarnationSeparator extends the cluster ID, so that a build without incarnations sees another cluster.
	incarnationSeparator = "/"
	// helloShared, in the method field of the dialer's hello, makes the connection shared.
	helloShared MethodID = 1
)

// writeHello puts the protocol version into the upper half of the call ID, where older versions than 3 send 0.
func (c *connection) writeHello(local Identity) error {
	header := frameHeader{kind: kindHello, status: uint8(c.class), callID: uint64(c.transport.helloVersion)<<32 | uint64(local.NodeID)}
	if c.isShared {
		header.method = helloShared
	} else if c.acceptsSealedData() {
		header.method = helloSealed
	}
	payload := c.transport.address + helloSeparator + local.ClusterID
	if local.Incarnation != "" {
		payload += incarnationSeparator + local.Incarnation
	}
	return c.writeFrame(header, payload)
}

// acceptsSealedData expects c.class to be set.
func (c *connection) acceptsSealedData() bool {
	return c.class == ClassBulk || c.class == ClassBackground
}

// readHello sets c.remote and c.remoteAddress.
func (c *connection) readHello() (frameHeader, error) {
	header, payload, err := (&frameReader{source: c.stream}).readFrame()
	if err != nil {
		return header, err
	}
	if header.kind != kindHello || header.status >= classCount {
		return header, fmt.Errorf("invalid first frame: kind %d, class %d", header.kind, header.status)
	}
	c.remoteAddress, c.remote.ClusterID, _ = strings.Cut(string(payload), helloSeparator)
	c.remote.ClusterID, c.remote.Incarnation, _ = strings.Cut(c.remote.ClusterID, incarnationSeparator)
	c.remote.NodeID, c.remoteVersion = uint32(header.callID), uint32(header.callID>>32)
	if c.remoteVersion < MinProtocolVersion {
		c.markUnsupported(c.remoteAddress)
	}
	return header, nil
}

// exchangeHellosAsDialer precedes the first request, so the calls of a refused connection match ErrNotSent.
func (c *connection) exchangeHellosAsDialer() error {
	if c.isVersion1() {
		c.markUnsupported(c.peer.address)
		return errUnsupportedVersion
	}
	local := *c.transport.identity.Load()
	if err := c.writeHello(local); err != nil {
		return err
	}
	hello, err := c.readHello()
	if err != nil {
		return err
	}
	c.sendsSealedData = hello.method == helloSealed && c.acceptsSealedData()
	return cmp.Or(local.checkPeer(c.remote, c.class), c.checkCalleeVersion())
}

func (c *connection) exchangeHellosAsListener() error {
	hello, err := c.readHello()
	if err != nil {
		return err
	}
	c.socket.peerAddress.Store(&c.remoteAddress)
	class := Class(hello.status)
	c.class, c.isShared = class, hello.method == helloShared && class < sharedClassCount
	c.sendsSealedData = hello.method == helloSealed && c.acceptsSealedData()
	if c.isVersion1() && !c.isShared {
		return nil // Such a peer expects no hello, and no request of it reaches a handler.
	}
	local := *c.transport.identity.Load()
	if err := c.checkCaller(local); err != nil {
		return err
	}
	if c.isShared && local.checkPeer(c.remote, class) == nil {
		c.transport.getPeer(c.remoteAddress).addAccepted(c)
		if err := c.checkCalleeVersion(); err != nil {
			for _, refused := range c.clients {
				refused.close(err)
			}
		}
	}
	if err := c.writeHello(local); err != nil {
		return err
	}
	c.isJoinOnly = local.checkPeer(c.remote, ClassControl) != nil
	return local.checkPeer(c.remote, class)
}
