package syncutil

import "sync/atomic"

const maxIdleWorkerCount = 16

// WorkerPool reuses goroutines, because a new one must grow its stack again. It limits only the idle ones.
type WorkerPool struct {
	tasks     chan func()
	stop      <-chan struct{}
	idleCount atomic.Int32
}

// NewWorkerPool returns a pool whose idle goroutines end once stop is closed.
func NewWorkerPool(stop <-chan struct{}) *WorkerPool {
	return &WorkerPool{tasks: make(chan func()), stop: stop}
}

// StartTask runs task on an idle goroutine or on a new one. It does not block, and also works after stop is closed.
func (p *WorkerPool) StartTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *WorkerPool) runTasks(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the goroutine must end.
func (p *WorkerPool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stop:
		return nil
	}
}
