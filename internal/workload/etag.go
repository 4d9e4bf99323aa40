package workload

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"strconv"
)

// etag is the digest in an ETag. The part count of a multipart ETag is not kept.
type etag [md5.Size]byte

func (e etag) String() string { return hex.EncodeToString(e[:]) }

// parseETag accepts the quoting of a header or of XML. It returns the zero value, which matches no
// write, for a malformed ETag.
func parseETag(text []byte) etag {
	var digest etag
	if len(text) > 0 && text[0] == '&' {
		text = text[bytes.IndexByte(text, ';')+1:]
	} else if len(text) > 0 && text[0] == '"' {
		text = text[1:]
	}
	if len(text) < 2*len(digest) {
		return etag{}
	}
	if _, err := hex.Decode(digest[:], text[:2*len(digest)]); err != nil {
		return etag{}
	}
	return digest
}

// formatHeader returns the value for If-Match or If-None-Match. partCount is 0 after a plain PUT.
func (e etag) formatHeader(partCount int) string {
	if partCount > 0 {
		return `"` + e.String() + "-" + strconv.Itoa(partCount) + `"`
	}
	return `"` + e.String() + `"`
}
