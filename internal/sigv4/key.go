package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"sync"
)

const (
	serviceS3       = "s3"
	serviceSTS      = "sts"
	scopeTerminator = "aws4_request"
)

// signature is in lower-case hex.
type signature [2 * sha256.Size]byte

// signingKey is the key that one secret yields for one day, region and service. It is safe for concurrent use.
type signingKey struct {
	scope      string
	workspaces sync.Pool
}

// workspace holds the reusable state of one signature computation.
type workspace struct {
	mac    hash.Hash
	buffer []byte
}

func formatScope(date, region, service string) string {
	return date + "/" + region + "/" + service + "/" + scopeTerminator
}

func deriveSigningKey(secret, date, region, service string) *signingKey {
	material := []byte("AWS4" + secret)
	for _, element := range []string{date, region, service, scopeTerminator} {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &signingKey{scope: formatScope(date, region, service)}
	key.workspaces.New = func() any { return &workspace{mac: hmac.New(sha256.New, material)} }
	return key
}

func (k *signingKey) signRequest(request *Request, timestamp, signedHeaders, payloadHash string, verbatimPath bool) signature {
	work := k.workspaces.Get().(*workspace)
	defer k.workspaces.Put(work)
	work.buffer = appendCanonicalRequest(work.buffer[:0], request, signedHeaders, payloadHash, verbatimPath)
	digest := sha256.Sum256(work.buffer)
	k.startStringToSign(work, "", timestamp)
	return work.finishSignature(digest[:])
}

func (k *signingKey) signChunk(timestamp string, previous *signature, digest []byte) signature {
	work := k.workspaces.Get().(*workspace)
	defer k.workspaces.Put(work)
	k.startStringToSign(work, "-PAYLOAD", timestamp)
	work.buffer = append(append(work.buffer, previous[:]...), "\n"+EmptyPayloadHash+"\n"...)
	return work.finishSignature(digest)
}

func (k *signingKey) signTrailer(timestamp string, previous *signature, digest []byte) signature {
	work := k.workspaces.Get().(*workspace)
	defer k.workspaces.Put(work)
	k.startStringToSign(work, "-TRAILER", timestamp)
	work.buffer = append(append(work.buffer, previous[:]...), '\n')
	return work.finishSignature(digest)
}

func (k *signingKey) startStringToSign(work *workspace, algorithmSuffix, timestamp string) {
	work.buffer = append(append(append(work.buffer[:0], algorithm...), algorithmSuffix...), '\n')
	work.buffer = append(append(work.buffer, timestamp...), '\n')
	work.buffer = append(append(work.buffer, k.scope...), '\n')
}

// finishSignature ends the string to sign with digest, and signs it.
func (w *workspace) finishSignature(digest []byte) (result signature) {
	w.buffer = hex.AppendEncode(w.buffer, digest)
	w.mac.Reset()
	w.mac.Write(w.buffer)
	hex.Encode(result[:], w.mac.Sum(w.buffer[:0]))
	return result
}

// matches compares in constant time.
func (s *signature) matches(claimed string) bool {
	var other signature
	copy(other[:], claimed)
	return len(claimed) == len(other) && hmac.Equal(s[:], other[:])
}
