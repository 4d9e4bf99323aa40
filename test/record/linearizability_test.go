//go:build linux

package main

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// generateHistory returns overlapping operations, of which some execute on an outdated state. Times are
// integers, so starts and ends can be equal.
func generateHistory(source *rand.Rand) (history []*operation) {
	kinds := []string{"put", "put", "copy", "delete", "put-tags", "self-copy", "get", "get", "get-tags", "list"}
	states := []version{{}}
	for id := int64(2); id < 18; id++ {
		state := states[len(states)-1]
		if source.IntN(6) == 0 {
			state = states[source.IntN(len(states))]
		}
		entry := &operation{Kind: kinds[source.IntN(len(kinds))], Status: 200, Result: state,
			Start: float64(id - source.Int64N(4)), End: float64(id + source.Int64N(4))}
		history = append(history, entry)
		if !isWrite(entry.Kind) {
			if state.Content == 0 && entry.Kind != "list" {
				entry.Status = 404
			}
			continue
		}
		entry.Input, entry.IfMatch = version{id, id, id}, []int64{0, 0, 0, -1, 1, state.Content}[source.IntN(6)]
		switch entry.Kind {
		case "copy":
			entry.Input.Content = 1
		case "put-tags", "self-copy":
			entry.Input.Content = 0
		}
		var next version
		if entry.Status, next = applyWrite(state, entry); source.IntN(5) == 0 {
			entry.Status, next = statusBroken, []version{state, next}[source.IntN(2)]
		}
		states = append(states, next)
	}
	return history
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return version{} },
		Step: func(state, input, _ any) (bool, any) { return applyOperation(state.(version), input.(*operation)) },
	}
	const historyCount = 4000
	legalCount := 0
	for historySeed := range uint64(historyCount) {
		history := generateHistory(rand.New(rand.NewPCG(historySeed, 0)))
		var operations []porcupine.Operation
		for _, entry := range history {
			end := int64(entry.End)
			if isUnknown(entry.Status) {
				end = math.MaxInt64
			}
			operations = append(operations, porcupine.Operation{Input: entry, Call: int64(entry.Start), Return: end})
		}
		isLegal := porcupine.CheckOperations(model, operations)
		require.Equal(t, isLegal, findFirstIllegalOperation(history) == nil, "seed %d", historySeed)
		if isLegal {
			legalCount++
		}
	}
	require.InDelta(t, historyCount/2, legalCount, historyCount/3, "both results must be frequent")
}

func TestSearchDecidesManyConcurrentReads(t *testing.T) {
	var history []*operation
	for id := int64(1); id <= maxOpenWrites; id++ {
		history = append(history, &operation{Kind: "put", Status: 200, Input: version{id, id, id}, End: 2})
		for range 40 {
			history = append(history, &operation{Kind: "get", Status: 200, Result: version{id, id, 0}, Start: 1, End: 3})
		}
	}
	history = append(history, &operation{Kind: "get", Status: 200, Result: version{1, 1, 0}, Start: 4, End: 5})
	require.Nil(t, findFirstIllegalOperation(history))

	staleRead := &operation{Kind: "get", Status: 200, Result: version{2, 2, 0}, Start: 6, End: 7}
	require.Same(t, staleRead, findFirstIllegalOperation(append(history, staleRead)))
}
