//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
)

// applyOperation reports whether entry has its recorded answer if it executes on state, and returns the next state.
func applyOperation(state version, entry *operation) (bool, version) {
	if !isWrite(entry.Kind) {
		return isReadValid(state, entry), state
	}
	status, next := applyWrite(state, entry)
	return isUnknown(entry.Status) || status == entry.Status || status == 200 && entry.Status == 204, next
}

// isReadOnly reports whether entry changes no state on which it is valid.
func isReadOnly(entry *operation) bool {
	return !isWrite(entry.Kind) || entry.Status == 404 || entry.Status == 412
}

// searchState is the result of a valid order of some operations. pending has the history indexes of the
// operations that have started and are not in that order, sorted by their start.
type searchState struct {
	state   version
	pending []int
}

// orderReads removes the read-only operations that are valid on state from pending. That excludes no solution:
// such an operation can move here from any later position, because it has started and affects no other operation.
func orderReads(history []*operation, state version, pending []int) searchState {
	return searchState{state, slices.DeleteFunc(pending, func(index int) bool {
		isValid, _ := applyOperation(state, history[index])
		return isValid && isReadOnly(history[index])
	})}
}

// orderOperation extends each of states with every valid sequence of pending writes, until the operation at
// targetIndex is ordered. It returns the distinct results.
func orderOperation(history []*operation, states []searchState, targetIndex int) (results []searchState) {
	visited := map[string]bool{}
	for ; len(states) > 0; states = states[1:] {
		current, key := states[0], fmt.Sprint(states[0])
		if visited[key] {
			continue
		}
		visited[key] = true
		if !slices.Contains(current.pending, targetIndex) {
			results = append(results, current)
			continue
		}
		for position, index := range current.pending {
			if isValid, next := applyOperation(current.state, history[index]); isValid {
				states = append(states, orderReads(history, next, slices.Delete(slices.Clone(current.pending), position, position+1)))
			}
		}
	}
	return results
}

// findFirstIllegalOperation returns the first operation at whose end no valid order remains, or nil if history is
// linearizable. A write with an unknown outcome has no end. The search is exhaustive, and branches only on
// concurrent writes, which maxOpenWrites bounds.
func findFirstIllegalOperation(history []*operation) *operation {
	history = slices.SortedFunc(slices.Values(history), func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
	var indexesByEnd []int
	for index, entry := range history {
		if !isUnknown(entry.Status) {
			indexesByEnd = append(indexesByEnd, index)
		}
	}
	slices.SortFunc(indexesByEnd, func(a, b int) int { return cmp.Compare(history[a].End, history[b].End) })
	states, startedCount := []searchState{{}}, 0
	for _, endedIndex := range indexesByEnd {
		for ; startedCount < len(history) && history[startedCount].Start <= history[endedIndex].End; startedCount++ {
			for index, current := range states {
				states[index] = orderReads(history, current.state, append(current.pending, startedCount))
			}
		}
		if states = orderOperation(history, states, endedIndex); len(states) == 0 {
			return history[endedIndex]
		}
	}
	return nil
}
