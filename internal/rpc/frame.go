package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// MaxMessageBytes is the largest serialized request or response.
const MaxMessageBytes = 64 << 20

// A frame is a header and a payload. The header is little-endian:
//
//	payload length (4) | kind (1) | status (1) | method (2) | call ID (8)
const headerBytes = 16

type frameKind uint8

const (
	kindHello     frameKind = iota + 1 // First frame of each end; see writeHello.
	kindRequest                        // Expects one kindResponse with the same call ID.
	kindOneWay                         // A request without a response.
	kindResponse                       // The status says what the payload is.
	kindCancel                         // The caller no longer waits for the call ID.
	kindPing                           // Asks for an immediate kindKeepalive.
	kindKeepalive                      // Shows the client that the server is running.
)

const (
	statusOK         uint8 = iota // The payload is the response.
	statusError                   // The payload is the text of the handler's error.
	statusOverloaded              // The handler returned ErrOverloaded.
	statusShed                    // Too many requests were running; the handler was not called.
	statusNoHandler
	statusLost // Injected message loss.
)

type frameHeader struct {
	kind   frameKind
	status uint8
	method MethodID
	callID uint64
	// buffer is not part of the wire format. It holds the payload of a received frame, if that is pooled.
	buffer *buffer
}

func (h *frameHeader) encode(frame []byte, payloadSize int) {
	binary.LittleEndian.PutUint32(frame, uint32(payloadSize))
	frame[4], frame[5] = byte(h.kind), h.status
	binary.LittleEndian.PutUint16(frame[6:], uint16(h.method))
	binary.LittleEndian.PutUint64(frame[8:], h.callID)
}

// Message is the part of a vtprotobuf message that the transport uses.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// Empty is a message without fields.
type Empty struct{}

// SizeVT implements Message.
func (*Empty) SizeVT() int { return 0 }

// MarshalToSizedBufferVT implements Message.
func (*Empty) MarshalToSizedBufferVT([]byte) (int, error) { return 0, nil }

// UnmarshalVTUnsafe implements Message. It ignores fields that a later version may add.
func (*Empty) UnmarshalVTUnsafe([]byte) error { return nil }

// encodable is what a frame's payload is written from.
type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// text is a payload that is not protobuf.
type text string

func (t text) SizeVT() int { return len(t) }

func (t text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }

const noPayload = text("")

// appendFrame appends a frame whose payload has size bytes. On error it returns buffer unchanged.
func appendFrame(buffer []byte, header frameHeader, payload encodable, size int) ([]byte, error) {
	start := len(buffer)
	extended := slices.Grow(buffer, headerBytes+size)[:start+headerBytes+size]
	frame := extended[start:]
	header.encode(frame, size)
	if _, err := payload.MarshalToSizedBufferVT(frame[headerBytes:]); err != nil {
		return buffer, fmt.Errorf("encode a message of method %#04x: %w", header.method, err)
	}
	return extended, nil
}

// frameReader decodes a stream of frames.
type frameReader struct {
	source io.Reader
	// isPooling makes large payloads use pooled buffers. A buffer that nobody releases is garbage.
	isPooling bool
	// isPoolingPages, if not nil, extends that to a method's payloads above one page.
	isPoolingPages func(MethodID) bool
	// socket is nil unless the connection accepts flagSealed.
	socket          *socket
	needsCiphertext func(MethodID) bool

	// These fields hold the incomplete frame. payload is nil until encodedHeader is complete.
	encodedHeader [headerBytes]byte
	header        frameHeader
	payload       []byte
	// filledBytes is the received part of encodedHeader, and then of payload.
	filledBytes int
}

// readFrame returns the next frame. The caller owns the payload. If source ends within a frame, a later
// call continues that frame.
func (r *frameReader) readFrame() (frameHeader, []byte, error) {
	if r.payload == nil {
		if err := r.fillBuffer(r.encodedHeader[:]); err != nil {
			return frameHeader{}, nil, err
		}
		size := binary.LittleEndian.Uint32(r.encodedHeader[:])
		if size > MaxMessageBytes {
			return frameHeader{}, nil, fmt.Errorf("payload length %d exceeds %d", size, MaxMessageBytes)
		}
		r.header = frameHeader{
			kind:   frameKind(r.encodedHeader[4]),
			status: r.encodedHeader[5],
			method: MethodID(binary.LittleEndian.Uint16(r.encodedHeader[6:])),
			callID: binary.LittleEndian.Uint64(r.encodedHeader[8:]),
		}
		r.payload = r.allocatePayload(&r.header, int(size))
	}
	var err error
	if r.header.kind&flagSealed != 0 && r.socket != nil {
		r.header.kind &^= flagSealed
		err = r.readSealedPayload()
	} else {
		err = r.fillBuffer(r.payload)
	}
	if err != nil {
		return frameHeader{}, nil, err
	}
	header, payload := r.header, slices.Clip(r.payload)
	r.header, r.payload = frameHeader{}, nil
	return header, payload, nil
}

func (r *frameReader) fillBuffer(destination []byte) error {
	count, err := io.ReadFull(r.source, destination[r.filledBytes:])
	if r.filledBytes += count; err == nil {
		r.filledBytes = 0
	}
	return err
}

// allocatePayload ends a large payload at a page boundary. So if its last field is a whole number of
// pages, that field suits direct I/O without a copy. The allocator aligns large objects to pages.
// The capacity has room for the last tag of sealed data.
func (r *frameReader) allocatePayload(header *frameHeader, size int) []byte {
	if size <= pageBytes || size <= chunkBytes && (r.isPoolingPages == nil || !r.isPoolingPages(header.method)) {
		return make([]byte, size)
	}
	end := (size + pageBytes - 1) / pageBytes * pageBytes
	if !r.isPooling {
		return make([]byte, end+tagBytes)[end-size : end]
	}
	header.buffer = acquireBuffer(end + tagBytes)
	return header.buffer.data[end-size : end]
}
