package object

import (
	"io"
	"time"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
)

// The limits of S3.
const (
	MaxKeyLength = 1024
	// MaxPayloadSize bounds one PutObject, UploadPart, CopyObject or UploadPartCopy.
	MaxPayloadSize = 5 << 30
	// MinPartSize applies to every part of a completed upload except the last.
	MinPartSize  = 5 << 20
	MaxPartCount = 10000
	// MaxPageSize bounds the entries of one listing page and the keys of one DeleteObjects.
	MaxPageSize = 1000
	MaxTagCount = 10
)

// UnknownSize is the Payload.Size of a body whose length is not declared.
const UnknownSize = -1

// Bucket describes a bucket.
type Bucket struct {
	Name         string
	CreationTime time.Time
	// BucketSettings is set only by GetBucket.
	BucketSettings
}

// Info describes one version of an object.
type Info struct {
	Size             int64
	ETag             ETag
	ModificationTime time.Time
	// IsDateShared means that an earlier version of the key may be from the same second.
	IsDateShared bool
	// PromotionTime, unless zero, is when deleting a newer version made this one current again.
	PromotionTime time.Time
	// VersionID is empty if the request names none and the object is older than the bucket's versioning.
	VersionID    string
	IsNoncurrent bool
	Checksum     Checksum
	Encryption   EncryptionMode
	// Headers holds any storage class, the content headers and the user metadata, under the names that the writer chose.
	Headers Pairs
	Tags    Pairs
}

// Conditions holds the preconditions of a request; a zero field is absent. IfMatch and IfNoneMatch are
// the header values as sent: "*", or ETags, quoted or not, separated by commas. A write uses only
// those two.
type Conditions struct {
	IfMatch           string
	IfNoneMatch       string
	IfModifiedSince   time.Time
	IfUnmodifiedSince time.Time
}

// RangeKind selects the form of a Range.
type RangeKind uint8

// The forms of a Range header.
const (
	RangeNone    RangeKind = iota // the whole object
	RangeBounded                  // bytes=First-Last, with First <= Last
	RangeFrom                     // bytes=First-
	RangeSuffix                   // bytes=-SuffixLength
)

// Range is a byte range as the client requested it. The zero value is the whole object.
type Range struct {
	Kind         RangeKind
	First, Last  int64
	SuffixLength int64
}

// GetInput is the input of GetObject and HeadObject.
type GetInput struct {
	Bucket, Key string
	// VersionID is empty for the current version.
	VersionID  string
	Conditions Conditions
	Range      Range
	// PartNumber selects one part, counted from 1. It is 0 when absent, and excludes Range.
	PartNumber int
	// CustomerKey is required exactly if the version is encrypted with it.
	CustomerKey *encryption.Secret
	// IgnoresCustomerKey is for a HeadObject that reveals only what a listing may: no checksum and no byte.
	IgnoresCustomerKey bool
}

// GetOutput is the output of GetObject and HeadObject. Info is also set with ErrNotModified,
// ErrPreconditionFailed and ErrInvalidRange. Info.Checksum covers exactly the selected bytes: it is the part's checksum with
// PartNumber, and absent with a Range.
type GetOutput struct {
	Info
	// ChecksumType is that of the whole object, also when a part is selected.
	ChecksumType ChecksumType
	// Expiration is zero unless a rule selects the version, and that is the current one.
	Expiration lifecycle.Deadline
	// Offset and Length delimit the selected bytes.
	Offset, Length int64
	// IsPartial calls for status 206 and a Content-Range header.
	IsPartial bool
	// Data holds the whole body if Body is nil.
	Data []byte
	// Body, if not nil, yields the whole body and must be closed. Its first bytes are already verified.
	Body Body

	// record is the version that was read. It must not be modified.
	record *metadata.Object
	// plaintextBuffer is the memory of Data if that was decrypted.
	plaintextBuffer *[extent.BlockSize]byte
}

// Body streams the verified bytes of one version. After an error, the caller must abort the response.
type Body interface {
	io.ReadCloser
	// WriteTo passes each chunk to the writer without copying it.
	io.WriterTo
	// Suspend frees the fetched bytes while the client does not read. The next Read or WriteTo fetches them again.
	Suspend()
}

