package object

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// NullVersionID is the ID of the version that was written while the bucket's versioning was not enabled.
const NullVersionID = access.NullVersionID

// Versioning is the state of a bucket as S3 spells it. It is empty if versioning was never enabled or suspended.
type Versioning string

// The states that a request can set.
const (
	VersioningEnabled   Versioning = "Enabled"
	VersioningSuspended Versioning = "Suspended"
)

var versioningByState = map[metadata.Versioning]Versioning{
	metadata.Versioning_VERSIONING_ENABLED:   VersioningEnabled,
	metadata.Versioning_VERSIONING_SUSPENDED: VersioningSuspended,
}

// DeleteMarker describes the marker that a read has found in place of an object.
type DeleteMarker struct {
	VersionID        string
	ModificationTime time.Time
}

// ListVersionsInput is the input of ListVersions. VersionIDMarker needs StartAfter, and is a version ID or a NextVersionIDMarker.
type ListVersionsInput struct {
	ListInput
	VersionIDMarker string
}

// ListedVersion is a version or a delete marker, which has no size and no ETag.
type ListedVersion struct {
	ListEntry
	VersionID                string
	IsLatest, IsDeleteMarker bool
}

// ListVersionsOutput is one page, by key and then from the newest version to the oldest.
type ListVersionsOutput struct {
	Versions                           []ListedVersion
	CommonPrefixes                     []string
	IsTruncated                        bool
	NextKeyMarker, NextVersionIDMarker string
}

// GetVersioning returns the state of a bucket.
func (s *Service) GetVersioning(ctx context.Context, bucketName string) (Versioning, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	bucket, err := s.metadata.GetBucket(ctx, bucketName)
	if err != nil {
		return "", translateError(err)
	}
	return versioningByState[bucket.GetVersioning()], nil
}

// SetVersioning returns nil once no node applies a write under the earlier state (I13).
func (s *Service) SetVersioning(ctx context.Context, bucketName string, versioning Versioning) error {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	for state, name := range versioningByState {
		if name == versioning {
			return translateError(s.metadata.ConfigureBucket(ctx, bucketName, func(configuration *metadata.BucketConfiguration) error {
				configuration.Versioning = state
				return nil
			}))
		}
	}
	return NewArgumentError("Status", versioning, "Status is %q; expected Enabled or Suspended.", versioning)
}

// parseVersionID returns nil for empty text.
func parseVersionID(text string) ([]byte, error) {
	switch text {
	case "":
		return nil, nil
	case NullVersionID:
		return metadata.NullVersionID, nil
	}
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != metadata.ObjectIDSize && len(id) != metadata.MarkerIDSize || text != FormatVersionID(id) {
		return nil, NewArgumentError("versionId", text, "%q is not a version ID.", text)
	}
	return id, nil
}

// FormatVersionID returns the text by which clients name the version with id.
func FormatVersionID(id []byte) string {
	if bytes.Equal(id, metadata.NullVersionID) {
		return NullVersionID
	}
	return hex.EncodeToString(id)
}

// describeVersion takes a record whose read has just proven the cached bucket, and the version ID in the request, if any.
func (s *Service) describeVersion(ctx context.Context, bucket, requestedID string, record *metadata.Object) Info {
	info := toInfo(record)
	if info.VersionID = cmp.Or(requestedID, info.VersionID); info.VersionID != "" {
		return info
	}
	if isVersioned, _ := s.metadata.IsVersioned(ctx, bucket); isVersioned {
		info.VersionID = NullVersionID
	}
	return info
}

// getVersionID returns "" for a record from before the bucket's versioning.
func getVersionID(record *metadata.Object) string {
	if record.VersionSequence == 0 {
		return ""
	}
	return FormatVersionID(record.GetVersionID())
}

// selectVersion takes the outcome of a read of the current version, which is usually the one with versionID, and
// returns the version that the request names. versionID may be nil.
func (s *Service) selectVersion(ctx context.Context, bucket, key string, versionID []byte, current *metadata.Object, err error) (*metadata.Object, error) {
	switch {
	case err == nil && (versionID == nil || bytes.Equal(current.GetVersionID(), versionID)):
		return current, nil
	case err != nil && !errors.Is(err, metadata.ErrNoSuchKey):
		return nil, err
	case err != nil && len(versionID) <= len(metadata.NullVersionID):
		// Without versioning, an absent key has neither a delete marker nor a null version.
		if isVersioned, bucketErr := s.metadata.IsVersioned(ctx, bucket); !isVersioned {
			return nil, cmp.Or(bucketErr, err)
		}
	}
	version, err := s.metadata.ReadVersion(ctx, bucket, key, versionID)
	switch {
	case errors.Is(err, metadata.ErrNoSuchKey) && versionID != nil:
		return nil, ErrNoSuchVersion.WithField("VersionId", FormatVersionID(versionID))
	case err != nil || !version.IsDeleteMarker:
		return version, err
	}
	failure := *ErrNoSuchKey
	if versionID != nil {
		failure = *ErrVersionIsMarker
	}
	failure.DeleteMarker = &DeleteMarker{FormatVersionID(version.GetVersionID()), toTime(version.ModifiedTime)}
	return nil, &failure
}

