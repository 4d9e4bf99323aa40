package rpc

import (
	"slices"
)

// writeMode says which goroutine writes a frame to an idle socket.
type writeMode bool

const (
	// writeInBackground is for a sender that may hold a mutex or have more to send.
	writeInBackground writeMode = false
	// writeDirectly is for a sender that is about to wait. It saves the writer's wake-up.
	writeDirectly writeMode = true
)

// startWrite has the queued bytes written. It never blocks.
func (c *connection) startWrite(mode writeMode) {
	switch {
	case !c.acquireWriteRight():
	case c.holdWrite():
	case mode == writeDirectly:
		c.writeDirectly()
	case !c.transport.batch.addConnection(c):
		c.wakeWriter()
	}
}

// writeDirectly needs the right to write, and gives it up or passes it to the writer. It never blocks.
func (c *connection) writeDirectly() {
	if c.writeWithoutBlocking() {
		if c.isWriting.Store(false); !c.acquireWriteRight() || c.holdWrite() {
			return
		}
	}
	c.wakeWriter()
}

// wakeWriter never blocks. The channel is full only if the connection has closed.
func (c *connection) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// acquireWriteRight sets isWriting if it is clear and any bytes are queued. Whoever clears isWriting calls it
// afterwards, for the senders that it has excluded.
func (c *connection) acquireWriteRight() bool {
	return !c.isWriting.Load() &&
		slices.ContainsFunc(c.channels, func(sender *channel) bool { return sender.getQueuedBytes() > 0 }) &&
		c.isWriting.CompareAndSwap(false, true)
}

// uncork runs on the reader before it waits for the network. The reader must not wait for room in the
// socket, because the reader of the other end may be doing the same.
func (c *connection) uncork() {
	if c.isCorked.Load() {
		c.isCorked.Store(false)
		c.startWrite(writeDirectly)
	}
}

// writeWithoutBlocking returns false if the writer has to continue.
func (c *connection) writeWithoutBlocking() bool {
	if c.loopback != nil {
		return false
	}
	isDrained, err := c.encryptBatch()
	if err != nil {
		go c.close(err) // Closing runs completions, which must not run on the sender's goroutine.
		return false
	}
	return c.socket.flushWithoutBlocking() && isDrained
}

// runWriter starts with the right to write.
func (c *connection) runWriter() {
	for c.ctx.Err() == nil {
		if err := c.drainQueues(); err != nil {
			c.close(err)
			return
		}
		if c.isWriting.Store(false); !c.acquireWriteRight() || c.holdWrite() {
			<-c.wake
		}
	}
}

func (c *connection) drainQueues() error {
	if c.loopback != nil {
		return c.deliverLocally()
	}
	err := c.socket.flush()
	for isDrained := false; err == nil && !isDrained; {
		if isDrained, err = c.encryptBatch(); err == nil {
			err = c.socket.flush()
		}
	}
	return err
}

// encryptBatch moves the bytes for one system call from the queues to the socket's buffer.
func (c *connection) encryptBatch() (isDrained bool, err error) {
	var pieces *buffer
	if c.isShared {
		pieces = acquireBuffer(len(c.channels) * (pieceHeaderBytes + maxPieceBytes))
		defer pieces.release()
	}
	for remaining := c.getSocketBytes(); remaining > 0; {
		var data []byte
		if c.isShared {
			data = c.appendPieces(pieces.data)
		} else if data = c.channels[0].takeBytes(remaining); data != nil {
			c.liveness.noteSending(c.channels[0])
			if c.channels[0].getTakenChunk().ciphertext != nil {
				c.socket.ciphertext = data
				return false, nil
			}
		}
		if len(data) == 0 {
			return true, nil
		}
		if _, err := c.stream.Write(data); err != nil {
			return false, err
		}
		remaining -= len(data)
	}
	return false, nil
}

// appendPieces appends one piece of each channel that has queued bytes.
func (c *connection) appendPieces(pieces []byte) []byte {
	for _, sender := range c.channels {
		if data := sender.takeBytes(maxPieceBytes); data != nil {
			var flags uint8
			if c.liveness.noteSending(sender) {
				flags = flagAcknowledgment
			}
			c.transport.metrics.sentBytes[sender.class].Add(float64(pieceHeaderBytes + len(data)))
			pieces = appendPiece(pieces, getChannelIndex(sender.class, !sender.isServer), flags, data)
		}
	}
	return pieces
}
