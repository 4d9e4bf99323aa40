package rpc

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tyto-store/tyto/internal/failpoint"
)

func (c *connection) runReader() {
	lossy, _ := c.socket.Conn.(lossyStream)
	if c.isShared {
		c.close(c.readPieces(lossy))
	} else {
		c.close(c.channels[0].receiveBytes(&io.LimitedReader{R: c.stream, N: math.MaxInt64}, lossy))
	}
}

func (c *connection) readPieces(lossy lossyStream) error {
	var header [pieceHeaderBytes]byte
	piece := &io.LimitedReader{R: c.stream}
	for {
		if _, err := io.ReadFull(c.stream, header[:]); err != nil {
			return err
		}
		length, channelIndex, flags := decodePieceHeader(header)
		if channelIndex >= len(c.channels) {
			return fmt.Errorf("channel index %d, expected less than %d", channelIndex, len(c.channels))
		}
		receiver := c.channels[channelIndex]
		if receiver.isServer {
			c.liveness.noteRequestReceived()
		}
		// A request alone does not show that the peer receives anything: the partition may be one-way.
		if !receiver.isServer || flags&flagAcknowledgment != 0 || failpoint.IsEnabled("request-proves-liveness") {
			c.liveness.noteAnswerReceived()
			c.peer.setReachable(true)
		}
		c.transport.metrics.receivedBytes[receiver.class].Add(float64(pieceHeaderBytes + length))
		piece.N = length
		if err := receiver.receiveBytes(piece, lossy); err != nil {
			return err
		}
	}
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
