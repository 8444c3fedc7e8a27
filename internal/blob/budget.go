package blob

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
)

// maxAdmissionWait is the longest wait for a budget or a congested link, half of a request's timeout.
const maxAdmissionWait = 2 * time.Second

// reserveBudget takes amount from budget, or returns problem.Overloaded after maxAdmissionWait.
func reserveBudget(ctx context.Context, budget *semaphore.Weighted, amount int64) error {
	if budget.TryAcquire(amount) {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxAdmissionWait)
	defer cancel()
	if budget.Acquire(waitCtx, amount) == nil {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return problem.Errorf(problem.Overloaded, "no memory for a file transfer became free within %s", maxAdmissionWait)
}

// bufferSizes lists the capacities through which an upload's buffer grows. The last has one byte more
// than a chunk, which tells a file of exactly one chunk from a larger one.
var bufferSizes = [...]int{16 << 10, 128 << 10, 512 << 10, pack.ChunkSize + 1}

var bufferPools [len(bufferSizes)]sync.Pool

// uploadBuffer is pooled memory that counts against the upload budget.
type uploadBuffer struct {
	data      []byte
	sizeIndex int
}

func (s *Service) acquireBuffer(ctx context.Context, sizeIndex int) (*uploadBuffer, error) {
	if err := reserveBudget(ctx, s.uploadBudget, int64(bufferSizes[sizeIndex])); err != nil {
		return nil, err
	}
	if buffer, ok := bufferPools[sizeIndex].Get().(*uploadBuffer); ok {
		return buffer, nil
	}
	return &uploadBuffer{make([]byte, 0, bufferSizes[sizeIndex]), sizeIndex}, nil
}

func (s *Service) releaseBuffer(buffer *uploadBuffer) {
	s.uploadBudget.Release(int64(cap(buffer.data)))
	buffer.data = buffer.data[:0]
	bufferPools[buffer.sizeIndex].Put(buffer)
}
