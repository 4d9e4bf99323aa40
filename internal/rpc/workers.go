package rpc

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines that wait for a request.
const maxIdleWorkers = 256

// workerPool runs blocking handlers on reused goroutines, whose stacks have already grown.
type workerPool struct {
	goroutines *sync.WaitGroup
	closed     <-chan struct{}
	requests   chan *blockingRequest
	idleCount  atomic.Int32
}

// submit never blocks. It must be called from a goroutine that belongs to p.goroutines.
func (p *workerPool) submit(request *blockingRequest) {
	select {
	case p.requests <- request:
	default:
		p.goroutines.Go(func() {
			for ; request != nil; request = p.waitForRequest() {
				request.run()
			}
		})
	}
}

// waitForRequest returns nil when the worker is to exit.
func (p *workerPool) waitForRequest() *blockingRequest {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case request := <-p.requests:
		return request
	case <-p.closed:
		return nil
	}
}