// parseVersionIDMarker returns a nil sequence if text is only a version ID.
func parseVersionIDMarker(text string) (id []byte, sequence *uint64, err error) {
	idText, sequenceText, hasSequence := strings.Cut(text, ".")
	if id, err = parseVersionID(idText); err == nil && hasSequence {
		sequence = new(uint64)
		*sequence, err = strconv.ParseUint(sequenceText, 10, 63)
	}
	if err != nil {
		return nil, nil, NewArgumentError("version-id-marker", text, "version-id-marker is %q; expected a version ID or a NextVersionIdMarker.", text)
	}
	return id, sequence, nil
}

// formatVersionIDMarker adds the sequence number, because the client may delete version before it continues.
func formatVersionIDMarker(version *metadata.Object) string {
	if version.IsLatest() && version.VersionSequence == 0 {
		return NullVersionID
	}
	return FormatVersionID(version.GetVersionID()) + "." + strconv.FormatUint(version.VersionSequence, 10)
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (s *Service) ListVersions(ctx context.Context, input ListVersionsInput) (output ListVersionsOutput, err error) {
	if input.VersionIDMarker != "" && input.StartAfter == "" {
		return output, NewArgumentError("version-id-marker", input.VersionIDMarker, "A version-id-marker needs a key-marker.")
	}
	limit := clampPageSize(input.MaxKeys)
	if input.IncludesMetadata {
		limit = min(limit, maxMetadataPageSize)
	}
	query := metadata.ListQuery{Prefix: input.Prefix, Delimiter: input.Delimiter, StartAfter: input.StartAfter, Limit: max(limit, 1)}
	var startAfterID []byte
	if startAfterID, query.StartAfterSequence, err = parseVersionIDMarker(input.VersionIDMarker); err != nil {
		return output, err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	page, err := s.metadata.ListVersions(ctx, input.Bucket, query, startAfterID)
	if err != nil || limit == 0 {
		return output, translateError(err)
	}
	for _, entry := range page.Entries {
		if entry.Version == nil {
			output.CommonPrefixes = append(output.CommonPrefixes, entry.Key)
		} else {
			output.Versions = append(output.Versions, s.toListedVersion(entry, input.IncludesMetadata))
		}
	}
	if output.IsTruncated = page.IsTruncated; page.IsTruncated {
		last := page.Entries[len(page.Entries)-1]
		if output.NextKeyMarker = last.Key; last.Version != nil {
			output.NextVersionIDMarker = formatVersionIDMarker(last.Version)
		}
	}
	return output, nil
}

func (s *Service) toListedVersion(entry metadata.VersionEntry, includesMetadata bool) ListedVersion {
	version := entry.Version
	listed := ListedVersion{
		ListEntry: ListEntry{Key: entry.Key, Size: int64(version.Size), ETag: toETag(version.Md5, version.PartCount), ModificationTime: toTime(version.ModifiedTime)},
		VersionID: FormatVersionID(version.GetVersionID()), IsLatest: version.IsLatest(), IsDeleteMarker: version.IsDeleteMarker,
	}
	listed.StorageClass = GetStorageClass(version.Headers)
	// Before the cluster is upgraded, a listed version has neither a write ID nor metadata.
	if includesMetadata && len(version.WriteId) > 0 {
		listed.Metadata = s.toListedMetadata(version)
	}
	return listed
}

func (s *Service) toListedMetadata(version *metadata.Object) *ListedMetadata {
	listed := &ListedMetadata{Headers: version.Headers, Tags: version.Tags}
	if !s.metadata.GetClusterMap().Supports(topology.FeatureVersionConditions) {
		return listed
	}
	listed.Fingerprint, listed.Encryption = version.ComputeFingerprint(), getEncryptionMode(version.Encryption)
	if listed.Encryption == EncryptionMasterKey {
		listed.MasterKeyID = encryption.FormatKeyID(version.Encryption.MasterKeyId)
	}
	if listed.Encryption != EncryptionCustomerKey {
		listed.Checksum = decodeChecksum(version.Checksum, version.PartCount)
	}
	return listed
}
