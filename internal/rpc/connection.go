package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

// endpoint is the role of one end of a connection: a *client or a *server.
type endpoint interface {
	// handleFrame runs on one goroutine at a time, in arrival order. An error ends the connection.
	handleFrame(header frameHeader, payload []byte) error
	// handleLostFrame runs instead of handleFrame for injected loss.
	handleLostFrame(header frameHeader) error
	// checkLiveness runs once per livenessInterval.
	checkLiveness()
	// handleClose runs once, after connection.err is set.
	handleClose(cause error)
}

// connection is the byte path of one end: the send queue, its writer and the reader.
type connection struct {
	transport *Transport
	endpoint  endpoint
	class     Class
	settings  *classSettings
	// ctx ends when the connection closes.
	ctx    context.Context
	cancel context.CancelFunc
	// wake tells the writer that the queue is not empty.
	wake chan struct{}

	// Either socket and stream are set, or loopback is: the other end, in the same transport.
	socket   *socket
	stream   *tls.Conn
	loopback *connection
	// remote is set by the handshake.
	remote Identity

	// hasReceived and hasSent are set by traffic and cleared by the liveness check.
	hasReceived, hasSent atomic.Bool
	// sentLast says whether bytes were sent after the last bytes were received.
	sentLast atomic.Bool
	// corked is set while the reader has input to process. It then writes the queue itself before it
	// waits for more, so that the replies to a batch of requests cost no wake-up and one system call.
	corked atomic.Bool

	// mutex guards the fields below and those of the endpoint.
	mutex sync.Mutex
	err   error
	queue []*buffer
	spare []*buffer
	// queuedBytes includes the bytes that are being written.
	queuedBytes int
	// isWriting is set while one goroutine has the right to write. It drains the queue.
	isWriting bool
}

func (c *connection) initialize(transport *Transport, role endpoint, class Class) {
	c.transport, c.endpoint = transport, role
	c.setClass(class)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.wake = make(chan struct{}, 1)
}

func (c *connection) setClass(class Class) { c.class, c.settings = class, &settingsByClass[class] }

// startTLS runs the handshake over raw, which is closed when the connection closes.
func (c *connection) startTLS(raw net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn) error {
	c.transport.goroutines.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer c.transport.goroutines.Done()
		_ = raw.Close()
	})
	c.socket = &socket{Conn: raw, owner: c, input: make([]byte, 8<<10), writeThrough: true}
	c.stream = wrap(c.socket, c.transport.tlsConfig)
	err := c.stream.Handshake()
	c.socket.writeThrough = false
	return err
}

// outgoingFrame is a frame on its way into the queue.
type outgoingFrame struct {
	header  frameHeader
	payload encodable
	size    int
	// encoded holds a large frame, which is serialized before the mutex is taken.
	encoded *buffer
}

func prepareFrame(header frameHeader, payload encodable) (outgoingFrame, error) {
	frame := outgoingFrame{header: header, payload: payload, size: payload.SizeVT()}
	if frame.size > MaxMessageBytes {
		return frame, fmt.Errorf("message of %d bytes exceeds the limit of %d", frame.size, MaxMessageBytes)
	}
	if frame.size <= chunkBytes-headerBytes {
		return frame, nil
	}
	var err error
	frame.encoded = acquireBuffer(headerBytes + frame.size)
	frame.encoded.data, err = appendFrame(frame.encoded.data, header, payload, frame.size)
	return frame, err
}

// discard releases a frame that was not queued.
func (f *outgoingFrame) discard() {
	if f.encoded != nil {
		f.encoded.release()
	}
}

// enqueueLocked appends frame to the queue. The caller then unlocks with unlockAndWake.
func (c *connection) enqueueLocked(frame *outgoingFrame) error {
	frameBytes := headerBytes + frame.size
	if frame.encoded != nil {
		c.queue = append(c.queue, frame.encoded)
	} else {
		if len(c.queue) == 0 || !c.queue[len(c.queue)-1].hasRoom(frameBytes) {
			c.queue = append(c.queue, acquireBuffer(chunkBytes))
		}
		tail := c.queue[len(c.queue)-1]
		var err error
		if tail.data, err = appendFrame(tail.data, frame.header, frame.payload, frame.size); err != nil {
			return err
		}
	}
	c.queuedBytes += frameBytes
	return nil
}

func (c *connection) unlockAndWake() {
	needsWriter := !c.isWriting && !c.corked.Load()
	if needsWriter {
		c.isWriting = true
	}
	c.mutex.Unlock()
	if needsWriter {
		c.wake <- struct{}{} // Never blocks: only the holder of isWriting sends.
	}
}

// sendSignal queues a frame without a payload.
func (c *connection) sendSignal(header frameHeader) {
	c.mutex.Lock()
	if c.err != nil || c.queuedBytes > 2*c.settings.queueBytes {
		c.mutex.Unlock()
		return
	}
	_ = c.enqueueLocked(&outgoingFrame{header: header, payload: noPayload}) // Text always encodes.
	c.unlockAndWake()
}

