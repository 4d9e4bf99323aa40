package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

// Recorder collects operations in memory. It is safe for concurrent use.
type Recorder struct {
	start time.Time

	mutex      sync.Mutex
	eventCount int64
	operations []Operation
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	return &Recorder{start: time.Now()}
}

// Begin records a request and returns the ID to pass to End. Call it before the request is sent.
// The outcome is Unknown until End is called.
func (r *Recorder) Begin(request Request) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventCount++
	elapsed := time.Since(r.start)
	r.operations = append(r.operations, Operation{
		Request: request, Response: Response{Outcome: Unknown},
		Call: r.eventCount, Return: r.eventCount, CallTime: elapsed, ReturnTime: elapsed,
	})
	return len(r.operations) - 1
}

// End records the response to the request with the given ID. Call it after the response arrived.
func (r *Recorder) End(id int, response Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventCount++
	operation := &r.operations[id]
	operation.Response, operation.Return, operation.ReturnTime = response, r.eventCount, time.Since(r.start)
}

// Operations returns a copy of the history in call order.
func (r *Recorder) Operations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}

// Clear frees the history so far. No request may be in flight, and Check cannot be used afterwards on
// keys that were written before.
func (r *Recorder) Clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = nil
}

// WriteFile saves operations as JSON, one operation per line.
func WriteFile(path string, operations []Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for index := 0; index < len(operations) && err == nil; index++ {
		err = encoder.Encode(&operations[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
