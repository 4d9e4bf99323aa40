package object

import (
	"bytes"
	"encoding/base64"
	"hash"
	"io"
)

// digester computes the checksum that the client declared and the checksum to store, which differs only
// if a part's upload has another algorithm.
type digester struct {
	declared, stored hash.Hash
	storedAlgorithm  ChecksumAlgorithm
}

// newDigester stores the declared checksum if required is ChecksumNone.
func newDigester(declared, required ChecksumAlgorithm) digester {
	result := digester{storedAlgorithm: declared}
	if declared != ChecksumNone {
		result.declared = declared.NewHash()
	}
	if required != ChecksumNone && required != declared {
		result.stored, result.storedAlgorithm = required.NewHash(), required
	}
	return result
}

func (d *digester) write(data []byte) {
	if d.declared != nil {
		d.declared.Write(data)
	}
	if d.stored != nil {
		d.stored.Write(data)
	}
}

// VerifyContentMD5 returns ErrBadDigest if the payload declares another MD5 than actualMD5.
func (p *Payload) VerifyContentMD5(actualMD5 []byte) error {
	if p.ContentMD5 == nil || bytes.Equal(p.ContentMD5, actualMD5) {
		return nil
	}
	return ErrBadDigest.withMessage("Content-MD5 does not match the received bytes.").
		WithField("ExpectedDigest", base64.StdEncoding.EncodeToString(p.ContentMD5)).
		WithField("CalculatedDigest", base64.StdEncoding.EncodeToString(actualMD5))
}

// verify checks the payload's declarations, and returns the checksum to store in its encoded form.
func (d *digester) verify(payload *Payload, actualMD5 []byte) ([]byte, error) {
	if err := payload.VerifyContentMD5(actualMD5); err != nil {
		return nil, err
	}
	expected := payload.Checksum
	if payload.GetTrailingChecksum != nil {
		var err error
		if expected, err = payload.GetTrailingChecksum(); err != nil {
			return nil, err
		}
	}
	actual := Checksum{Algorithm: payload.Checksum.Algorithm}
	if d.declared != nil {
		actual.Digest = d.declared.Sum(nil)
	}
	if expected.Digest != nil {
		if err := actual.verify(expected); err != nil {
			return nil, err
		}
	}
	if d.stored != nil {
		actual = Checksum{Algorithm: d.storedAlgorithm, Digest: d.stored.Sum(nil)}
	}
	return encodeChecksum(actual), nil
}

// payloadReader passes a streamed payload to the extent writer. It counts the bytes and computes their
// checksums, and keeps the client's delays out of the stall timer.
type payloadReader struct {
	payload *Payload
	// stall is nil while nothing stores the bytes.
	stall    *stallTimer
	digester digester
	// digest, if not nil, computes the MD5, which the extent writer reports only if it stores all bytes.
	digest hash.Hash
	size   int64
	// err is the first error that Read returned.
	err error
}

func (r *payloadReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.stall != nil {
		r.stall.pause()
		defer r.stall.restart()
	}
	var count int
	count, r.err = r.payload.Reader.Read(buffer)
	r.size += int64(count)
	r.digester.write(buffer[:count])
	if r.digest != nil {
		r.digest.Write(buffer[:count])
	}

	declaredSize := r.payload.Size
	switch {
	case r.size > MaxPayloadSize:
		r.err = NewEntityTooLargeError(r.size)
	case declaredSize != UnknownSize && (r.size > declaredSize || r.isComplete() && r.size < declaredSize):
		r.err = ErrIncompleteBody
	}
	return count, r.err
}

func (r *payloadReader) isComplete() bool {
	return r.err == io.EOF //nolint:errorlint // An error that only wraps io.EOF is not a clean end.
}
