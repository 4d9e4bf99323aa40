package object

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// The headers with which tyto restore makes a write depend on the versions that it has listed.
const (
	NewestFingerprintHeader = "x-amz-tyto-if-newest-fingerprint"
	SourceFingerprintHeader = "x-amz-tyto-copy-source-if-fingerprint"
	// FingerprintLength is the length of their values.
	FingerprintLength = metadata.FingerprintLength
)

// findFailedCondition returns the header of the first condition that fails and the error of a read, or
// nil. The order is that of RFC 9110, section 13.2.2: an ETag condition overrides the date condition of
// the same polarity.
func (c *Conditions) findFailedCondition(info *Info) (header string, failure *Error) {
	switch {
	case c.IfMatch != "" && !matchesETag(c.IfMatch, info.ETag):
		return "If-Match", ErrPreconditionFailed
	case c.IfMatch == "" && !c.IfUnmodifiedSince.IsZero() && info.isModifiedSince(c.IfUnmodifiedSince):
		return "If-Unmodified-Since", ErrPreconditionFailed
	case c.IfNoneMatch != "" && matchesETag(normalizeIfNoneMatch(c.IfNoneMatch), info.ETag):
		return "If-None-Match", ErrNotModified
	case c.IfNoneMatch == "" && !c.IfModifiedSince.IsZero() && !info.isModifiedSince(c.IfModifiedSince):
		return "If-Modified-Since", ErrNotModified
	}
	return "", nil
}

func (c *Conditions) checkRead(info *Info) error {
	switch header, failure := c.findFailedCondition(info); failure {
	case nil:
		return nil
	case ErrNotModified:
		return failure
	default:
		return failure.WithField("Condition", header)
	}
}

func (c *Conditions) checkCopySource(info *Info) error {
	if header, failure := c.findFailedCondition(info); failure != nil {
		return ErrPreconditionFailed.WithField("Condition", "x-amz-copy-source-"+header)
	}
	return nil
}

// isModifiedSince compares whole seconds, the resolution of an HTTP date. A client that sends a shared
// date may hold the earlier version, and one that sends a date up to PromotionTime may hold a deleted one.
func (i *Info) isModifiedSince(date time.Time) bool {
	if i.ModificationTime.Unix() == date.Unix() {
		return i.IsDateShared && !failpoint.IsEnabled("shared-date-is-unmodified")
	}
	return i.ModificationTime.After(date) || !i.PromotionTime.IsZero() && i.PromotionTime.Unix() >= date.Unix()
}

// normalizeIfNoneMatch gives the weak comparison, which If-None-Match uses. It also unquotes the wildcard, which
// some clients quote like an ETag: as an ETag it would match nothing, and the write would overwrite the key.
func normalizeIfNoneMatch(list string) string {
	return strings.ReplaceAll(strings.ReplaceAll(list, "W/", ""), `"*"`, "*")
}

func matchesETag(list string, actual ETag) bool {
	for text := range strings.SplitSeq(list, ",") {
		if etag, ok := parseETag(text); ok && etag == actual || isWildcard(text) {
			return true
		}
	}
	return false
}

func isWildcard(text string) bool { return strings.Trim(text, " \t\r\n") == "*" }

// toRecordConditions returns the conditions that the journal decides for a write, or nil for none.
func (c *Conditions) toRecordConditions() *metadata.Conditions {
	if c.IfMatch == "" && c.IfNoneMatch == "" {
		return nil
	}
	return &metadata.Conditions{IfMatch: toRecordETags(c.IfMatch), IfNoneMatch: toRecordETags(normalizeIfNoneMatch(c.IfNoneMatch))}
}

func toRecordETags(list string) []*metadata.ETag {
	if list == "" {
		return nil
	}
	var etags []*metadata.ETag
	for text := range strings.SplitSeq(list, ",") {
		if isWildcard(text) {
			return []*metadata.ETag{{Any: true}}
		}
		if etag, ok := parseETag(text); ok {
			etags = append(etags, &metadata.ETag{Md5: etag.MD5[:], PartCount: uint32(etag.PartCount)})
		}
	}
	if len(etags) == 0 {
		// An empty list would be no condition; no version or delete marker has this part count.
		return []*metadata.ETag{{PartCount: math.MaxUint32}}
	}
	return etags
}

// addNewestFingerprint returns conditions, which may be nil, with the condition on the key's newest version, unless fingerprint is empty.
func (s *Service) addNewestFingerprint(conditions *metadata.Conditions, fingerprint string) (*metadata.Conditions, error) {
	if fingerprint == "" {
		return conditions, nil
	}
	conditions = cloneConditions(conditions)
	conditions.NewestFingerprint = fingerprint
	return conditions, s.checkVersionConditionSupport()
}

func (s *Service) checkVersionConditionSupport() error {
	if !s.metadata.GetClusterMap().Supports(topology.FeatureVersionConditions) {
		return ErrUnavailable.withMessage("This request depends on a version, which shards can check once every node is upgraded.")
	}
	return nil
}

// cloneConditions accepts nil, and never returns it.
func cloneConditions(conditions *metadata.Conditions) *metadata.Conditions {
	return cmp.Or(conditions.CloneVT(), &metadata.Conditions{})
}

func (c *CopySource) checkFingerprint(record *metadata.Object) error {
	if c.Fingerprint != "" && c.Fingerprint != record.ComputeFingerprint() {
		return ErrPreconditionFailed.WithField("Condition", SourceFingerprintHeader)
	}
	return nil
}
