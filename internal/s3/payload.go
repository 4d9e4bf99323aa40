package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"

	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

const (
	// maxBufferedPayloadSize is the largest payload that is read whole before storage is involved.
	maxBufferedPayloadSize = 256 << 10
	// maxLargeDocumentSize holds 10,000 parts with checksums, or 1,000 keys of the maximum length.
	maxLargeDocumentSize = 1 << maxBufferSizeBits
	maxSmallDocumentSize = 64 << 10
	// maxSmallDocumentEntries exceeds the limit of 10 tags, so that a few more get InvalidTag.
	maxSmallDocumentEntries = 100
	// maxElementsPerEntry allows a part with every field of a ListParts entry.
	maxElementsPerEntry = 10
	// maxTagDistance bounds the bytes between two "<", and with them the attributes of one element.
	maxTagDistance = 64 << 10
)

var errDocumentTooLarge = newError("MaxMessageLengthExceeded", "The XML body is too large.")

// describePayload returns what the headers declare about source, without its bytes.
func (c *call) describePayload(source *body) (payload object.Payload, err error) {
	if payload.ContentMD5, err = c.parseContentMD5(); err != nil {
		return payload, err
	}
	if payload.Checksum, err = c.parseChecksumHeader(); err != nil {
		return payload, err
	}
	if trailer := source.trailer; trailer != "" {
		algorithm, isChecksum := findChecksumAlgorithm(trailer)
		switch {
		case !isChecksum:
			return payload, newNotImplementedError("The trailer %q", trailer).WithField("Header", "x-amz-trailer")
		case source.chunks == nil:
			return payload, newError("InvalidRequest", "x-amz-trailer needs a STREAMING-*-TRAILER payload mode.")
		case payload.Checksum.Algorithm != object.ChecksumNone:
			return payload, errMultipleChecksums
		}
		payload.Checksum.Algorithm = algorithm
		payload.GetTrailingChecksum = func() (object.Checksum, error) {
			value, _ := sigv4.FindField(source.chunks.Trailers(), trailer)
			return object.ParseChecksum(algorithm, value)
		}
	}
	selected, err := c.parseAlgorithmHeader("x-amz-sdk-checksum-algorithm")
	// As in S3, a checksum value takes precedence over the selected algorithm.
	payload.Checksum.Algorithm = cmp.Or(payload.Checksum.Algorithm, selected)
	return payload, err
}

// openPayload returns the body of PutObject or UploadPart. Call it last: it may read the body.
func (c *call) openPayload() (object.Payload, error) {
	source, err := c.openBody()
	switch {
	case err != nil:
		return object.Payload{}, err
	case c.exchange.ContentLength == httpserver.LengthAbsent:
		return object.Payload{}, newError("MissingContentLength", "The request needs Content-Length or Transfer-Encoding: chunked.")
	case source.size > object.MaxPayloadSize:
		return object.Payload{}, object.NewEntityTooLargeError(source.size)
	}
	payload, err := c.describePayload(source)
	if err != nil {
		return payload, err
	}
	source.counter, c.payloadSize = c.server.metrics.receivedBytes, source.size
	if payload.Size = source.size; source.size == object.UnknownSize || source.size > maxBufferedPayloadSize {
		payload.Reader = source
		c.permit.beginTransfer()
		return payload, nil
	}
	if !c.growBodyBuffer(&c.server.payloadBytes, int(source.size)) {
		// Slow clients may hold the whole budget, and a streamed payload needs none of it.
		payload.Reader = source
		c.permit.beginTransfer()
		return payload, nil
	}
	if payload.Data, err = c.readWholeBody(source, maxBufferedPayloadSize, object.ErrEntityTooLarge); err != nil {
		return payload, err
	}
	return payload, resolveTrailingChecksum(&payload)
}

// resolveTrailingChecksum moves the trailer of a body that has been read into payload.Checksum.
func resolveTrailingChecksum(payload *object.Payload) (err error) {
	if payload.GetTrailingChecksum != nil {
		payload.Checksum, err = payload.GetTrailingChecksum()
		payload.GetTrailingChecksum = nil
	}
	return err
}

// readDocument returns a request body of XML after checking every digest that the request declares.
func (c *call) readDocument(maxSize int) ([]byte, error) {
	source, err := c.openBody()
	if err != nil {
		return nil, err
	}
	payload, err := c.describePayload(source)
	if err != nil {
		return nil, err
	}
	// The first buffer is uncounted, so a document holds at most twice the bytes that have arrived.
	c.growBodyBuffer(&c.server.documentBytes, 0)
	data, err := c.readWholeBody(source, maxSize, errDocumentTooLarge)
	if errors.Is(err, errDocumentTooLarge) {
		return nil, errDocumentTooLarge.WithField("MaxMessageLengthBytes", maxSize)
	} else if err != nil {
		return nil, err
	}
	if c.operation.createsObject() {
		// The checksum header of CompleteMultipartUpload describes the object.
		payload.Checksum = object.Checksum{}
	}
	if err := resolveTrailingChecksum(&payload); err != nil {
		return nil, err
	}
	if payload.ContentMD5 != nil {
		digest := md5.Sum(data)
		if err := payload.VerifyContentMD5(digest[:]); err != nil {
			return nil, err
		}
	}
	if payload.Checksum.Digest != nil {
		actual := payload.Checksum.Algorithm.NewHash()
		if actual.Write(data); !bytes.Equal(actual.Sum(nil), payload.Checksum.Digest) {
			return nil, object.ErrBadDigest
		}
	}
	return data, nil
}

// decodeDocument reads the request body into target, a struct for encoding/xml.
func (c *call) decodeDocument(maxSize, maxEntryCount int, target any) error {
	data, err := c.readDocument(maxSize)
	if err != nil {
		return err
	}
	return unmarshalDocument(data, maxEntryCount, target)
}

// checkDocumentStructure bounds the memory of decoding: encoding/xml allocates about 50 bytes for
// each element, attribute and namespace declaration, which can be 3 bytes of data.
func checkDocumentStructure(data []byte, maxEntryCount int) error {
	// One more entry allows for the XML declaration and the root element.
	elementCount, maxElementCount := 0, (maxEntryCount+1)*maxElementsPerEntry
	for markup := range bytes.SplitSeq(data, []byte("<")) {
		if len(markup) > maxTagDistance {
			return newError("MalformedXML", "A tag and its text have %d bytes; expected at most %d.", len(markup), maxTagDistance)
		}
		if !bytes.HasPrefix(markup, []byte("/")) {
			elementCount += 1 + bytes.Count(markup, []byte("xmlns"))
		}
		if elementCount > maxElementCount {
			return newError("MalformedXML", "The body has more than %d elements and namespace declarations.", maxElementCount)
		}
	}
	return nil
}

// unmarshalDocument decodes a document that lists up to maxEntryCount objects, parts or tags.
func unmarshalDocument(data []byte, maxEntryCount int, target any) error {
	if err := checkDocumentStructure(data, maxEntryCount); err != nil {
		return err
	}
	if err := decodeRootElement(data, target); err != nil {
		return newError("MalformedXML", "The body is not the XML document of this operation: %v.", err)
	}
	return nil
}
