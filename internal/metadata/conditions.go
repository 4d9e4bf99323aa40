package metadata

import (
	"bytes"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// IsEmpty reports whether Evaluate succeeds for every version.
func (c *Conditions) IsEmpty() bool {
	return len(c.GetIfMatch()) == 0 && len(c.GetIfNoneMatch()) == 0 && len(c.GetWriteId()) == 0
}

// Evaluate decides the conditions for current, which is nil if the key is absent.
func (c *Conditions) Evaluate(current *Object) Status {
	matches := func(tag *ETag) bool {
		return tag.Any || (tag.PartCount == current.PartCount && bytes.Equal(tag.Md5, current.Md5))
	}
	switch hasIfMatch := len(c.IfMatch) > 0; {
	case len(c.WriteId) > 0 && (!bytes.Equal(c.WriteId, current.GetWriteId()) || c.Revision != current.GetRevision()):
		return Status_STATUS_OBJECT_REPLACED
	case current == nil && hasIfMatch:
		return Status_STATUS_NO_SUCH_KEY
	case current == nil:
		return Status_STATUS_OK
	case hasIfMatch && !slices.ContainsFunc(c.IfMatch, matches), slices.ContainsFunc(c.IfNoneMatch, matches):
		if !failpoint.IsEnabled("ignore-conditions") {
			return Status_STATUS_PRECONDITION_FAILED
		}
	}
	return Status_STATUS_OK
}

// Check returns the error that a write with these conditions gets while current is the key's object.
func (c *Conditions) Check(current *Object) error { return c.Evaluate(current).ToError() }

// GetRecordedID returns the Object.request_id of a version that is stored under these conditions.
func (c *Conditions) GetRecordedID() []byte {
	if c.GetStoresResult() {
		return c.CallId
	}
	return c.GetRequestId()
}

// HasFingerprint reports whether the conditions need topology.FeatureVersionConditions.
func (c *Conditions) HasFingerprint() bool {
	return c.GetSourceFingerprint() != "" || c.GetNewestFingerprint() != ""
}