// Payload is the body of PutObject or UploadPart, with what the client declared about it.
type Payload struct {
	// Data holds the whole body if Reader is nil. It is the cheaper form for a body that is in memory.
	Data []byte
	// Reader yields Size bytes. It is read until io.EOF; any other error prevents the commit.
	Reader io.Reader
	// Size is the length of Reader's bytes, or UnknownSize.
	Size int64
	// ContentMD5 is the expected raw MD5, or nil.
	ContentMD5 []byte
	// Checksum names the algorithm to compute and store, and the expected digest unless that is nil.
	Checksum Checksum
	// GetTrailingChecksum, if set, is called after io.EOF, and its result replaces Checksum.
	GetTrailingChecksum func() (Checksum, error)
}

// PutInput is the input of PutObject.
type PutInput struct {
	Bucket, Key   string
	Headers, Tags Pairs
	Conditions    Conditions
	Payload       Payload
	Encryption    Encryption
	Attempt       Attempt
	// AcceptsIdenticalVersion turns a failed condition into a success if the current version has the payload's bytes.
	AcceptsIdenticalVersion bool
}

// WriteOutput describes the object or the part that a request wrote. After PutObject and CompleteUpload,
// ModificationTime is the proposed time; the stored one can be later. After CopyObject it is the stored time,
// or zero if that is unknown.
type WriteOutput struct {
	Size             int64
	ETag             ETag
	ModificationTime time.Time
	Checksum         Checksum
	Encryption       EncryptionMode
	// Expiration is zero if no rule selects the object.
	Expiration lifecycle.Deadline
	// VersionID is empty without versioning. SourceVersionID is the Info.VersionID of the source of a copy.
	VersionID, SourceVersionID string
}

// CopySource names the object that a copy reads. A failed condition is always ErrPreconditionFailed.
type CopySource struct {
	Bucket, Key, VersionID string
	Conditions             Conditions
	CustomerKey            *encryption.Secret
	// Fingerprint, if not empty, must be the ListedMetadata.Fingerprint of the source.
	Fingerprint string
	// OnTransferStart, if not nil, is called at most once, on the caller's goroutine: when the source and
	// the destination have passed every check, and a transfer begins that can take long.
	OnTransferStart func()
	// CheckTransfer, if not nil, precedes OnTransferStart and each repetition of the transfer, and can refuse it. expected has the
	// VersionID, SourceVersionID and Encryption of the result, unless the versioning changes or another attempt decides the call.
	CheckTransfer func(expected WriteOutput) error
}

// CopyInput is the input of CopyObject.
type CopyInput struct {
	Source      CopySource
	Bucket, Key string
	Conditions  Conditions
	// NewestFingerprint, if not empty, requires enabled versioning, and a newest version or marker with that ListedMetadata.Fingerprint.
	NewestFingerprint string
	// ReplaceHeaders and ReplaceTags select Headers and Tags instead of those of the source.
	ReplaceHeaders, ReplaceTags bool
	// The storage class is always that of Headers, as in S3.
	Headers, Tags Pairs
	// HasStorageClass is set if the request names one, even STANDARD.
	HasStorageClass bool
	// ChecksumAlgorithm defaults to that of the source.
	ChecksumAlgorithm ChecksumAlgorithm
	// Encryption is not inherited from the source, except by a copy onto itself of a version under a master key.
	Encryption Encryption
	Attempt    Attempt
	// AuthorizeSource, if not nil, is called with each version that the copy reads, and can refuse it.
	AuthorizeSource func(source *Info) error
}

// Deletion names one key to delete, or one version of it to remove for good. IfMatch is as in Conditions.
type Deletion struct {
	Key, VersionID string
	IfMatch        string
	// NewestFingerprint is as in CopyInput.
	NewestFingerprint string
	// Attempt must be empty unless the request has a condition, which may be that of another key.
	Attempt Attempt
	// Index is the position in the client's request, which can list a key twice.
	Index int
}

// DeletionResult is the outcome of one Deletion.
type DeletionResult struct {
	// MarkerID is the version ID of the delete marker that it has added or removed, if any.
	MarkerID string
	Err      error
}

// ListInput is the input of ListObjects, which serves every version of the listing API.
type ListInput struct {
	Bucket, Prefix, Delimiter string
	// StartAfter is exclusive. If it lies within a common prefix, the listing skips that whole prefix.
	StartAfter string
	// MaxKeys bounds objects plus common prefixes. It is clamped to MaxPageSize; 0 lists nothing.
	MaxKeys int
	// IncludesMetadata sets ListEntry.Metadata. A page then has at most 100 entries.
	IncludesMetadata bool
}

