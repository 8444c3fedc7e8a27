package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// pageKey identifies the reads that ask for the same steps.
type pageKey struct {
	envelope                  ids.EnvelopeKey
	hasRange                  bool
	afterVersion, lastVersion uint32
}

func (o *operation) getPageKey() pageKey {
	return pageKey{o.key, o.RecordRange != nil, o.RecordRange.GetAfterVersion(), o.RecordRange.GetLastVersion()}
}

// sharedRead is the one forwarded read of a page, so that the page crosses the link once for all its readers.
type sharedRead struct {
	isSent bool
	// subscribers take its result. lateReaders arrived after it was sent, and need a newer one.
	subscribers, lateReaders []suspension
}

// joinSharedRead returns false if the caller must forward the operation.
func (f *forwarder) joinSharedRead(waiter suspension) bool {
	if waiter.operation.Kind != OperationKind_OPERATION_KIND_READ {
		return false
	}
	key := waiter.operation.getPageKey()
	switch shared := f.sharedReads[key]; {
	case shared == nil:
		if f.sharedReads == nil {
			f.sharedReads = map[pageKey]*sharedRead{}
		}
		f.sharedReads[key] = &sharedRead{}
		return false
	case shared.isSent && key.lastVersion == 0:
		// Only the first page chooses the version.
		shared.lateReaders = append(shared.lateReaders, waiter)
	default:
		shared.subscribers = append(shared.subscribers, waiter)
	}
	return true
}

// startSharedRead takes an operation that is being sent. finish takes the peer's result, or nil if there is none.
func (f *forwarder) startSharedRead(o *operation) (finish func(*Result)) {
	if o.Kind != OperationKind_OPERATION_KIND_READ {
		return func(*Result) {}
	}
	key := o.getPageKey()
	shared := f.sharedReads[key]
	shared.isSent = true
	return func(result *Result) {
		delete(f.sharedReads, key)
		for _, waiter := range shared.subscribers {
			switch {
			case !waiter.isCurrent():
			case result == nil || problem.Reason(result.Problem.GetReason()) == problem.ReasonTimeout:
				f.operations.parkOperation(waiter.operation)
			default:
				f.handleForwardResult(waiter.operation, result)
			}
		}
		f.operations.resumeOperations(shared.lateReaders)
	}
}
