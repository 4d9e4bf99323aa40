package metadata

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
