package history

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type exchange struct {
	request  Request
	response Response
}

func put(value string, outcome Outcome) exchange {
	return exchange{Request{Kind: Put, Key: "k", Value: value}, Response{Outcome: outcome}}
}

func replace(previous, value string, outcome Outcome) exchange {
	return exchange{Request{Kind: Put, Key: "k", Value: value, IfMatch: previous}, Response{Outcome: outcome}}
}

func create(value string, outcome Outcome) exchange {
	return exchange{Request{Kind: Put, Key: "k", Value: value, IfAbsent: true}, Response{Outcome: outcome}}
}

func remove(outcome Outcome) exchange {
	return exchange{Request{Kind: Delete, Key: "k"}, Response{Outcome: outcome}}
}

func removeVersion(value string, outcome Outcome) exchange {
	return exchange{Request{Kind: Delete, Key: "k", IfMatch: value}, Response{Outcome: outcome}}
}

func get(value string) exchange {
	if value == absentValue {
		return exchange{Request{Kind: Get, Key: "k"}, Response{Outcome: NotFound}}
	}
	return exchange{Request{Kind: Get, Key: "k"}, Response{Outcome: OK, Value: value}}
}

func list(startAfter string, truncated bool, entries ...Entry) exchange {
	return exchange{Request{Kind: List, StartAfter: startAfter}, Response{Outcome: OK, Entries: entries, Truncated: truncated}}
}

func recordSequence(exchanges ...exchange) []Operation {
	recorder := NewRecorder()
	for _, exchange := range exchanges {
		recorder.End(recorder.Begin(exchange.request), exchange.response)
	}
	return recorder.Operations()
}

func TestCheckSequentialHistories(t *testing.T) {
	putOtherKey := exchange{Request{Kind: Put, Key: "a", Value: "x"}, Response{Outcome: OK}}
	for name, testCase := range map[string]struct {
		exchanges []exchange
		expected  error
	}{
		"fresh reads":              {[]exchange{get(""), put("1", OK), get("1"), remove(OK), get("")}, nil},
		"stale read":               {[]exchange{put("1", OK), get("1"), put("2", OK), get("1")}, ErrNotLinearizable},
		"lost write":               {[]exchange{put("1", OK), get("")}, ErrNotLinearizable},
		"deleted object":           {[]exchange{put("1", OK), remove(OK), get("1")}, ErrNotLinearizable},
		"value never written":      {[]exchange{put("1", OK), get("2")}, ErrNotLinearizable},
		"unknown PUT applies late": {[]exchange{put("1", Unknown), put("2", OK), get("2"), get("1")}, nil},
		"unknown PUT is lost":      {[]exchange{put("1", OK), put("2", Unknown), get("1")}, nil},
		"unknown PUT applies twice": {
			[]exchange{put("1", Unknown), get("1"), put("2", OK), get("1")}, ErrNotLinearizable},
		"unknown DELETE applies twice": {
			[]exchange{put("1", OK), remove(Unknown), get(""), put("2", OK), get("")}, ErrNotLinearizable},
		"rejected PUT applies":     {[]exchange{put("1", Rejected), get("1")}, ErrNotLinearizable},
		"false 412":                {[]exchange{put("1", OK), replace("1", "2", PreconditionFailed)}, ErrNotLinearizable},
		"412 after an unknown PUT": {[]exchange{put("1", OK), put("2", Unknown), replace("1", "3", PreconditionFailed)}, nil},
		"412 applies":              {[]exchange{put("1", OK), create("2", PreconditionFailed), get("2")}, ErrNotLinearizable},
		"two creators succeed":     {[]exchange{create("1", OK), create("2", OK)}, ErrNotLinearizable},
		"two replacers succeed":    {[]exchange{put("1", OK), replace("1", "2", OK), replace("1", "3", OK)}, ErrNotLinearizable},
		"one deleter succeeds":     {[]exchange{put("1", OK), removeVersion("1", OK), removeVersion("1", NotFound)}, nil},
		"two deleters succeed":     {[]exchange{put("1", OK), removeVersion("1", OK), removeVersion("1", OK)}, ErrNotLinearizable},
		"fresh listing":            {[]exchange{put("1", OK), list("", false, Entry{"k", "1"})}, nil},
		"stale listing":            {[]exchange{put("1", OK), put("2", OK), list("", false, Entry{"k", "1"})}, ErrNotLinearizable},
		"listing omits a key":      {[]exchange{put("1", OK), list("", false)}, ErrNotLinearizable},
		"listing starts later":     {[]exchange{put("1", OK), list("k", false)}, nil},
		"listing is truncated":     {[]exchange{putOtherKey, put("1", OK), list("", true, Entry{"a", "x"})}, nil},
		"listing is out of order": {
			[]exchange{putOtherKey, put("1", OK), list("", false, Entry{"k", "1"}, Entry{"a", "x"})}, ErrNotLinearizable},
		"duplicate value": {[]exchange{put("1", OK), put("1", OK)}, ErrInvalidHistory},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, Check(recordSequence(testCase.exchanges...), time.Minute), testCase.expected)
		})
	}
}

