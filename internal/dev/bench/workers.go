package bench

import (
	"context"
	"sync"
)

// task receives the context of its worker.
type task func(ctx context.Context)

// workerPool runs every task at once, on the goroutine that became idle last. That goroutine's stack has already
// grown and is in the CPU's cache. Each worker has its own context, so that requests do not contend for a shared one.
type workerPool struct {
	lifetime context.Context
	// onTaskDone is called after each task.
	onTaskDone func()

	mutex sync.Mutex
	idle  []chan task
}

func (p *workerPool) startTask(next task) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runWorker(next)
		return
	}
	inbox := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	inbox <- next
}

func (p *workerPool) runWorker(next task) {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	for inbox := make(chan task, 1); next != nil; next = <-inbox {
		next(ctx)
		p.mutex.Lock()
		p.idle = append(p.idle, inbox)
		p.mutex.Unlock()
		p.onTaskDone()
	}
}

// stopWorkers requires that all tasks are done.
func (p *workerPool) stopWorkers() {
	for _, inbox := range p.idle {
		close(inbox)
	}
}
