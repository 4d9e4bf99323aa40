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
	errOtherCluster    = errors.New("the peer belongs to another cluster")
	errNotMember       = errors.New("one end of the connection has not joined a cluster")
	errIdentityChanged = errors.New("the local node has joined a cluster")
)

// Identity names one end of a connection, and is constant while the connection lasts. The token does not
// suffice: clusters may share one, and they all use the same node, disk and shard IDs.
type Identity struct {
	// ClusterID is empty until the node has joined a cluster.
	ClusterID string
	// NodeID is 0 if it is unknown.
	NodeID uint32
}

// checkPeer returns nil if a connection of class may exist between the two identities. Both ends apply it.
func (local Identity) checkPeer(remote Identity, class Class) error {
	switch {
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
	if t.checkCaller == nil || c.class == ClassJoin || local.ClusterID != c.remote.ClusterID {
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
	identity, _, err := t.getHello(ctx, address)
	return identity, err
}

// GetAdvertisedAddress returns the address that the node at address advertises, which is empty for protocol version 1.
func (t *Transport) GetAdvertisedAddress(ctx context.Context, address string) (string, error) {
	_, advertisedAddress, err := t.getHello(ctx, address)
	return advertisedAddress, err
}

func (t *Transport) getHello(ctx context.Context, address string) (identity Identity, advertisedAddress string, err error) {
	c, err := t.getPeer(address).getJoinConnection()
	if err == nil {
		err = c.waitForHandshake(ctx)
	}
	if err != nil {
		return Identity{}, "", err
	}
	if c.isVersion1() {
		c.close(errIdle) // Such a peer keeps its connections when it joins, so the next call must query it again.
	}
	return c.remote, c.remoteAddress, nil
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
	// helloShared, in the method field of the dialer's hello, makes the connection shared.
	helloShared MethodID = 1
	// helloVersion is the upper half of a hello's call ID, which protocol version 2 sends as 0 and ignores.
	helloVersion = 3
)

func (c *connection) writeHello(local Identity) error {
	header, payload := frameHeader{kind: kindHello, status: uint8(c.class)}, c.transport.address
	if !c.isVersion1() {
		header.callID, payload = uint64(c.transport.helloVersion)<<32|uint64(local.NodeID), payload+helloSeparator+local.ClusterID
	} else if c.class == ClassJoin {
		header.status = uint8(ClassControl)
	}
	if c.isShared {
		header.method = helloShared
	}
	return c.writeFrame(header, payload)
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
	c.remote.NodeID, c.remoteVersion = uint32(header.callID), uint32(header.callID>>32)
	return header, nil
}

// exchangeHellosAsDialer precedes the first request, so the calls of a refused connection match ErrNotSent.
func (c *connection) exchangeHellosAsDialer() (err error) {
	if c.isShared && c.isVersion1() {
		c.peer.convertToDedicated(c)
	}
	local := *c.transport.identity.Load()
	if err := c.writeHello(local); err != nil {
		return err
	}
	if c.isVersion1() {
		c.remote.ClusterID, err = c.queryVersion1Cluster()
	} else {
		_, err = c.readHello()
	}
	if err != nil {
		return err
	}
	return cmp.Or(local.checkPeer(c.remote, c.class), c.closeWithRetirement())
}

func (c *connection) exchangeHellosAsListener() error {
	hello, err := c.readHello()
	if err != nil {
		return err
	}
	c.socket.peerAddress.Store(&c.remoteAddress)
	class := Class(hello.status)
	c.class, c.isShared = class, hello.method == helloShared && class < sharedClassCount
	local := *c.transport.identity.Load()
	if err := c.checkCaller(local); err != nil {
		return err
	}
	if c.isShared && local.checkPeer(c.remote, class) == nil {
		c.transport.getPeer(c.remoteAddress).addAccepted(c)
		if err := c.closeWithRetirement(); err != nil {
			for _, refused := range c.clients {
				refused.close(err)
			}
		}
	}
	if c.isVersion1() && !c.isShared {
		// Version 1 joins on ClassControl, so handleFrame alone restricts a peer that is not a member.
		class = ClassJoin
		var advertised Identity
		advertised, err = c.transport.GetIdentity(c.ctx, c.remoteAddress)
		c.remote.ClusterID = advertised.ClusterID
	} else {
		err = c.writeHello(local)
	}
	if err != nil {
		return err
	}
	c.isJoinOnly = local.checkPeer(c.remote, ClassControl) != nil
	return local.checkPeer(c.remote, class)
}
