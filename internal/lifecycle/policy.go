// Package lifecycle stores, validates and evaluates the lifecycle rules of a bucket. It has no I/O and reads no clock;
// package expiry applies the rules.
package lifecycle

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Day is the unit of the rules, unless a test shortens it.
const Day = 24 * time.Hour

// Target is a kind of row that a rule can expire.
type Target uint8

const (
	// CurrentVersion ages from its modification time.
	CurrentVersion Target = iota
	// NoncurrentVersion, which can be a delete marker, ages from the write that superseded it.
	NoncurrentVersion
	// LoneMarker is a delete marker that is the only version of its key. It ages from its creation.
	LoneMarker
	// IncompleteUpload ages from its creation.
	IncompleteUpload
	targetCount
)

// TagSet is the tags of an object.
type TagSet interface{ Contains(key, value string) bool }

// Candidate is what the rules know of a row.
type Candidate struct {
	Key  string
	Size int64
	// Tags may be nil.
	Tags TagSet
	// StartTime is when its age starts, in Unix milliseconds.
	StartTime int64
	// NewerCount is the number of newer noncurrent versions of a NoncurrentVersion, delete markers included.
	NewerCount int
}

// Deadline is when a rule expires a Candidate.
type Deadline struct {
	// Time is in Unix milliseconds.
	Time   int64
	RuleID string
	// RetainedCount is the Candidate.NewerCount that the rule requires.
	RetainedCount int
}

// action is the part of an enabled rule for one Target.
type action struct {
	selector
	ruleID string
	// If days is 0, the deadline is date.
	days, date    int64
	retainedCount int
}

// Policy is the enabled rules of a Configuration. It is immutable.
type Policy struct {
	dayMilliseconds int64
	actions         [targetCount][]action
}

// ParsePolicy decodes a stored Configuration. day must be at least a millisecond.
func ParsePolicy(encoded []byte, day time.Duration) (*Policy, error) {
	configuration := &Configuration{}
	if err := configuration.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode lifecycle rules: %w", err)
	}
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	policy := &Policy{dayMilliseconds: day.Milliseconds()}
	for _, rule := range configuration.Rules {
		if rule.IsEnabled {
			policy.addRule(rule)
		}
	}
	return policy, nil
}

func (p *Policy) addRule(rule *Rule) {
	selected, _ := rule.buildSelector() // Validate has checked it.
	addAction := func(target Target, added action) {
		added.selector, added.ruleID = selected, rule.Id
		p.actions[target] = append(p.actions[target], added)
	}
	switch expiration := rule.Expiration; {
	case expiration.GetDays() > 0:
		addAction(CurrentVersion, action{days: int64(*expiration.Days)})
		if selected.isPrefixOnly() {
			addAction(LoneMarker, action{days: int64(*expiration.Days)})
		}
	case expiration.GetRemovesLoneMarkers():
		addAction(LoneMarker, action{})
	case expiration != nil && expiration.Date != nil:
		addAction(CurrentVersion, action{date: *expiration.Date})
	}
	if noncurrent := rule.NoncurrentExpiration; noncurrent != nil {
		addAction(NoncurrentVersion, action{days: int64(noncurrent.Days), retainedCount: int(noncurrent.GetRetainedCount())})
	}
	if rule.AbortUploadDays != nil {
		addAction(IncompleteUpload, action{days: int64(*rule.AbortUploadDays)})
	}
}

// FindDeadline returns the earliest deadline of the rules that select candidate, or false if none does.
func (p *Policy) FindDeadline(target Target, candidate *Candidate) (earliest Deadline, found bool) {
	for index := range p.actions[target] {
		action := &p.actions[target][index]
		if candidate.NewerCount < action.retainedCount || !action.matches(candidate) {
			continue
		}
		deadline := action.date
		if action.days > 0 {
			// S3 rounds up to midnight UTC.
			deadline = ((candidate.StartTime+p.dayMilliseconds-1)/p.dayMilliseconds + action.days) * p.dayMilliseconds
		}
		if !found || deadline < earliest.Time {
			earliest, found = Deadline{deadline, action.ruleID, action.retainedCount}, true
		}
	}
	return earliest, found
}

// ListPrefixes returns sorted key prefixes that cover what the rules for targets can select. None starts with another.
func (p *Policy) ListPrefixes(targets ...Target) (disjoint []string) {
	var prefixes []string
	for _, target := range targets {
		for _, action := range p.actions[target] {
			prefixes = append(prefixes, action.prefix)
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}
