package keys

import "bytes"

// Span is the keys from Start up to, but not including, End. An empty End means no upper bound.
type Span struct {
	Start, End []byte
}

// GetPrefixSpan returns the keys that start with prefix.
func GetPrefixSpan(prefix []byte) Span { return Span{prefix, AdvancePastPrefix(bytes.Clone(prefix))} }

// AdvancePastPrefix overwrites prefix with the first key after all that start with it, and returns
// that key, or nil if there is none.
func AdvancePastPrefix(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index]++; prefix[index] != 0 {
			return prefix[:index+1]
		}
	}
	return nil
}

// GetSuccessor returns the first key after key.
func GetSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// IsBeforeEnd reports whether key sorts before the span's end.
func (s Span) IsBeforeEnd(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(key, s.Start) >= 0 && s.IsBeforeEnd(key)
}

// IsEmpty reports whether the span has no key.
func (s Span) IsEmpty() bool { return !s.IsBeforeEnd(s.Start) }

// Intersect returns the keys that are in both spans.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if len(other.End) > 0 && s.IsBeforeEnd(other.End) {
		s.End = other.End
	}
	return s
}

// GetBucketContentSpan returns the routing keys of the objects in the bucket with id.
func GetBucketContentSpan(id uint64) Span { return GetPrefixSpan(EncodeObject(id, "")) }
