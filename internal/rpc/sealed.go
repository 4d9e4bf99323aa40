package rpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// On a dedicated connection, the data of a large DataMessage bypasses crypto/tls, which would copy it twice at each end
// and encrypt it for each peer. It is sealed once with AES-GCM under a random key, which travels inside TLS:
//
//	inside TLS:  header with flagSealed | data length (4) | key (16) | the payload before the data
//	outside TLS: for each piece of the data: ciphertext | tag (16)
//
// A key seals one message, and the nonce is the index of the piece. See journal/decisions/bytes-per-byte.md.
const (
	// flagSealed is added to the kind of a frame.
	flagSealed frameKind = 0x80
	// helloSealed, in the method field of a dedicated connection's hello, means that the end accepts flagSealed.
	helloSealed MethodID = 2

	minSealedBytes = 64 << 10
	// sealedPieceBytes lets the receiver decrypt a piece while it is in the CPU's cache.
	sealedPieceBytes  = 256 << 10
	keyBytes          = 16
	tagBytes          = 16
	sealedHeaderBytes = 4 + keyBytes
)

// DataMessage is implemented by a message with one large field.
type DataMessage interface {
	// SplitData returns two slices whose concatenation is an encoding of the message. data aliases the large field.
	// It may modify the message until it returns.
	SplitData() (head, data []byte, err error)
}

// SealedData holds the ciphertext of one message's data, so that sending the same data again needs no encryption.
// The zero value is empty, and the first call that can use it fills it. It is not safe for concurrent use.
type SealedData struct {
	// plaintext identifies the data by its address. Its bytes must not change between two calls that send it.
	plaintext  []byte
	ciphertext *ciphertext
}

// Release empties s. Calls that are still queued are not affected.
func (s *SealedData) Release() {
	if s.ciphertext != nil {
		s.ciphertext.release()
	}
	*s = SealedData{}
}

// Seal makes s hold the ciphertext of data, which must not be empty.
func (s *SealedData) Seal(data []byte) {
	if len(s.plaintext) == len(data) && &s.plaintext[0] == &data[0] {
		return
	}
	s.Release()
	s.plaintext, s.ciphertext = data, newCiphertext(len(data))
	_, _ = rand.Read(s.ciphertext.key[:]) // It never fails.
	pieces, output := newPieceCipher(s.ciphertext.key), s.ciphertext.pooled.data[:0]
	for piece := range slices.Chunk(data, sealedPieceBytes) {
		output = pieces.Seal(output, pieces.getNextNonce(), piece, nil)
	}
}

// Decrypt returns a copy of the data that was sealed, even if the original has changed since. s must not be empty.
func (s *SealedData) Decrypt() []byte {
	pieces, data := newPieceCipher(s.ciphertext.key), make([]byte, 0, len(s.plaintext))
	for piece := range slices.Chunk(s.ciphertext.pooled.data, sealedPieceBytes+tagBytes) {
		var err error
		if data, err = pieces.Open(data, pieces.getNextNonce(), piece, nil); err != nil {
			panic(fmt.Sprintf("rpc: the ciphertext of %d bytes has changed in memory: %v", len(s.plaintext), err))
		}
	}
	return data
}

// ciphertext is immutable once it is filled, and shared by the queues of several connections.
type ciphertext struct {
	key        [keyBytes]byte
	pooled     *buffer
	references atomic.Int32
}

func newCiphertext(dataLength int) *ciphertext {
	size := dataLength + (dataLength+sealedPieceBytes-1)/sealedPieceBytes*tagBytes
	c := &ciphertext{pooled: acquireBuffer(size)}
	c.pooled.data = c.pooled.data[:size]
	c.references.Store(1)
	return c
}

func (c *ciphertext) release() {
	if c.references.Add(-1) == 0 {
		c.pooled.release()
	}
}

// pieceCipher seals or opens the pieces of one message, in order.
type pieceCipher struct {
	cipher.AEAD
	nonce [12]byte
}

func newPieceCipher(key [keyBytes]byte) *pieceCipher {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("rpc: AES with a key of %d bytes: %v", keyBytes, err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("rpc: AES-GCM: %v", err))
	}
	return &pieceCipher{AEAD: aead}
}

func (p *pieceCipher) getNextNonce() []byte {
	binary.LittleEndian.PutUint64(p.nonce[:], binary.LittleEndian.Uint64(p.nonce[:])+1)
	return p.nonce[:]
}

// resealable is a DataMessage together with the ciphertext that its data may already have.
type resealable struct {
	encodable
	sealed *SealedData
}

