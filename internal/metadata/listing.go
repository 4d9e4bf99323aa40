package metadata

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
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
	// Upload is set only in a listing of uploads, and has no headers or tags.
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

// A page crosses the network as a sequence of length-prefixed (key, summary) pairs. A summary is
// the leading fields of the stored record, so neither side decodes the rest. It is empty for a
// common prefix.
const (
	objectSummaryFields = 4
	uploadSummaryFields = 2
)

func appendListEntry(page, key, summary []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(page, key), summary)
}

// cutSummary returns the format version and the first fieldCount fields of a stored record.
func cutSummary(value []byte, fieldCount int) ([]byte, error) {
	rest, err := stripFormatVersion(value)
	if err != nil {
		return nil, err
	}
	for len(rest) > 0 && int(rest[0]>>3) <= fieldCount {
		size := protowire.ConsumeFieldValue(protowire.Number(rest[0]>>3), protowire.Type(rest[0]&7), rest[1:])
		if size < 0 {
			return nil, fmt.Errorf("decode record summary: %w", protowire.ParseError(size))
		}
		rest = rest[1+size:]
	}
	return value[:len(value)-len(rest)], nil
}

// decodeListEntries appends the entries of page, whose keys then alias it.
func decodeListEntries(entries []ListEntry, page []byte, query Query) ([]ListEntry, error) {
	var object Object
	for len(page) > 0 {
		key, keySize := protowire.ConsumeBytes(page)
		summary, summarySize := protowire.ConsumeBytes(page[max(keySize, 0):])
		if keySize < 0 || summarySize < 0 {
			return nil, fmt.Errorf("decode listing: %w", protowire.ParseError(min(keySize, summarySize)))
		}
		page = page[keySize+summarySize:]
		entry := ListEntry{Key: viewAsString(key), IsPrefix: len(summary) == 0}
		var err error
		switch {
		case entry.IsPrefix:
		case query == Query_QUERY_UPLOAD_PAGE:
			entry.Upload = &Upload{}
			err = decodeRecord(summary, entry.Upload)
		default:
			object.Size, object.Md5, object.PartCount, object.ModifiedTime = 0, nil, 0, 0
			err = decodeRecord(summary, &object)
			entry.Size, entry.PartCount, entry.ModifiedTime = object.Size, object.PartCount, object.ModifiedTime
			copy(entry.MD5[:], object.Md5)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
