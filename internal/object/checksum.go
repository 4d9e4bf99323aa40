package object

import (
	"bytes"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/tyto-store/tyto/internal/ascii"
)

// ChecksumAlgorithm identifies an S3 checksum algorithm. The values are stored in records.
type ChecksumAlgorithm uint8

// The supported algorithms.
const (
	ChecksumNone ChecksumAlgorithm = iota
	ChecksumCRC32
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256
)

var algorithms = [...]struct {
	name    string
	size    int
	newHash func() hash.Hash
	// polynomial is the bit-reversed generator of a CRC, and 0 for other algorithms.
	polynomial uint64
}{
	ChecksumNone:      {},
	ChecksumCRC32:     {"CRC32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	ChecksumCRC32C:    {"CRC32C", crc32.Size, func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
	ChecksumCRC64NVME: {"CRC64NVME", crc64nvme.Size, func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	ChecksumSHA1:      {"SHA1", sha1.Size, sha1.New, 0},
	ChecksumSHA256:    {"SHA256", sha256.Size, sha256.New, 0},
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ParseChecksumAlgorithm returns the algorithm with the given S3 name, in any letter case.
func ParseChecksumAlgorithm(name string) (ChecksumAlgorithm, bool) {
	for algorithm := ChecksumCRC32; algorithm <= ChecksumSHA256; algorithm++ {
		if ascii.EqualFold(name, algorithm.String()) {
			return algorithm, true
		}
	}
	return ChecksumNone, false
}

// String returns the S3 name, such as "CRC32C", or "" for ChecksumNone.
func (a ChecksumAlgorithm) String() string { return algorithms[a].name }

// Size returns the length of a digest in bytes.
func (a ChecksumAlgorithm) Size() int { return algorithms[a].size }

// NewHash returns a hash for any algorithm other than ChecksumNone.
func (a ChecksumAlgorithm) NewHash() hash.Hash { return algorithms[a].newHash() }

func (a ChecksumAlgorithm) isCRC() bool { return algorithms[a].polynomial != 0 }

// ChecksumType says how the checksum of a multipart object derives from those of its parts.
type ChecksumType uint8

// The checksum types. The values are stored in records and upload IDs.
const (
	// ChecksumTypeDefault selects the algorithm's default in an input.
	ChecksumTypeDefault ChecksumType = iota
	// ChecksumTypeFullObject is the checksum of the object's bytes.
	ChecksumTypeFullObject
	// ChecksumTypeComposite is the checksum of the concatenated part checksums.
	ChecksumTypeComposite
)

var checksumTypeNames = [...]string{"", "FULL_OBJECT", "COMPOSITE"}

// ParseChecksumType returns the type with the given S3 name; "" is ChecksumTypeDefault.
func ParseChecksumType(name string) (ChecksumType, bool) {
	for index, candidate := range checksumTypeNames {
		if ascii.EqualFold(name, candidate) {
			return ChecksumType(index), true
		}
	}
	return ChecksumTypeDefault, false
}

// String returns the S3 name, or "" for ChecksumTypeDefault.
func (t ChecksumType) String() string { return checksumTypeNames[t] }

// Checksum is a digest and its algorithm. The zero value means that there is none.
type Checksum struct {
	Algorithm ChecksumAlgorithm
	// Digest is the raw, big-endian value.
	Digest []byte
	// PartCount is 0 unless the checksum is composite.
	PartCount int
}

// ParseChecksum decodes base64 text with an optional "-N" suffix. Malformed text is an ErrBadDigest.
func ParseChecksum(algorithm ChecksumAlgorithm, text string) (Checksum, error) {
	encoded, suffix, isComposite := strings.Cut(text, "-")
	digest, err := base64.StdEncoding.DecodeString(encoded)
	checksum := Checksum{Algorithm: algorithm, Digest: digest}
	if err == nil && isComposite {
		checksum.PartCount, err = strconv.Atoi(suffix)
	}
	if err != nil || len(digest) != algorithm.Size() {
		return Checksum{}, ErrBadDigest.withMessage("The value %q is not a %s checksum in base64.", text, algorithm)
	}
	return checksum, nil
}

// Type returns ChecksumTypeComposite or ChecksumTypeFullObject.
func (c Checksum) Type() ChecksumType {
	if c.PartCount > 0 {
		return ChecksumTypeComposite
	}
	return ChecksumTypeFullObject
}

// AppendBase64 appends the digest in base64, with the "-N" suffix if the checksum is composite.
func (c Checksum) AppendBase64(buffer []byte) []byte {
	return appendPartCount(base64.StdEncoding.AppendEncode(buffer, c.Digest), c.PartCount)
}

// String returns the form that AppendBase64 appends.
func (c Checksum) String() string { return string(c.AppendBase64(nil)) }

// verify compares c, computed from the stored bytes, with what the client declared. A client may omit
// the suffix of a composite checksum.
func (c Checksum) verify(expected Checksum) error {
	if c.Algorithm != expected.Algorithm || !bytes.Equal(c.Digest, expected.Digest) ||
		expected.PartCount != 0 && expected.PartCount != c.PartCount {
		return ErrBadDigest.withMessage("The %s checksum %s does not match the received bytes.", expected.Algorithm, expected)
	}
	return nil
}