// ListedMetadata is what a listing returns of an object only on request.
type ListedMetadata struct {
	Headers, Tags Pairs
	// The other fields are set only in a listing of versions, once every node can check a Fingerprint.
	Fingerprint string
	Encryption  EncryptionMode
	// MasterKeyID is empty unless Encryption is EncryptionMasterKey.
	MasterKeyID string
	// Checksum is withheld under a customer's key.
	Checksum Checksum
}

// ListEntry is one object of a listing.
type ListEntry struct {
	Key              string
	Size             int64
	ETag             ETag
	ModificationTime time.Time
	// StorageClass is empty for STANDARD.
	StorageClass string
	Metadata     *ListedMetadata
}

// ListOutput is one page, in byte order.
type ListOutput struct {
	Objects        []ListEntry
	CommonPrefixes []string
	IsTruncated    bool
	// NextStartAfter is the last key or common prefix of a truncated page.
	NextStartAfter string
}

// CreateUploadInput is the input of CreateUpload.
type CreateUploadInput struct {
	Bucket, Key       string
	Headers, Tags     Pairs
	ChecksumAlgorithm ChecksumAlgorithm
	ChecksumType      ChecksumType
	Encryption        Encryption
}

// Upload describes a multipart upload in progress.
type Upload struct {
	Key, UploadID     string
	CreationTime      time.Time
	ChecksumAlgorithm ChecksumAlgorithm
	ChecksumType      ChecksumType
	Encryption        EncryptionMode
	// StorageClass is empty for STANDARD.
	StorageClass string
	// Expiration is zero unless a rule aborts the upload. ListUploads does not set it.
	Expiration lifecycle.Deadline
}

// UploadName names a multipart upload in a request.
type UploadName struct {
	Bucket, Key, UploadID string
}

// UploadPartInput is the input of UploadPart.
type UploadPartInput struct {
	UploadName
	PartNumber int
	Payload    Payload
	// Encryption must have the customer's key of the upload, if that has one.
	Encryption Encryption
}

// CopyPartInput is the input of UploadPartCopy.
type CopyPartInput struct {
	UploadName
	PartNumber int
	Source     CopySource
	Encryption Encryption
	// Range is RangeNone, or RangeBounded within the source.
	Range   Range
	Attempt Attempt
}

// CompletedPart is one element of the part list that completes an upload.
type CompletedPart struct {
	PartNumber int
	// ETag is the text as sent, quoted or not.
	ETag     string
	Checksum Checksum
}

// CompleteUploadInput is the input of CompleteUpload.
type CompleteUploadInput struct {
	UploadName
	Parts      []CompletedPart
	Conditions Conditions
	// Checksum, ChecksumType, ObjectSize and Encryption are verified unless they are zero.
	Checksum     Checksum
	ChecksumType ChecksumType
	ObjectSize   *int64
	Encryption   Encryption
	Attempt      Attempt
}

// Part describes a part of an upload or of a multipart object. A part of an object has no ETag and no
// ModificationTime.
type Part struct {
	PartNumber int
	WriteOutput
}

// PartPage selects the parts after PartNumberMarker. MaxParts is clamped to MaxPageSize.
type PartPage struct {
	// CustomerKey is for ListParts, which omits the checksums of an upload under a customer's key without it.
	CustomerKey                *encryption.Secret
	PartNumberMarker, MaxParts int
}

// PartList is one page of parts, in ascending order.
type PartList struct {
	Parts                []Part
	IsTruncated          bool
	NextPartNumberMarker int
}

// ListPartsOutput is the output of ListParts.
type ListPartsOutput struct {
	Upload Upload
	PartList
}

// AttributesOutput is the output of GetObjectAttributes. The total number of parts is ETag.PartCount;
// PartList is empty for a single-part object.
type AttributesOutput struct {
	Info
	PartList
}

// ListUploadsInput is the input of ListUploads. UploadIDMarker is ignored without KeyMarker.
type ListUploadsInput struct {
	Bucket, Prefix, Delimiter string
	KeyMarker, UploadIDMarker string
	MaxUploads                int
}

// ListUploadsOutput is one page of uploads, ordered by key and then by creation time.
type ListUploadsOutput struct {
	Uploads                           []Upload
	CommonPrefixes                    []string
	IsTruncated                       bool
	NextKeyMarker, NextUploadIDMarker string
}
