package history

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

const (
	// absentValue is the value of a key without an object.
	absentValue = ""
	// unobservedValue stands for every value that no response and no condition names.
	unobservedValue = "\x00unobserved"
)

// registerState is the sequential state of one key.
//
// A write with an unknown outcome is concurrent with everything after it, so k of them multiply the
// search by 2^k. Those whose value nobody observed are interchangeable. The state counts them and
// applies one only when a response cannot be explained without it.
type registerState struct {
	value          string
	pendingPuts    int
	pendingCreates int
	pendingDeletes int
	// remainingReads counts the reads of value that are not ordered yet. A value never returns, so
	// replacing it before then cannot succeed. Refusing that at once spares the search every subset
	// of the concurrent writes.
	remainingReads int
	// ended is set by the marker that follows the last response.
	ended bool
}

// endMarker is the input of the operation that follows every response.
type endMarker struct{}

// newRegisterModel returns the model of a key whose history is operations.
func newRegisterModel(operations []*Operation) porcupine.Model {
	readCounts := map[string]int{}
	// replacers has the successful write whose IfMatch names a value. As with remainingReads, no order in which
	// another write replaces that value can succeed.
	replacers := map[string]*Operation{}
	for _, operation := range operations {
		if operation.isSuccessfulRead() {
			readCounts[operation.Response.Value]++
		} else if operation.Response.Outcome == OK && operation.Request.IfMatch != "" {
			replacers[operation.Request.IfMatch] = operation
		}
	}
	return (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{registerState{}} },
		Step: func(state, input, _ any) (successors []any) {
			current := state.(registerState)
			operation, isOperation := input.(*Operation)
			if !isOperation || current.ended {
				return []any{registerState{ended: true}}
			}
			replacer := replacers[current.value]
			mayReplace := current.remainingReads == 0 && (replacer == nil || replacer == operation)
			for _, next := range current.computeSuccessors(operation) {
				switch {
				case next.value != current.value && !mayReplace:
					continue
				case next.value != current.value:
					next.remainingReads = readCounts[next.value]
				case operation.isSuccessfulRead():
					next.remainingReads--
				}
				successors = append(successors, next)
			}
			return successors
		},
	}).ToModel()
}

func (s registerState) computeSuccessors(operation *Operation) []registerState {
	if operation.Response.Outcome == Unknown {
		return s.applyUnknown(&operation.Request)
	}
	if next, isLegal := s.applyCompleted(operation); isLegal {
		return []registerState{next}
	}
	var successors []registerState
	for _, state := range s.applyPending() {
		if next, isLegal := state.applyCompleted(operation); isLegal {
			successors = append(successors, next)
		}
	}
	return successors
}

// applyUnknown handles a write with an unknown outcome and an unobserved value. One with IfMatch is
// legal only where it has an effect, or after the end marker; this excludes equivalent orders.
func (s registerState) applyUnknown(request *Request) []registerState {
	switch {
	case request.IfMatch != "" && request.IfMatch != s.value:
		return nil
	case request.IfMatch != "" && request.Kind == Delete:
		s.value = absentValue
	case request.IfMatch != "":
		s.value = unobservedValue
	case request.Kind == Delete:
		s.pendingDeletes++
	case request.IfAbsent:
		s.pendingCreates++
	default:
		s.pendingPuts++
	}
	return []registerState{s}
}

// applyPending returns the states that one pending write reaches. A longer sequence explains no
// further response, because a failed IfMatch accepts an absent key.
func (s registerState) applyPending() []registerState {
	states := slices.Repeat([]registerState{s}, 3)
	states[0].value, states[0].pendingPuts = unobservedValue, s.pendingPuts-1
	states[1].value, states[1].pendingDeletes = absentValue, s.pendingDeletes-1
	states[2].value, states[2].pendingCreates = unobservedValue, s.pendingCreates-1
	if s.value != absentValue {
		states = states[:2]
	}
	return slices.DeleteFunc(states, func(state registerState) bool {
		return min(state.pendingPuts, state.pendingDeletes, state.pendingCreates) < 0
	})
}

func (s registerState) applyCompleted(operation *Operation) (next registerState, isLegal bool) {
	request, response := &operation.Request, &operation.Response
	conditionHolds := (request.IfMatch == "" || request.IfMatch == s.value) && (!request.IfAbsent || s.value == absentValue)
	switch {
	case response.Outcome == NotFound:
		return s, s.value == absentValue
	case response.Outcome == PreconditionFailed:
		return s, !conditionHolds
	case !operation.isWrite():
		return s, s.value == response.Value && s.value != absentValue
	case request.Kind == Put:
		s.value = request.Value
		return s, conditionHolds
	default:
		s.value = absentValue
		return s, conditionHolds
	}
}
