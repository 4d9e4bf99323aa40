package lifecycle

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

// The limits of S3.
const (
	MaxRuleCount     = 1000
	MaxRetainedCount = 100
	maxIDLength      = 255
	maxPrefixSize    = 1024
	maxTagCount      = 10
)

// Validate returns an error that names the first invalid rule and its S3 element.
func (c *Configuration) Validate() error {
	if len(c.Rules) == 0 || len(c.Rules) > MaxRuleCount {
		return fmt.Errorf("the configuration has %d rules; expected 1 to %d", len(c.Rules), MaxRuleCount)
	}
	ids := make(map[string]bool, len(c.Rules))
	for index, rule := range c.Rules {
		if length := utf8.RuneCountInString(rule.Id); length == 0 || length > maxIDLength {
			return fmt.Errorf("the ID of rule %d has %d characters; expected 1 to %d", index+1, length, maxIDLength)
		}
		if ids[rule.Id] {
			return fmt.Errorf("two rules have the ID %q", rule.Id)
		}
		ids[rule.Id] = true
		if err := rule.validate(); err != nil {
			return fmt.Errorf("rule %q: %w", rule.Id, err)
		}
	}
	return nil
}

func (r *Rule) validate() error {
	selected, err := r.buildSelector()
	if err != nil {
		return err
	}
	noncurrent := r.NoncurrentExpiration
	switch {
	case r.Expiration == nil && noncurrent == nil && r.AbortUploadDays == nil:
		return errors.New("it has no action; expected Expiration, NoncurrentVersionExpiration or AbortIncompleteMultipartUpload")
	case r.AbortUploadDays != nil && *r.AbortUploadDays < 1:
		return fmt.Errorf("DaysAfterInitiation is %d; expected at least 1", *r.AbortUploadDays)
	case r.AbortUploadDays != nil && !selected.isPrefixOnly():
		return errors.New("AbortIncompleteMultipartUpload excludes a filter by tag or size")
	case r.Expiration.GetRemovesLoneMarkers() && !selected.isPrefixOnly():
		return errors.New("ExpiredObjectDeleteMarker excludes a filter by tag or size")
	case noncurrent != nil && noncurrent.Days < 1:
		return fmt.Errorf("NoncurrentDays is %d; expected at least 1", noncurrent.Days)
	case noncurrent.GetRetainedCount() < 0 || noncurrent.GetRetainedCount() > MaxRetainedCount:
		return fmt.Errorf("NewerNoncurrentVersions is %d; expected 0 to %d", noncurrent.GetRetainedCount(), MaxRetainedCount)
	case r.Expiration != nil:
		return r.Expiration.validate()
	}
	return nil
}

func (e *Expiration) validate() error {
	switch hasDeadline := e.Days != nil || e.Date != nil; {
	case e.Days != nil && e.Date != nil, hasDeadline && e.GetRemovesLoneMarkers(), !hasDeadline && e.RemovesLoneMarkers == nil:
		return errors.New("its Expiration needs exactly one of Days, Date and ExpiredObjectDeleteMarker")
	case e.Days != nil && *e.Days < 1:
		return fmt.Errorf("the Days of its Expiration are %d; expected at least 1", *e.Days)
	case e.GetDate()%Day.Milliseconds() != 0:
		return fmt.Errorf("the Date of its Expiration is %s; expected midnight UTC", time.UnixMilli(*e.Date).UTC().Format(time.RFC3339Nano))
	}
	return nil
}
