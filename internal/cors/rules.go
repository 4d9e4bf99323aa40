// Package cors stores, validates and matches a bucket's rules for cross-origin resource sharing. It does no I/O.
package cors

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/tyto-store/tyto/internal/ascii"
)

// The limits of S3.
const (
	MaxRuleCount = 100
	maxIDLength  = 255
)

var methods = []string{"GET", "HEAD", "PUT", "POST", "DELETE"}

// Validate returns an error that names the first invalid rule.
func (c *Configuration) Validate() error {
	if len(c.Rules) == 0 || len(c.Rules) > MaxRuleCount {
		return fmt.Errorf("it has %d rules; expected 1 to %d", len(c.Rules), MaxRuleCount)
	}
	for index, rule := range c.Rules {
		if err := rule.validate(); err != nil {
			return fmt.Errorf("rule %d: %w", index+1, err)
		}
	}
	return nil
}

func (r *Rule) validate() error {
	switch {
	case len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0:
		return errors.New("expected at least one AllowedOrigin and one AllowedMethod")
	case len(r.Id) > maxIDLength:
		return fmt.Errorf("the ID has %d bytes; expected at most %d", len(r.Id), maxIDLength)
	case r.GetMaxAgeSeconds() < 0:
		return fmt.Errorf("MaxAgeSeconds is %d; expected at least 0", r.GetMaxAgeSeconds())
	}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(methods, method) {
			return fmt.Errorf("the AllowedMethod %.64q is none of %v", method, methods)
		}
	}
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return fmt.Errorf("%.64q has more than one wildcard", pattern)
		}
	}
	for _, name := range r.ExposeHeaders {
		if strings.Contains(name, "*") || strings.ContainsFunc(name, unicode.IsControl) {
			return fmt.Errorf("the ExposeHeader %.64q has a wildcard or a control character", name)
		}
	}
	return nil
}

// FindRule returns the first rule that allows origin, method and each of headerNames, or nil.
func (c *Configuration) FindRule(origin, method string, headerNames []string) *Rule {
	for _, rule := range c.GetRules() {
		if slices.Contains(rule.AllowedMethods, method) && matchesAny(rule.AllowedOrigins, origin) &&
			!slices.ContainsFunc(headerNames, func(name string) bool { return !matchesAny(rule.AllowedHeaders, name) }) {
			return rule
		}
	}
	return nil
}

// matchesAny ignores ASCII case, which neither origins nor header names have.
func matchesAny(patterns []string, value string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
		if !hasWildcard {
			return ascii.EqualFold(pattern, value)
		}
		return len(value) >= len(prefix)+len(suffix) &&
			ascii.EqualFold(value[:len(prefix)], prefix) && ascii.EqualFold(value[len(value)-len(suffix):], suffix)
	})
}
