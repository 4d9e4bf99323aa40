package rpc

import "sync"

// maxIdleWorkers bounds the goroutines that wait for a request.
const maxIdleWorkers = 256

// workerPool runs blocking handlers on reused goroutines, whose stacks have already grown.
type workerPool struct {
	goroutines *sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// idle has the inbox of each waiting worker. The last is used first, because its stack is still in the CPU's cache.
	idle     []chan *blockingRequest
	isClosed bool
}

// submit never blocks. It must be called from a goroutine that belongs to p.goroutines.
func (p *workerPool) submit(request *blockingRequest) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		p.startWorker(request)
		return
	}
	inbox := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	inbox <- request
}

func (p *workerPool) startWorker(request *blockingRequest) {
	p.goroutines.Go(func() {
		for inbox := make(chan *blockingRequest, 1); request != nil; request = <-inbox {
			request.run()
			if request = nil; !p.addIdle(inbox) {
				return
			}
		}
	})
}

// addIdle returns false if the worker is to exit.
func (p *workerPool) addIdle(inbox chan *blockingRequest) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, inbox)
	return true
}

// close ends each worker once it has no request.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.idle, p.isClosed = nil, true
}
