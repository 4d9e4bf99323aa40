package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"sync"
)

const (
	serviceS3       = "s3"
	serviceSTS      = "sts"
	scopeTerminator = "aws4_request"
)

// signature is in lower-case hex.
type signature [2 * sha256.Size]byte

// signingKey is the key that one secret yields for one day, region and service. It is immutable.
type signingKey struct {
	material [sha256.Size]byte
	// scope refers to scopeBytes if it fits, which saves a cache miss.
	scope      []byte
	scopeBytes [64]byte
}

// workspace holds the reusable buffer of one signature computation.
type workspace struct{ buffer []byte }

// workspaces is shared by all keys: with thousands of sessions, the state of each is not in the CPU's caches.
var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func appendScope(buffer []byte, date, region, service string) []byte {
	for _, element := range [...]string{date, region, service} {
		buffer = append(append(buffer, element...), '/')
	}
	return append(buffer, scopeTerminator...)
}

func deriveSigningKey(secret, date, region, service string) *signingKey {
	material := []byte("AWS4" + secret)
	for _, element := range []string{date, region, service, scopeTerminator} {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &signingKey{material: [sha256.Size]byte(material)}
	key.scope = appendScope(key.scopeBytes[:0], date, region, service)
	return key
}

func (k *signingKey) signRequest(request *Request, timestamp, signedHeaders, payloadHash string, verbatimPath bool) signature {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	work.buffer = appendCanonicalRequest(work.buffer[:0], request, signedHeaders, payloadHash, verbatimPath)
	digest := sha256.Sum256(work.buffer)
	k.startStringToSign(work, "", timestamp)
	return k.finishSignature(work, digest[:])
}

func (k *signingKey) signChunk(timestamp string, previous *signature, digest []byte) signature {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	k.startStringToSign(work, "-PAYLOAD", timestamp)
	work.buffer = append(append(work.buffer, previous[:]...), "\n"+EmptyPayloadHash+"\n"...)
	return k.finishSignature(work, digest)
}

func (k *signingKey) signTrailer(timestamp string, previous *signature, digest []byte) signature {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	k.startStringToSign(work, "-TRAILER", timestamp)
	work.buffer = append(append(work.buffer, previous[:]...), '\n')
	return k.finishSignature(work, digest)
}

// startStringToSign leaves one block before the string, for the key.
func (k *signingKey) startStringToSign(work *workspace, algorithmSuffix, timestamp string) {
	work.buffer = append(work.buffer[:0], make([]byte, sha256.BlockSize)...)
	work.buffer = append(append(append(work.buffer, algorithm...), algorithmSuffix...), '\n')
	work.buffer = append(append(work.buffer, timestamp...), '\n')
	work.buffer = append(append(work.buffer, k.scope...), '\n')
}

// finishSignature ends the string to sign with digest, and signs it by RFC 2104. Package hmac would need state for each key.
func (k *signingKey) finishSignature(work *workspace, digest []byte) (result signature) {
	const innerPad, outerPad = 0x36, 0x5c
	work.buffer = hex.AppendEncode(work.buffer, digest)
	block := (*[sha256.BlockSize]byte)(work.buffer)
	copy(block[:], k.material[:])
	xorBlock(block, innerPad)
	inner := sha256.Sum256(work.buffer)
	xorBlock(block, innerPad^outerPad)
	outer := sha256.Sum256(append(work.buffer[:sha256.BlockSize], inner[:]...))
	hex.Encode(result[:], outer[:])
	return result
}

func xorBlock(block *[sha256.BlockSize]byte, pad byte) {
	for index := range block {
		block[index] ^= pad
	}
}

// matches compares in constant time.
func (s *signature) matches(claimed string) bool {
	var other signature
	copy(other[:], claimed)
	return len(claimed) == len(other) && hmac.Equal(s[:], other[:])
}
