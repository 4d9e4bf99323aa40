package history

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

var (
	// ErrNotLinearizable means that no order of the operations explains the responses.
	ErrNotLinearizable = errors.New("history is not linearizable")
	// ErrCheckTimeout means that the search ended without a result.
	ErrCheckTimeout = errors.New("linearizability check timed out")
	// ErrInvalidHistory means that the requests break a precondition of Check.
	ErrInvalidHistory = errors.New("invalid history")
)

// reportContext is the number of operations printed on each side of a violation.
const reportContext = 20

// Check returns nil if the history of every key is linearizable. The timeout applies to each key,
// and zero disables it. An IfMatch value must come from an earlier response or acknowledged PUT.
func Check(operations []Operation, timeout time.Duration) error {
	histories, err := partitionByKey(operations)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for key, history := range histories {
		group.Go(func() error { return checkKey(key, history, timeout) })
	}
	return group.Wait()
}

func checkKey(key string, history *keyHistory, timeout time.Duration) error {
	operations, err := history.collectOperations()
	if err != nil {
		return err
	}
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	registerModel, inputs := newRegisterModel(operations), buildCheckerInputs(operations)
	switch porcupine.CheckOperationsTimeout(registerModel, inputs, timeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("%w: key %q, %d operations, timeout %v", ErrCheckTimeout, key, len(operations), timeout)
	default:
		_, info := porcupine.CheckOperationsVerbose(registerModel, inputs, timeout)
		return fmt.Errorf("%w: key %q:\n%s", ErrNotLinearizable, key, formatViolation(operations, info))
	}
}

// buildCheckerInputs keeps the indexes of operations and appends the end marker.
func buildCheckerInputs(operations []*Operation) []porcupine.Operation {
	var end int64
	for _, operation := range operations {
		end = max(end, operation.Return+1)
	}
	inputs := make([]porcupine.Operation, 0, len(operations)+1)
	for _, operation := range operations {
		input := porcupine.Operation{Input: operation, Call: operation.Call, Return: operation.Return}
		if operation.Response.Outcome == Unknown {
			// The model counts such a write as pending from its call, unless it has IfMatch.
			input.Return = operation.Call
			if operation.Request.IfMatch != "" {
				input.Return = end
			}
		}
		inputs = append(inputs, input)
	}
	return append(inputs, porcupine.Operation{Input: endMarker{}, Call: end, Return: end})
}

// formatViolation prints the operations around the first response that the longest legal order
// cannot explain, and any read that still needs the last value of that order.
func formatViolation(operations []*Operation, info porcupine.LinearizationInfo) string {
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	isOrdered := make([]bool, len(operations)+1)
	var lastValue string
	for _, index := range longest {
		isOrdered[index] = true
		if index < len(operations) && operations[index].Request.Kind == Put && operations[index].Response.Outcome == OK {
			lastValue = operations[index].Request.Value
		}
	}
	violation := -1
	for index, operation := range operations {
		if !isOrdered[index] && operation.Response.Outcome != Unknown &&
			(violation < 0 || operation.Return < operations[violation].Return) {
			violation = index
		}
	}
	var report strings.Builder
	for index, operation := range operations {
		if index == violation || (!isOrdered[index] && operation.isSuccessfulRead() && operation.Response.Value == lastValue) {
			fmt.Fprintln(&report, ">", operation)
		} else if max(index-violation, violation-index) <= reportContext {
			fmt.Fprintln(&report, " ", operation)
		}
	}
	return report.String()
}
