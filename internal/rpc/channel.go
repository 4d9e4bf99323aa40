package rpc

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
)

// endpoint is the role of a channel: a *client or a *server.
type endpoint interface {
	// handleFrame runs on one goroutine at a time, in arrival order. An error ends the connection.
	handleFrame(header frameHeader, payload []byte) error
	// handleLostFrame runs instead of handleFrame for injected loss.
	handleLostFrame(header frameHeader) error
}

// channel is one end of the ordered frames between a client and a server of one class.
type channel struct {
	transport *Transport
	endpoint  endpoint
	class     Class
	isServer  bool
	settings  *classSettings
	// connection is set once, when the handshake has ended.
	connection atomic.Pointer[connection]
	// queuedBytes counts the bytes that takeBytes has not returned yet.
	queuedBytes atomic.Int64

	// Only the connection's reader uses reader.
	reader frameReader

	// Only the holder of connection.isWriting uses these fields.
	batch                   []*buffer
	batchIndex, chunkOffset int

	// mutex guards the fields below and those of the endpoint.
	mutex sync.Mutex
	err   error
	queue []*buffer
}

func (c *channel) initialize(transport *Transport, role endpoint, class Class) {
	c.transport, c.endpoint, c.class, c.settings = transport, role, class, &settingsByClass[class]
	_, c.isServer = role.(*server)
	// A response of ClassData is usually cached, and would keep a pooled buffer of up to twice its size.
	c.reader.isPooling = class == ClassBulk || class == ClassData && c.isServer
	if class == ClassData && c.isServer {
		// An inline handler never releases its buffer, which is several times the size of a small request.
		c.reader.isPoolingPages = func(id MethodID) bool {
			method := (*transport.handlers.Load())[id]
			return method != nil && method.serveInline == nil
		}
	}
	c.reader.needsCiphertext = func(id MethodID) bool {
		method := (*transport.handlers.Load())[id]
		return c.isServer && method != nil && method.needsCiphertext
	}
}

// outgoingFrame is a frame on its way into the queue.
type outgoingFrame struct {
	header  frameHeader
	payload encodable
	size    int
	// encoded holds a large frame, which is serialized before the mutex is taken.
	encoded *buffer
	// sealed, if not nil, follows encoded outside TLS.
	sealed *buffer
}

func (c *channel) prepareFrame(header frameHeader, payload encodable) (outgoingFrame, error) {
	frame := outgoingFrame{header: header, payload: payload, size: payload.SizeVT()}
	if frame.size > MaxMessageBytes {
		return frame, fmt.Errorf("message of %d bytes exceeds the limit of %d", frame.size, MaxMessageBytes)
	}
	if frame.size <= chunkBytes-headerBytes {
		return frame, nil
	}
	var err error
	switch established := c.connection.Load(); {
	case established == nil:
	case established.loopback != nil && established.loopback.channels[0].reader.isPooling:
		err = frame.encodeLocally()
	case established.sendsSealedData:
		err = frame.seal()
	}
	if err != nil || frame.encoded != nil {
		return frame, err
	}
	frame.encoded = acquireBuffer(headerBytes + frame.size)
	frame.encoded.data, err = appendFrame(frame.encoded.data, header, payload, frame.size)
	return frame, err
}

// discard releases a frame that was not queued.
func (f *outgoingFrame) discard() {
	if f.encoded != nil {
		f.encoded.release()
	}
	if f.sealed != nil {
		f.sealed.release()
	}
}

// enqueueLocked appends frame to the queue. The caller then unlocks and calls startWrite.
func (c *channel) enqueueLocked(frame *outgoingFrame) error {
	frameBytes := headerBytes + frame.size
	if frame.encoded != nil {
		c.queue, frameBytes = append(c.queue, frame.encoded), len(frame.encoded.data)
		if frame.sealed != nil {
			c.queue, frameBytes = append(c.queue, frame.sealed), frameBytes+len(frame.sealed.data)
		}
	} else {
		if len(c.queue) == 0 || !c.queue[len(c.queue)-1].hasCapacity(frameBytes) {
			c.queue = append(c.queue, acquireBuffer(chunkBytes))
		}
		tail := c.queue[len(c.queue)-1]
		var err error
		if tail.data, err = appendFrame(tail.data, frame.header, frame.payload, frame.size); err != nil {
			return err
		}
	}
	c.queuedBytes.Add(int64(frameBytes))
	return nil
}

func (c *channel) getQueuedBytes() int { return int(c.queuedBytes.Load()) }

// startWrite has no effect during the handshake, after which the writer drains every queue.
func (c *channel) startWrite(mode writeMode) {
	established := c.connection.Load()
	// A control request does not wait for the inline handlers of other classes.
	isUrgent := c.class == ClassControl && !c.isServer
	if established != nil && (isUrgent || !established.isCorked.Load()) {
		established.startWrite(mode)
	}
}

// sendSignal queues a frame without a payload.
func (c *channel) sendSignal(header frameHeader) {
	c.mutex.Lock()
	if c.err != nil || c.getQueuedBytes() > 2*c.settings.queueBytes {
		c.mutex.Unlock()
		return
	}
	_ = c.enqueueLocked(&outgoingFrame{header: header, payload: noPayload}) // Text always encodes.
	c.mutex.Unlock()
	c.startWrite(writeInBackground)
}

// takeBytes dequeues at most limit bytes, which are valid until its next call. It returns nil if the queue is empty.
func (c *channel) takeBytes(limit int) []byte {
	for c.batchIndex < len(c.batch) || c.takeBatch() {
		chunk := c.batch[c.batchIndex]
		if count := min(len(chunk.data)-c.chunkOffset, limit); count > 0 {
			c.chunkOffset += count
			c.queuedBytes.Add(-int64(count))
			return chunk.data[c.chunkOffset-count : c.chunkOffset]
		}
		chunk.release()
		c.batch[c.batchIndex] = nil
		c.batchIndex, c.chunkOffset = c.batchIndex+1, 0
	}
	return nil
}

// getTakenChunk returns the chunk of the bytes that takeBytes has just returned.
func (c *channel) getTakenChunk() *buffer { return c.batch[c.batchIndex] }

// takeBatch replaces the exhausted batch with the queue, and reports whether that has any chunk.
func (c *channel) takeBatch() bool {
	if c.getQueuedBytes() == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch, c.queue, c.batchIndex = c.queue, c.batch[:0], 0
	return len(c.batch) > 0
}

// deliverFrame passes a received frame to the endpoint. lossy may be nil.
func (c *channel) deliverFrame(header frameHeader, payload []byte, lossy lossyStream) error {
	deliveryCount := 1
	if lossy != nil {
		deliveryCount = lossy.drawDeliveryCount()
	}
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
