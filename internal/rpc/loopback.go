package rpc

import (
	"bytes"
	"io"
	"math"
	"slices"
)

// encodeLocally encodes a large payload as the other end of a loopback connection would have received it.
func (f *outgoingFrame) encodeLocally() error {
	receiver := frameReader{isPooling: true}
	local := &localFrame{header: f.header}
	local.payload = slices.Clip(receiver.allocatePayload(&local.header, f.size))
	f.encoded = &buffer{data: local.payload, sizeClass: notPooled, local: local}
	_, err := f.payload.MarshalToSizedBufferVT(local.payload)
	return err
}

// localFrame is handed to the other end of a loopback connection without a copy.
type localFrame struct {
	header  frameHeader
	payload []byte
}

// deliverLocally makes the writer act as the reader of the other end.
func (c *connection) deliverLocally() error {
	var chunk bytes.Reader
	source := io.LimitedReader{R: &chunk}
	for sender, receiver := c.channels[0], c.loopback.channels[0]; ; {
		data := sender.takeBytes(math.MaxInt)
		if data == nil {
			return nil
		}
		var err error
		if local := sender.getTakenChunk().local; local != nil {
			err = receiver.deliverFrame(local.header, local.payload, nil)
		} else {
			chunk.Reset(data)
			source.N = int64(len(data))
			err = receiver.receiveBytes(&source, nil)
		}
		if err != nil {
			return err
		}
	}
}
