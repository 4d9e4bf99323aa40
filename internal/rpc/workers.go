package rpc

import "github.com/tyto-store/tyto/internal/xp"

import "sync"

// maxIdleWorkers bounds the goroutines that wait for a task.
const maxIdleWorkers = 256

// task is the work of one worker.
type task interface{ run() }

type taskFunction func()

func (f taskFunction) run() { f() }

// RunOnWorker is the go statement for the blocking part of an inline handler. A new goroutine would copy its stack
// several times on the way to a disk. Close waits for work, unless that starts later.
func (t *Transport) RunOnWorker(work func()) {
	if xp.On('i') {
		work()
		return
	}
	t.workers.submit(taskFunction(work))
}

// workerPool runs blocking handlers on reused goroutines, whose stacks have already grown.
type workerPool struct {
	goroutines *sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// idle has the inbox of each waiting worker. The last is used first, because its stack is still in the CPU's cache.
	idle     []chan task
	isClosed bool
}

// submit never blocks.
func (p *workerPool) submit(work task) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.startWorkerLocked(work)
		p.mutex.Unlock()
		return
	}
	inbox := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	inbox <- work
}

func (p *workerPool) startWorkerLocked(work task) {
	if _, isRequest := work.(*blockingRequest); p.isClosed && !isRequest {
		go work.run() // Only a request comes from one of p.goroutines, which keeps their count above zero.
		return
	}
	p.goroutines.Go(func() {
		for inbox := make(chan task, 1); work != nil; work = <-inbox {
			work.run()
			if work = nil; !p.addIdle(inbox) {
				return
			}
		}
	})
}

// addIdle returns false if the worker is to exit.
func (p *workerPool) addIdle(inbox chan task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, inbox)
	return true
}

// close ends each worker once it has no task.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.idle, p.isClosed = nil, true
}

func (t *Transport) RunOnWorker2(work func()) { t.workers.submit(taskFunction(work)) }
