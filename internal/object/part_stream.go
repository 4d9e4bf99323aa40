package object

import (
	"context"
	"fmt"
	"github.com/tyto-store/tyto/internal/blockcache"
	"os"
	"strconv"
	"sync"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/metadata"
)

var plaintextPool = sync.Pool{New: func() any { return new([4 * extent.BlockSize]byte) }}

var decryptedSize = map[string]int{"": 1, "2": 2, "4": 4}[os.Getenv("TRY_DECRYPTED_BLOCKS")] * extent.BlockSize
var minPlaintextUses, _ = strconv.Atoi(os.Getenv("TRY_PLAINTEXT_USES"))
var plaintextCache = blockcache.New(96 << 20)

// partStream reads the plaintext of one part up to the object offset end. The zero value is no stream.
type partStream struct {
	*reader.Stream
	end uint64

	// The other fields are set only for an encrypted part. offset and length delimit what remains to be returned.
	cipher         *encryption.Cipher
	offset, length int64
	// sealed has the fetched chunks from the one that holds offset on.
	sealed []byte
	buffer *[4 * extent.BlockSize]byte
}

// openPartStream takes offsets in the object. secret is that of the part's version.
func (s *Service) openPartStream(ctx context.Context, part *metadata.Part, secret *encryption.Secret, start, end uint64) partStream {
	stream := partStream{end: end, offset: int64(start - part.Offset), length: int64(end - start)}
	storedOffset, storedLength := part.GetStoredRange(stream.offset, stream.length)
	stream.Stream = s.reader.Open(ctx, extent.WriteID(part.WriteId), part.Segments, storedOffset, storedLength)
	if part.IsEncrypted {
		stream.cipher = secret.NewOpener(part.WriteId)
	}
	return stream
}

// Next has the contract of reader.Stream.Next.
func (p *partStream) Next() (_ []byte, err error) {
	if p.cipher == nil {
		return p.Stream.Next()
	}
	if len(p.sealed) == 0 {
		if p.sealed, err = p.Stream.Next(); err != nil {
			return nil, err
		}
	}
	if p.buffer == nil {
		p.buffer = plaintextPool.Get().(*[4 * extent.BlockSize]byte)
	}
	sealedLength := min(len(p.sealed), decryptedSize)
	plaintext, err := decryptRange(p.cipher, p.buffer[:0], p.sealed[:sealedLength], p.offset, p.length)
	p.sealed, p.offset, p.length = p.sealed[sealedLength:], p.offset+int64(len(plaintext)), p.length-int64(len(plaintext))
	return plaintext, err
}

// decryptRange returns up to length bytes from offset of a part, in buffer. sealed begins with the chunk that holds offset.
func decryptRange(cipher *encryption.Cipher, buffer, sealed []byte, offset, length int64) ([]byte, error) {
	plaintext, err := cipher.Open(buffer, sealed, offset/encryption.ChunkSize*encryption.StoredChunkSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", extent.ErrCorrupt, err)
	}
	start := min(offset%encryption.ChunkSize, int64(len(plaintext)))
	return plaintext[start:min(start+length, int64(len(plaintext)))], nil
}

func (p *partStream) release() {
	if p.buffer != nil {
		plaintextPool.Put(p.buffer)
	}
	if p.Stream != nil {
		p.Close()
		*p = partStream{}
	}
}
