package access

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// pattern is a text in which * matches any characters, including /, and ? matches one. It is split at each *.
type pattern []segment

// segment is the literal texts between which a pattern has ?. It has at least one, which may be empty.
type segment []string

// parsePattern resolves the escapes ${*}, ${?} and ${$}. Unless hasWildcards, * and ? are literal.
func parsePattern(text string, hasWildcards bool) (pattern, error) {
	var parsed pattern
	var current segment
	var literal []byte
	for rest := text; rest != ""; rest = rest[1:] {
		switch {
		case strings.HasPrefix(rest, "${*}"), strings.HasPrefix(rest, "${?}"), strings.HasPrefix(rest, "${$}"):
			literal, rest = append(literal, rest[2]), rest[3:]
		case strings.HasPrefix(rest, "${"):
			return nil, fmt.Errorf("%q has a policy variable; only the escapes ${*}, ${?} and ${$} are supported", text)
		case hasWildcards && rest[0] == '?':
			current, literal = append(current, string(literal)), nil
		case hasWildcards && rest[0] == '*':
			parsed, current, literal = append(parsed, append(current, string(literal))), nil, nil
		default:
			literal = append(literal, rest[0])
		}
	}
	return append(parsed, append(current, string(literal))), nil
}

// matches never backtracks over a *: the first occurrence of a segment leaves the most text for the later ones.
func (p pattern) matches(text string) bool {
	text, isMatch := p[0].cutPrefix(text)
	if len(p) == 1 || !isMatch {
		return isMatch && text == ""
	}
	for _, inner := range p[1 : len(p)-1] {
		if text, isMatch = inner.cutFirst(text); !isMatch {
			return false
		}
	}
	return p[len(p)-1].isSuffixOf(text)
}

// countSingleWildcards returns the number of ?, each of which can cost one comparison per character of a text.
func (p pattern) countSingleWildcards() (count int) {
	for _, literals := range p {
		count += len(literals) - 1
	}
	return count
}

func (s segment) cutPrefix(text string) (rest string, isMatch bool) {
	for index, literal := range s {
		if index > 0 {
			_, size := utf8.DecodeRuneInString(text)
			if text = text[size:]; size == 0 {
				return "", false
			}
		}
		if text, isMatch = strings.CutPrefix(text, literal); !isMatch {
			return "", false
		}
	}
	return text, true
}

// cutFirst returns the text after the first occurrence of s.
func (s segment) cutFirst(text string) (rest string, isMatch bool) {
	if len(s) == 1 {
		_, rest, isMatch = strings.Cut(text, s[0])
		return rest, isMatch
	}
	for start := range text {
		if rest, isMatch = s.cutPrefix(text[start:]); isMatch {
			return rest, true
		}
	}
	return "", false
}

func (s segment) isSuffixOf(text string) (isMatch bool) {
	for index := len(s) - 1; ; index-- {
		if text, isMatch = strings.CutSuffix(text, s[index]); !isMatch || index == 0 {
			return isMatch
		}
		_, size := utf8.DecodeLastRuneInString(text)
		if text = text[:len(text)-size]; size == 0 {
			return false
		}
	}
}
