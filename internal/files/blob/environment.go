package blob

import (
	"context"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
)

// environment is the state that all components of a Service share.
type environment struct {
	Coverage     *Coverage
	SuspectFiles *SuspectFiles

	options        Options
	self           ids.NodeID
	links          *transfer.Links
	groups         *groupTable
	verdict        verdictSignal
	cleanup        cleanupState
	starvation     pacing.StarvationDetector
	stalls         stallGuard
	transferClaims transferClaimTable
	repairedCopies repairedCopyTable
	// pendingUploads has the files of this node's uploads that may lack their third holder.
	pendingUploads waiterTable

	ctx     context.Context
	cancel  context.CancelFunc
	tasks   *semaphore.Weighted
	workers *syncutil.WorkerPool
}

// startTask runs task on another goroutine, unless there are too many or the Service is closed.
func (e *environment) startTask(task func(context.Context)) error {
	if !e.tasks.TryAcquire(1) {
		return problem.Errorf(problem.Overloaded, "node %s is stopping or runs %d file tasks", e.self, maxTaskCount)
	}
	e.workers.StartTask(func() {
		defer e.tasks.Release(1)
		task(e.ctx)
	})
	return nil
}

// startShortTask is startTask for a task that waits only for the local disk, and may run on the event loop unless runner is nil.
func (e *environment) startShortTask(runner *eventloop.TaskRunner, task func(context.Context)) error {
	if runner == nil || !e.tasks.TryAcquire(1) {
		return e.startTask(task)
	}
	runner.StartTask(func() {
		defer e.tasks.Release(1)
		task(e.ctx)
	}, e.workers.StartTask)
	return nil
}

// serveInTask answers request from another goroutine, so that serve may block.
func (e *environment) serveInTask(request *transport.Request, serve func(context.Context) ([][]byte, error)) {
	err := e.startTask(func(ctx context.Context) {
		if parts, err := serve(ctx); err != nil {
			request.Fail(err)
		} else {
			request.Reply(parts...)
		}
	})
	if err != nil {
		request.Fail(err)
	}
}

// handleInTask registers a handler that may block.
func (e *environment) handleInTask(method transport.Method, scope transport.Scope, serve func(ctx context.Context, from ids.NodeID, payload []byte) ([]byte, error)) {
	e.options.Transport.Handle(method, scope, func(request *transport.Request) {
		e.serveInTask(request, func(ctx context.Context) ([][]byte, error) {
			reply, err := serve(ctx, request.From, request.Payload)
			return [][]byte{reply}, err
		})
	})
}

func (e *environment) isPeer(node ids.NodeID) bool { return node.GetSite() != e.self.GetSite() }

func (e *environment) isUp(node ids.NodeID) bool {
	return e.options.Health.IsUp(node)
}
