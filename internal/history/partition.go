package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// keyHistory is the part of a history that concerns one key.
type keyHistory struct {
	writes []*Operation
	// firstReads and lastReads hold, per value, the read that returned first and the read that was
	// called last. A unique value is current during one interval, so the other reads add no constraint.
	firstReads  map[string]*Operation
	lastReads   map[string]*Operation
	absentReads []*Operation
}

func (h *keyHistory) addRead(read *Operation) {
	if read.Response.Outcome == NotFound {
		h.absentReads = append(h.absentReads, read)
		return
	}
	value := read.Response.Value
	if first := h.firstReads[value]; first == nil || read.Return < first.Return {
		h.firstReads[value] = read
	}
	if last := h.lastReads[value]; last == nil || read.Call > last.Call {
		h.lastReads[value] = read
	}
}

// partitionByKey splits a history by key. A listing becomes one read of each key in its range: a
// page must be fresh for every key, and need not be a snapshot.
func partitionByKey(operations []Operation) (map[string]*keyHistory, error) {
	histories := map[string]*keyHistory{}
	var listings []*Operation
	for index := range operations {
		operation := &operations[index]
		outcome := operation.Response.Outcome
		if operation.Request.Kind == List {
			if outcome == OK {
				listings = append(listings, operation)
			}
			continue
		}
		history := histories[operation.Request.Key]
		if history == nil {
			history = &keyHistory{firstReads: map[string]*Operation{}, lastReads: map[string]*Operation{}}
			histories[operation.Request.Key] = history
		}
		if operation.isWrite() && outcome != Rejected {
			history.writes = append(history.writes, operation)
		} else if outcome == OK || outcome == NotFound {
			history.addRead(operation)
		}
	}
	sortedKeys := slices.Sorted(maps.Keys(histories))
	for _, listing := range listings {
		if err := expandListing(listing, sortedKeys, histories); err != nil {
			return nil, err
		}
	}
	return histories, nil
}

func expandListing(listing *Operation, sortedKeys []string, histories map[string]*keyHistory) error {
	prefix, entries := listing.Request.Key, listing.Response.Entries
	start, _ := slices.BinarySearch(sortedKeys, max(prefix, listing.Request.StartAfter+"\x00"))
	for _, key := range sortedKeys[start:] {
		if !strings.HasPrefix(key, prefix) || (listing.Response.Truncated && len(entries) == 0) {
			break
		}
		read := *listing
		read.Request.Key, read.Response = key, Response{Outcome: NotFound}
		if len(entries) > 0 && entries[0].Key == key {
			read.Response, entries = Response{Outcome: OK, Value: entries[0].Value}, entries[1:]
		}
		histories[key].addRead(&read)
	}
	if len(entries) > 0 {
		return fmt.Errorf("%w: listed key %q is out of order, out of range or was never written: %v",
			ErrNotLinearizable, entries[0].Key, listing)
	}
	return nil
}

// collectOperations returns the operations that constrain the order. A PUT with an unknown outcome
// becomes a success if its value was observed, and ends when the first observation does.
func (h *keyHistory) collectOperations() ([]*Operation, error) {
	operations := slices.Clone(h.absentReads)
	for value, first := range h.firstReads {
		operations = append(operations, first)
		if last := h.lastReads[value]; last != first {
			operations = append(operations, last)
		}
	}
	conditionValues := map[string]bool{}
	for _, write := range h.writes {
		conditionValues[write.Request.IfMatch] = true
	}
	writtenValues := map[string]bool{}
	for _, write := range h.writes {
		value := write.Request.Value
		if write.Request.Kind != Put {
			operations = append(operations, write)
			continue
		}
		if value == absentValue || writtenValues[value] {
			return nil, fmt.Errorf("%w: PUT value %q is empty or not unique: %v", ErrInvalidHistory, value, write)
		}
		writtenValues[value] = true
		observer := h.firstReads[value]
		if write.Response.Outcome == Unknown && observer == nil && conditionValues[value] {
			return nil, fmt.Errorf("%w: IfMatch names value %q, which no response returned: %v", ErrInvalidHistory, value, write)
		}
		if write.Response.Outcome == Unknown && observer != nil {
			resolved := *write
			resolved.Response.Outcome, resolved.Return = OK, max(write.Call, observer.Return)
			write = &resolved
		}
		operations = append(operations, write)
	}
	return operations, nil
}
