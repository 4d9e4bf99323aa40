package workload

import (
	"context"
	"sync"
)

// workerPool holds the idle workers of an open loop. A request goes to the endpoint of the worker that has been
// idle longest, and there to the most recently idle one, as in the pools of SDKs. A connection that is
// reused at once acknowledges a response with its next request, which saves a packet.
type workerPool struct {
	// idleEndpoints holds the index of the endpoint of each idle worker.
	idleEndpoints chan int

	mutex sync.Mutex
	// stacks holds the channels of the idle workers, by endpoint. It is nil after close.
	stacks [][]chan<- instant
}

func newWorkerPool(endpointCount, workerCount int) *workerPool {
	return &workerPool{idleEndpoints: make(chan int, workerCount), stacks: make([][]chan<- instant, endpointCount)}
}

// addIdleWorker reports whether the pool is open. requests must have a capacity of 1.
func (p *workerPool) addIdleWorker(endpointIndex int, requests chan<- instant) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stacks == nil {
		return false
	}
	p.stacks[endpointIndex] = append(p.stacks[endpointIndex], requests)
	p.idleEndpoints <- endpointIndex
	return true
}

// waitForRequest returns the scheduled time of the worker's next request, unless the pool closes first.
func (p *workerPool) waitForRequest(endpointIndex int, requests chan instant) (scheduled instant, isOpen bool) {
	if p.addIdleWorker(endpointIndex, requests) {
		scheduled, isOpen = <-requests
	}
	return scheduled, isOpen
}

// dispatchRequest waits for an idle worker, and reports whether one took the request before ctx ended.
func (p *workerPool) dispatchRequest(ctx context.Context, scheduled instant) bool {
	select {
	case <-ctx.Done():
		return false
	case endpointIndex := <-p.idleEndpoints:
		p.mutex.Lock()
		stack := p.stacks[endpointIndex]
		requests := stack[len(stack)-1]
		p.stacks[endpointIndex] = stack[:len(stack)-1]
		p.mutex.Unlock()
		requests <- scheduled
		return true
	}
}

// close must not be concurrent with dispatchRequest.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, stack := range p.stacks {
		for _, requests := range stack {
			close(requests)
		}
	}
	p.stacks = nil
}
