package metadata

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// ListQuery selects one page of a listing.
type ListQuery struct {
	Prefix    string
	Delimiter string
	// StartAfter is exclusive. A common prefix that sorts at or before it is not returned, so the
	// last entry of a page continues the listing.
	StartAfter string
	// StartAfterUploadID makes ListUploads include the uploads of key StartAfter with a higher ID.
	StartAfterUploadID []byte
	// StartAfterSequence makes ListVersions include the versions of key StartAfter with a lower Object.version_sequence.
	StartAfterSequence *uint64
	// Limit counts keys and common prefixes together.
	Limit int
}

// ListEntry is a key or a common prefix. Only Key is set in a common prefix.
type ListEntry struct {
	Key      string
	IsPrefix bool
	// The fields of Object with the same names. In a listing of uploads they are zero.
	Size         uint64
	MD5          [16]byte
	PartCount    uint32
	ModifiedTime int64
	// StorageClass is empty for STANDARD.
	StorageClass string
	// Upload is set only in a listing of uploads. It has no tags, and no header but the storage class.
	Upload *Upload
}

// ListPage is one page of a listing, in the byte order of the keys.
type ListPage struct {
	Entries []ListEntry
	// IsTruncated is true if at least one more entry exists.
	IsTruncated bool
}

// PartPage is one page of the parts of an upload.
type PartPage struct {
	// Upload is nil if Completed is set.
	Upload *Upload
	// Parts are in the order of their numbers, and have no segments.
	Parts       []*Part
	IsTruncated bool
	// Completed is the key's current version, if the completion of this upload created it.
	Completed *Object
}

// DecodeListEntries appends the entries of page, whose keys then alias it.
func DecodeListEntries(entries []ListEntry, page []byte, query Query) ([]ListEntry, error) {
	var object Object
	for len(page) > 0 {
		key, keySize := protowire.ConsumeBytes(page)
		summary, summarySize := protowire.ConsumeBytes(page[max(keySize, 0):])
		if keySize < 0 || summarySize < 0 {
			return nil, fmt.Errorf("decode listing: %w", protowire.ParseError(min(keySize, summarySize)))
		}
		page = page[keySize+summarySize:]
		entry := ListEntry{Key: ViewAsString(key), IsPrefix: len(summary) == 0}
		var err error
		switch {
		case entry.IsPrefix:
		case query == Query_QUERY_UPLOAD_PAGE:
			entry.Upload = &Upload{}
			err = DecodeRecord(summary, entry.Upload)
		default:
			object.Size, object.Md5, object.PartCount, object.ModifiedTime, object.Headers = 0, nil, 0, 0, nil
			err = DecodeRecord(summary, &object)
			entry.Size, entry.PartCount, entry.ModifiedTime = object.Size, object.PartCount, object.ModifiedTime
			entry.StorageClass = GetStorageClass(object.Headers)
			copy(entry.MD5[:], object.Md5)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// GetSpan returns the routing keys that the request covers.
func (r *ReadRequest) GetSpan() keys.Span { return keys.Span{Start: r.Key, End: r.EndKey} }

// FindCommonPrefix returns the common prefix that key belongs to, or nil.
func FindCommonPrefix(key []byte, prefixSize int, delimiter []byte) []byte {
	if len(delimiter) == 0 || len(key) < prefixSize {
		return nil
	}
	index := bytes.Index(key[prefixSize:], delimiter)
	if index < 0 {
		return nil
	}
	return key[:prefixSize+index+len(delimiter)]
}

// EncodePrefixEnd overwrites buffer with the first routing key after all that start with prefix.
func EncodePrefixEnd(buffer []byte, bucketID uint64, prefix []byte) []byte {
	return keys.AdvancePastPrefix(keys.AppendObject(buffer[:0], bucketID, ViewAsString(prefix)))
}
