package object

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"
)

// uploadID is the creation time (8 bytes), 8 random bytes, the checksum algorithm and the checksum type.
// That of an encrypted upload has one more byte.
// The time orders the uploads of a key, and the algorithm lets UploadPart start without a read. An
// altered ID names no upload, so its fields need no other protection.
type uploadID []byte

const (
	algorithmIndex    = 16
	checksumTypeIndex = 17
	uploadIDSize      = 18
)

func newUploadID(now time.Time, algorithm ChecksumAlgorithm, checksumType ChecksumType) uploadID {
	id := binary.BigEndian.AppendUint64(make([]byte, 0, uploadIDSize), uint64(now.UnixNano()))
	return append(binary.BigEndian.AppendUint64(id, rand.Uint64()), byte(algorithm), byte(checksumType))
}

func parseUploadID(text string) (uploadID, bool) {
	id, err := hex.DecodeString(text)
	return id, err == nil && (len(id) == uploadIDSize || uploadID(id).isEncrypted()) &&
		int(id[algorithmIndex]) < len(algorithms) && int(id[checksumTypeIndex]) < len(checksumTypeNames)
}

func (id uploadID) markEncrypted() uploadID { return append(id, 1) }

func (id uploadID) isEncrypted() bool { return len(id) == uploadIDSize+1 }

func (id uploadID) String() string { return hex.EncodeToString(id) }

// getAlgorithm returns ChecksumNone for the nil ID.
func (id uploadID) getAlgorithm() ChecksumAlgorithm {
	if id == nil {
		return ChecksumNone
	}
	return ChecksumAlgorithm(id[algorithmIndex])
}

func (id uploadID) getChecksumType() ChecksumType { return ChecksumType(id[checksumTypeIndex]) }
