package metadata

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// The ID of a version is its write ID, whose length shows whether it is a delete marker.
const (
	ObjectIDSize = 16
	MarkerIDSize = 12
)

// NullVersionID selects the version that was written while the bucket's versioning was not enabled. It must not be modified.
var NullVersionID = []byte{0}

// VersionOwners lets a shard split by size although most of its keys are deleted, and so are absent from the main table.
var VersionOwners = journal.DependentTable{Table: VersionTable, GetOwner: func(rowKey []byte) (key, end []byte) {
	objectKey := keys.TrimSuffix(rowKey)
	return objectKey, keys.GetRowSpan(objectKey).End
}}

// GetVersionID returns the ID that selects o among the versions of its key.
func (o *Object) GetVersionID() []byte {
	if o.HasVersionId {
		return o.WriteId
	}
	return NullVersionID
}

// FingerprintLength is the number of hexadecimal digits in the result of ComputeFingerprint.
const FingerprintLength = 32

// ComputeFingerprint identifies a version or a marker together with its headers and tags. Unlike the revision, it stays
// when the bytes move or the version becomes noncurrent. Replicas must agree on it, so changing it needs a new protocol version.
func (o *Object) ComputeFingerprint() string {
	var encoded []byte
	for _, field := range [...][]byte{o.WriteId, o.Headers, o.Tags} {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:FingerprintLength/2])
}

// IsLatest reports whether o was the newest version of its key when it was read.
func (o *Object) IsLatest() bool { return o.NoncurrentTime == 0 }

// GetVersioning returns VERSIONING_UNSPECIFIED if the configuration is not a BucketConfiguration.
func (b *Bucket) GetVersioning() Versioning {
	var configuration BucketConfiguration
	if len(b.Configuration) == 0 || configuration.UnmarshalVTUnsafe(b.Configuration) != nil {
		return Versioning_VERSIONING_UNSPECIFIED
	}
	return configuration.Versioning
}

// SelectVersionID returns the ID of a version or marker that is added with writeID, or nil if it has none.
func (v Versioning) SelectVersionID(writeID []byte) []byte {
	switch {
	case len(writeID) == 0 || v == Versioning_VERSIONING_UNSPECIFIED:
		return nil
	case v == Versioning_VERSIONING_SUSPENDED:
		return NullVersionID
	}
	return writeID
}

// VersionEntry is a version of a key, or a common prefix.
type VersionEntry struct {
	Key string
	// Version has no parts, and is nil in a common prefix.
	Version *Object
}

// VersionPage is one page of a listing, by key and then from the newest version to the oldest.
type VersionPage struct {
	Entries     []VersionEntry
	IsTruncated bool
}