// seal sets f.encoded and f.sealed, unless the payload has too little data.
func (f *outgoingFrame) seal() error {
	payload, sealed := f.payload, new(SealedData)
	if wrapper, ok := payload.(resealable); ok {
		payload, sealed = wrapper.encodable, wrapper.sealed
	} else {
		defer sealed.Release()
	}
	message, ok := payload.(DataMessage)
	if !ok {
		return nil
	}
	head, data, err := message.SplitData()
	if err != nil || len(data) < minSealedBytes {
		return err
	}
	sealed.Seal(data)
	shared, header := sealed.ciphertext, f.header
	shared.references.Add(1)
	header.kind |= flagSealed
	f.encoded = acquireBuffer(headerBytes + sealedHeaderBytes + len(head))
	f.encoded.data = f.encoded.data[:headerBytes]
	header.encode(f.encoded.data, len(head)+len(data))
	f.encoded.data = append(append(binary.LittleEndian.AppendUint32(f.encoded.data, uint32(len(data))), shared.key[:]...), head...)
	f.sealed = &buffer{data: slices.Clip(shared.pooled.data), sizeClass: notPooled, ciphertext: shared}
	return nil
}

// readSealedPayload fills r.payload, which has capacity for a further tag. It is not resumable.
func (r *frameReader) readSealedPayload() error {
	var header [sealedHeaderBytes]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return err
	}
	dataLength := int(binary.LittleEndian.Uint32(header[:]))
	if dataLength < minSealedBytes || dataLength > len(r.payload) {
		return fmt.Errorf("sealed data length %d, expected %d to %d", dataLength, minSealedBytes, len(r.payload))
	}
	head, data := r.payload[:len(r.payload)-dataLength], r.payload[len(r.payload)-dataLength:]
	if _, err := io.ReadFull(r.source, head); err != nil {
		return err
	}
	key := [keyBytes]byte(header[4:])
	var retained []byte
	if r.header.buffer != nil && r.needsCiphertext(r.header.method) {
		shared := newCiphertext(dataLength)
		shared.key, retained = key, shared.pooled.data
		r.header.buffer.sealed = SealedData{plaintext: data, ciphertext: shared}
	}
	pieces := newPieceCipher(key)
	for offset := 0; offset < dataLength; offset += sealedPieceBytes {
		size := min(sealedPieceBytes, dataLength-offset) + tagBytes
		piece := data[offset : offset+size]
		if retained != nil {
			piece, retained = retained[:size], retained[size:]
		}
		if err := r.socket.readCiphertext(piece); err != nil {
			return err
		}
		if _, err := pieces.Open(data[offset:offset], pieces.getNextNonce(), piece, nil); err != nil && !failpoint.IsEnabled("accept-forged-sealed-data") {
			return fmt.Errorf("sealed data at offset %d: %w", offset, err)
		}
	}
	return nil
}

// recordBoundary follows the TLS records of a stream, so that crypto/tls is never given the bytes after a record.
type recordBoundary struct {
	// header is the part of a record's header that has been passed on: type (1) | version (2) | length (2).
	header       [5]byte
	headerLength int
	bodyLength   int
}

// takeRecordBytes returns the prefix of input that belongs to the current record.
func (b *recordBoundary) takeRecordBytes(input []byte) []byte {
	headerCount := 0
	if b.bodyLength == 0 {
		headerCount = copy(b.header[b.headerLength:], input)
		if b.headerLength += headerCount; b.headerLength == len(b.header) {
			b.headerLength, b.bodyLength = 0, int(binary.BigEndian.Uint16(b.header[3:]))
		}
	}
	bodyCount := min(b.bodyLength, len(input)-headerCount)
	b.bodyLength -= bodyCount
	return input[:headerCount+bodyCount]
}

// readCiphertext fills destination with bytes that follow a TLS record.
func (s *socket) readCiphertext(destination []byte) error {
	filled := copy(destination, s.unread)
	s.unread = s.unread[filled:]
	// The next frame is probably sealed too, and what input takes of its ciphertext costs a copy.
	s.input = s.input[:initialInputBytes]
	for filled < len(destination) {
		count, err := s.receiveBytes(destination[filled:])
		if count == 0 {
			return err
		}
		filled += count
	}
	return nil
}

// flushCiphertext writes the bytes that encryptBatch has left for after the last TLS record.
func (s *socket) flushCiphertext() error {
	data := s.ciphertext
	if s.ciphertext = nil; data == nil {
		return nil
	}
	return s.writeOrDelay(data)
}
