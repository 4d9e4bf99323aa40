package object

import (
	"crypto/md5"
	"encoding/hex"
	"strconv"
	"strings"
)

// ETag is the MD5 of a single-part object or of a part, or the MD5 of a multipart object's part MD5s.
type ETag struct {
	MD5 [md5.Size]byte
	// PartCount is 0 unless the object was written by a multipart upload.
	PartCount int
}

// AppendQuoted appends the ETag in the double-quoted form that every response uses.
func (e ETag) AppendQuoted(buffer []byte) []byte {
	buffer = hex.AppendEncode(append(buffer, '"'), e.MD5[:])
	return append(appendPartCount(buffer, e.PartCount), '"')
}

// String returns the double-quoted form.
func (e ETag) String() string { return string(e.AppendQuoted(nil)) }

func appendPartCount(buffer []byte, partCount int) []byte {
	if partCount == 0 {
		return buffer
	}
	return strconv.AppendInt(append(buffer, '-'), int64(partCount), 10)
}

// parseETag accepts the quoted and the unquoted form. Text that it rejects matches no object.
func parseETag(text string) (ETag, bool) {
	digest, suffix, isMultipart := strings.Cut(trimETag(text), "-")
	var etag ETag
	if len(digest) != hex.EncodedLen(md5.Size) {
		return ETag{}, false
	}
	if _, err := hex.Decode(etag.MD5[:], []byte(digest)); err != nil {
		return ETag{}, false
	}
	if isMultipart {
		partCount, err := strconv.Atoi(suffix)
		if err != nil || partCount < 1 || partCount > MaxPartCount {
			return ETag{}, false
		}
		etag.PartCount = partCount
	}
	return etag, true
}

func trimETag(text string) string { return strings.Trim(text, "\" \t\r\n") }
