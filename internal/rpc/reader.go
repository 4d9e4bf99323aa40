package rpc

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/socketio"
)

func (c *connection) runReader() {
	lossy, _ := c.socket.Conn.(lossyStream)
	if c.isShared {
		reader := pieceReader{owner: c, lossy: lossy, piece: io.LimitedReader{R: c.stream}}
		c.close(c.socket.runOnInput(reader.readPieces))
	} else {
		c.close(c.channels[0].receiveBytes(&io.LimitedReader{R: c.stream, N: math.MaxInt64}, lossy))
	}
}

// polledInput is the state of a socket during runOnInput.
type polledInput struct {
	descriptor uintptr
	isActive   bool
	isDrained  bool
}

// runOnInput calls consume whenever the socket may have input, until it returns an error other than
// socketio.ErrWouldBlock. Only a socket of the operating system returns that error to consume; any other blocks.
//
// All of this happens within one RawConn.Read, whose readiness notification is edge-triggered and is only reset on
// entry. So a message costs one read, where Conn.Read would add one that fails.
func (s *socket) runOnInput(consume func() error) (err error) {
	if s.descriptor == nil {
		return consume()
	}
	waitErr := s.descriptor.Read(func(descriptor uintptr) (isDone bool) {
		if !s.polled.isActive {
			socketio.EnableDrainReports(descriptor)
		}
		socketio.DelayAcknowledgments(descriptor)
		s.polled = polledInput{descriptor: descriptor, isActive: true}
		err = consume()
		return !errors.Is(err, socketio.ErrWouldBlock)
	})
	if waitErr != nil {
		return waitErr
	}
	return err
}

func (s *socket) readNetwork(destination []byte) (count int, err error) {
	switch {
	case !s.polled.isActive:
		return s.Conn.Read(destination)
	case s.polled.isDrained:
		return 0, socketio.ErrWouldBlock
	case s.owner.ctx.Err() != nil:
		return 0, net.ErrClosed // Conn.Close waits for the end of runOnInput, which continuous input would postpone.
	}
	count, s.polled.isDrained, err = s.retaining.Read(s.polled.descriptor, destination)
	return count, err
}

// pieceReader decodes the stream of a shared connection.
type pieceReader struct {
	owner *connection
	lossy lossyStream

	header      [pieceHeaderBytes]byte
	filledBytes int
	// piece is the unread part of the current piece, which belongs to receiver.
	piece    io.LimitedReader
	receiver *channel
}

// readPieces returns the first error. After socketio.ErrWouldBlock, a later call continues at the same byte.
func (r *pieceReader) readPieces() (err error) {
	for err == nil {
		if r.piece.N > 0 {
			err = r.receiver.receiveBytes(&r.piece, r.lossy)
			continue
		}
		var count int
		count, err = io.ReadFull(r.piece.R, r.header[r.filledBytes:])
		if r.filledBytes += count; err == nil {
			r.filledBytes, err = 0, r.startPiece()
		}
	}
	return err
}

func (r *pieceReader) startPiece() error {
	c := r.owner
	length, channelIndex, flags := decodePieceHeader(r.header)
	if channelIndex >= len(c.channels) {
		return fmt.Errorf("channel index %d, expected less than %d", channelIndex, len(c.channels))
	}
	r.receiver, r.piece.N = c.channels[channelIndex], length
	if r.receiver.isServer {
		c.liveness.noteRequestReceived()
	}
	// A request alone does not show that the peer receives anything: the partition may be one-way.
	if !r.receiver.isServer || flags&flagAcknowledgment != 0 || failpoint.IsEnabled("request-proves-liveness") {
		c.liveness.noteAnswerReceived()
		c.peer.setReachable(true)
	}
	c.transport.metrics.receivedBytes[r.receiver.class].Add(float64(pieceHeaderBytes + length))
	return nil
}

// receiveBytes reads source up to its limit, and delivers each frame that is then complete.
func (c *channel) receiveBytes(source *io.LimitedReader, lossy lossyStream) error {
	for c.reader.source = source; source.N > 0; {
		header, payload, err := c.reader.readFrame()
		if err == nil {
			err = c.deliverFrame(header, payload, lossy)
		} else if source.N == 0 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
}
