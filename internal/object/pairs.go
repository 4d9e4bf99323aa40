package object

import (
	"encoding/binary"
	"iter"
)

// Pairs is an ordered list of names and values in its stored encoding: each string is preceded by its
// length as a varint. Records carry it opaquely, so no replica decodes it and a GET iterates over it
// without allocating. The zero value is the empty list.
type Pairs []byte

// AppendPair returns pairs with one more entry.
func AppendPair[Name, Value string | []byte](pairs Pairs, name Name, value Value) Pairs {
	pairs = append(binary.AppendUvarint(pairs, uint64(len(name))), name...)
	return append(binary.AppendUvarint(pairs, uint64(len(value))), value...)
}

// All iterates over the names and values, which alias p.
func (p Pairs) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for rest := []byte(p); len(rest) > 0; {
			var name, value []byte
			name, rest = cutString(rest)
			value, rest = cutString(rest)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Len returns the number of entries.
func (p Pairs) Len() int {
	count := 0
	for range p.All() {
		count++
	}
	return count
}

func cutString(encoded []byte) (value, rest []byte) {
	length, prefixLength := binary.Uvarint(encoded)
	if prefixLength <= 0 || length > uint64(len(encoded)-prefixLength) {
		return nil, nil
	}
	end := prefixLength + int(length)
	return encoded[prefixLength:end:end], encoded[end:]
}

// Contains reports whether an entry has name and value.
func (p Pairs) Contains(name, value string) bool {
	for entryName, entryValue := range p.All() {
		if string(entryName) == name && string(entryValue) == value {
			return true
		}
	}
	return false
}