func TestCheckFindsViolationAmongManyUnknownWrites(t *testing.T) {
	exchanges := []exchange{put("old", OK)}
	for index := range 100 {
		exchanges = append(exchanges, put(fmt.Sprint("a", index), Unknown), remove(Unknown),
			replace("old", fmt.Sprint("b", index), Unknown))
	}
	exchanges = append(exchanges, put("new", OK), get("old"))
	err := Check(recordSequence(exchanges...), time.Minute)
	require.ErrorIs(t, err, ErrNotLinearizable)
	require.Regexp(t, `> .* GET k +-> ok old`, err.Error())
}

func TestCheckOrdersManyConcurrentWrites(t *testing.T) {
	const writerCount = 40
	recorder := NewRecorder()
	for index := range writerCount {
		recorder.Begin(put(fmt.Sprint(index), OK).request)
	}
	for id := range writerCount {
		recorder.End(id, Response{Outcome: OK})
	}
	// The write that was called first must be ordered last.
	recorder.End(recorder.Begin(get("0").request), get("0").response)
	require.NoError(t, Check(recorder.Operations(), time.Minute))
}

// checkWithoutReductions is the reference: every operation is searched, and an unknown write never returns.
func checkWithoutReductions(operations []Operation) bool {
	var inputs []porcupine.Operation
	for index := range operations {
		input := porcupine.Operation{Input: &operations[index], Call: operations[index].Call, Return: operations[index].Return}
		if operations[index].Response.Outcome == Unknown {
			input.Return = math.MaxInt64
		}
		inputs = append(inputs, input)
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return registerState{} },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(*Operation)
			next, isLegal := state.(registerState).applyCompleted(operation)
			if !isLegal && operation.Response.Outcome == Unknown {
				return true, state
			}
			return isLegal, next
		},
	}, inputs)
}

func TestReductionsAgreeWithReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		operations := recordSequence(put("0", OK))
		values := []string{absentValue, "0"}
		for index := range rapid.IntRange(1, 8).Draw(t, "operationCount") {
			value := fmt.Sprint(index + 1)
			outcome := rapid.SampledFrom([]Outcome{OK, Unknown}).Draw(t, "outcome")
			conditionalOutcome := rapid.SampledFrom([]Outcome{OK, Unknown, PreconditionFailed}).Draw(t, "conditionalOutcome")
			exchange := rapid.SampledFrom([]exchange{
				put(value, outcome), remove(outcome), create(value, conditionalOutcome),
				replace("0", value, conditionalOutcome), get(rapid.SampledFrom(values).Draw(t, "value")), get(values[len(values)-1]),
			}).Draw(t, "exchange")
			if exchange.request.Kind == Put {
				values = append(values, value)
			}
			call := int64(10 * (index + 1))
			operations = append(operations, Operation{Request: exchange.request, Response: exchange.response,
				Call: call, Return: call + rapid.Int64Range(1, 35).Draw(t, "duration")})
		}
		require.Equal(t, checkWithoutReductions(operations), Check(operations, 0) == nil)
	})
}

func TestWriteFileSavesOneOperationPerLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, WriteFile(path, recordSequence(put("1", OK), get("1"))))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(actual), `"outcome":"ok"`))
	require.Equal(t, 2, strings.Count(string(actual), "\n"))
}
