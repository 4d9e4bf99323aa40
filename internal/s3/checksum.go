package s3

import (
	"crypto/md5"
	"encoding/base64"
	"slices"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
)

// The names of each algorithm's header and XML element, indexed by algorithm.
var checksumHeaders, checksumElements = func() (headers, elements [object.ChecksumSHA256 + 1]string) {
	for algorithm := object.ChecksumCRC32; algorithm <= object.ChecksumSHA256; algorithm++ {
		headers[algorithm] = "x-amz-checksum-" + ascii.ToLower(algorithm.String())
		elements[algorithm] = "Checksum" + algorithm.String()
	}
	return headers, elements
}()

var errMultipleChecksums = newError("InvalidRequest", "Expected a single x-amz-checksum-* header or trailer.")

func init() {
	registerFeature(feature{
		headers: []headerRule{
			{names: []string{"x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm", "x-amz-checksum-type", "x-amz-checksum-mode"}},
			{names: checksumHeaders[object.ChecksumCRC32:], isAllowed: func(o *operation) bool { return !o.isCopy }},
		},
	})
}

func findChecksumAlgorithm(header string) (object.ChecksumAlgorithm, bool) {
	index := slices.Index(checksumHeaders[:], header)
	return object.ChecksumAlgorithm(max(index, 0)), index > 0
}

// parseChecksumHeader returns the value of the x-amz-checksum-* header, or the zero Checksum.
func (c *call) parseChecksumHeader() (checksum object.Checksum, err error) {
	for _, header := range c.request.Headers {
		algorithm, isChecksum := findChecksumAlgorithm(header.Name)
		if !isChecksum {
			continue
		}
		if checksum.Algorithm != object.ChecksumNone {
			return checksum, errMultipleChecksums
		}
		if checksum, err = object.ParseChecksum(algorithm, header.Value); err != nil {
			return checksum, err
		}
	}
	return checksum, nil
}

// parseAlgorithmHeader returns the algorithm that the named header selects, or ChecksumNone.
func (c *call) parseAlgorithmHeader(name string) (object.ChecksumAlgorithm, error) {
	value := c.getHeader(name)
	if value == "" {
		return object.ChecksumNone, nil
	}
	algorithm, isKnown := object.ParseChecksumAlgorithm(value)
	if !isKnown {
		return algorithm, newError("InvalidRequest", "%s is %q; expected CRC32, CRC32C, CRC64NVME, SHA1 or SHA256.", name, value)
	}
	return algorithm, nil
}

func (c *call) parseChecksumType() (object.ChecksumType, error) {
	value := c.getHeader("x-amz-checksum-type")
	checksumType, isKnown := object.ParseChecksumType(value)
	if !isKnown {
		return checksumType, newError("InvalidRequest", "x-amz-checksum-type is %q; expected COMPOSITE or FULL_OBJECT.", value)
	}
	return checksumType, nil
}

func (c *call) parseContentMD5() ([]byte, error) {
	value, found := c.findHeader("content-md5")
	if !found {
		return nil, nil
	}
	digest, err := base64.StdEncoding.DecodeString(value)
	if err != nil || len(digest) != md5.Size {
		return nil, newError("InvalidDigest", "Content-MD5 is %q; expected 16 bytes in base64.", value).WithField("Content-MD5", value)
	}
	return digest, nil
}

// addChecksumHeaders omits x-amz-checksum-type for ChecksumTypeDefault.
func (c *call) addChecksumHeaders(checksum object.Checksum, checksumType object.ChecksumType) {
	if checksum.Algorithm == object.ChecksumNone {
		return
	}
	c.scratch = checksum.AppendBase64(c.scratch[:0])
	c.exchange.AddHeaderBytes(checksumHeaders[checksum.Algorithm], c.scratch)
	c.addOptionalHeader("x-amz-checksum-type", checksumType.String())
}
