package lifecycle

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// selector is the conjunction of a rule's conditions.
type selector struct {
	prefix string
	tags   []*Tag
	// Both bounds are inclusive.
	minSize, maxSize int64
}

// buildSelector fails for conditions that are invalid or that no object satisfies.
func (r *Rule) buildSelector() (selector, error) {
	selected := selector{maxSize: math.MaxInt64}
	filter := r.Filter
	if r.Prefix != nil {
		if filter != nil {
			return selected, errors.New("it has both a Prefix and a Filter; expected at most one")
		}
		filter = &Filter{Prefix: r.Prefix}
	}
	for ; filter != nil; filter = filter.And {
		if err := selected.addFilter(filter); err != nil {
			return selected, err
		}
	}
	return selected, nil
}

func (s *selector) addFilter(filter *Filter) error {
	switch prefix := filter.GetPrefix(); {
	case len(prefix) > maxPrefixSize:
		return fmt.Errorf("its Prefix has %d bytes; expected at most %d", len(prefix), maxPrefixSize)
	case strings.HasPrefix(prefix, s.prefix):
		s.prefix = prefix
	case !strings.HasPrefix(s.prefix, prefix):
		return fmt.Errorf("no key has both of the prefixes %q and %q", s.prefix, prefix)
	}
	for _, tag := range filter.Tags {
		if tag.Key == "" || slices.ContainsFunc(s.tags, func(other *Tag) bool { return other.Key == tag.Key }) {
			return fmt.Errorf("the tag key %q is empty or repeated", tag.Key)
		}
		if s.tags = append(s.tags, tag); len(s.tags) > maxTagCount {
			return fmt.Errorf("its Filter has more than %d tags", maxTagCount)
		}
	}
	if bound := filter.SizeGreaterThan; bound != nil {
		if *bound < 0 || *bound == math.MaxInt64 {
			return fmt.Errorf("ObjectSizeGreaterThan is %d; expected a size in bytes", *bound)
		}
		s.minSize = max(s.minSize, *bound+1)
	}
	if bound := filter.SizeLessThan; bound != nil {
		s.maxSize = min(s.maxSize, max(*bound, 0)-1)
	}
	if s.minSize > s.maxSize {
		return errors.New("no size satisfies its ObjectSizeGreaterThan and ObjectSizeLessThan")
	}
	return nil
}

func (s *selector) isPrefixOnly() bool {
	return len(s.tags) == 0 && s.minSize == 0 && s.maxSize == math.MaxInt64
}

func (s *selector) matches(candidate *Candidate) bool {
	if !strings.HasPrefix(candidate.Key, s.prefix) || candidate.Size < s.minSize || candidate.Size > s.maxSize {
		return false
	}
	for _, tag := range s.tags {
		if candidate.Tags == nil || !candidate.Tags.Contains(tag.Key, tag.Value) {
			return false
		}
	}
	return true
}