// uncork runs on the reader before it waits for the network.
func (c *connection) uncork() {
	if !c.corked.Load() {
		return
	}
	c.mutex.Lock()
	c.corked.Store(false)
	switch {
	case c.isWriting || len(c.queue) == 0:
		c.mutex.Unlock()
	case c.queuedBytes > c.settings.socketBytes:
		c.unlockAndWake()
	default:
		c.isWriting = true
		c.mutex.Unlock()
		if c.writeQueue() {
			c.wake <- struct{}{}
		}
	}
}

func (c *connection) runWriter() {
	for {
		select {
		case <-c.wake:
			for c.writeQueue() {
			}
		case <-c.ctx.Done():
			return
		}
	}
}

// writeQueue writes what is queued. The caller holds isWriting, and keeps it if more was queued
// in the meantime, which the result reports.
func (c *connection) writeQueue() bool {
	c.mutex.Lock()
	batch, batchBytes := c.queue, c.queuedBytes
	c.queue, c.spare = c.spare, nil
	c.mutex.Unlock()

	err := c.writeBatch(batch)
	for _, chunk := range batch {
		chunk.release()
	}
	clear(batch)
	if err != nil {
		c.close(err)
		return false
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spare = batch[:0]
	c.queuedBytes -= batchBytes
	c.isWriting = len(c.queue) > 0
	return c.isWriting
}

func (c *connection) writeBatch(batch []*buffer) error {
	if c.loopback != nil {
		return c.deliverLocally(batch)
	}
	bufferedBytes := 0
	for _, chunk := range batch {
		for data := chunk.data; len(data) > 0; {
			count := min(len(data), c.settings.socketBytes-bufferedBytes)
			if _, err := c.stream.Write(data[:count]); err != nil {
				return err
			}
			data, bufferedBytes = data[count:], bufferedBytes+count
			if bufferedBytes == c.settings.socketBytes {
				if err := c.socket.flush(); err != nil {
					return err
				}
				bufferedBytes = 0
			}
		}
	}
	return c.socket.flush()
}

// isPooling reports whether this end receives large payloads into pooled buffers. A response of ClassData
// is usually cached, and would keep a buffer of up to twice its size.
func (c *connection) isPooling() bool {
	_, isServer := c.endpoint.(*server)
	return c.class == ClassBulk || c.class == ClassData && isServer
}

// deliverLocally makes the writer act as the reader of the other end.
func (c *connection) deliverLocally(batch []*buffer) error {
	var source bytes.Reader
	reader := frameReader{source: &source, isPooling: c.loopback.isPooling()}
	for _, chunk := range batch {
		for source.Reset(chunk.data); source.Len() > 0; {
			header, payload, err := reader.readFrame()
			if err == nil {
				err = c.loopback.endpoint.handleFrame(header, payload)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *connection) runReader() {
	reader := frameReader{source: c.stream, isPooling: c.isPooling()}
	lossy, _ := c.socket.Conn.(lossyStream)
	for {
		header, payload, err := reader.readFrame()
		if err == nil && lossy != nil {
			err = c.handleFrameWithFaults(header, payload, lossy.drawDeliveryCount())
		} else if err == nil {
			err = c.endpoint.handleFrame(header, payload)
		}
		if err != nil {
			c.close(err)
			return
		}
	}
}

func (c *connection) handleFrameWithFaults(header frameHeader, payload []byte, deliveryCount int) error {
	if deliveryCount == 0 {
		return c.endpoint.handleLostFrame(header)
	}
	for range deliveryCount - 1 {
		duplicate := header
		duplicate.buffer = nil
		if err := c.endpoint.handleFrame(duplicate, bytes.Clone(payload)); err != nil {
			return err
		}
	}
	return c.endpoint.handleFrame(header, payload)
}

func (c *connection) noteReceived(byteCount int) {
	c.hasReceived.Store(true)
	c.sentLast.Store(false)
	c.transport.metrics.receivedBytes[c.class].Add(float64(byteCount))
	c.countPeerBytes(byteCount)
}

func (c *connection) noteSending(byteCount int) {
	c.hasSent.Store(true)
	c.sentLast.Store(true)
	c.transport.metrics.sentBytes[c.class].Add(float64(byteCount))
	c.transport.metrics.writes[c.class].Inc()
	c.countPeerBytes(byteCount)
}

func (c *connection) waitWhileIsolated() error {
	healed := c.transport.healed.Load()
	if healed == nil {
		return nil
	}
	select {
	case <-*healed:
		return nil
	case <-c.ctx.Done():
		return net.ErrClosed
	}
}

// close ends the connection. Only the first cause counts.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return
	}
	c.err = cause
	c.queue = nil
	c.mutex.Unlock()
	c.cancel()
	c.transport.removeConnection(c)
	c.endpoint.handleClose(cause)
	if c.loopback != nil {
		c.loopback.close(cause)
	}
}
