package api

import (
	"sync/atomic"
	"time"

	"serafin.example/store/internal/problem"
)

// The limits of one request that belong to the public contract, besides those of package service.
const (
	maxJSONLength           = 1 << 20
	maxBulkLength           = 64 << 20
	maxIdempotencyKeyLength = 255
)

// storeBufferSize estimates the memory that the store holds for one streaming file: one chunk.
const storeBufferSize = 1 << 20

// maxUnchargedRecordSize exempts ordinary records from recordBytes, so that large ones cannot block them.
const maxUnchargedRecordSize = 256 << 10

// limits holds the timeouts and the admission capacities of one node.
type limits struct {
	// progressTimeout ends a request in which neither the store nor the request body advances.
	progressTimeout time.Duration
	// writeTimeout closes a connection whose client stops reading.
	writeTimeout time.Duration

	requestCount, bulkCount, pollCount int64
	// The byte capacities are separate, so that files and bulk sends cannot starve signing.
	jsonBytes, bulkBytes, fileBytes, recordBytes int64
}

var defaultLimits = limits{
	// Leaves 200 ms to deliver the 503 that is due after 4 s.
	progressTimeout: 3800 * time.Millisecond,
	// The kernel unblocks a writer only after a third of the socket buffer has drained, so a client
	// that reads slowly but steadily can block one write for much longer than progressTimeout.
	writeTimeout: time.Minute,
	// Requests wait about 1.5 s during a failover, and arrive at thousands per second.
	requestCount: 8192,
	bulkCount:    32,
	pollCount:    1024,
	jsonBytes:    128 << 20,
	bulkBytes:    4 * maxBulkLength,
	fileBytes:    1 << 30,
	recordBytes:  512 << 20,
}

// admission holds the budgets that bound a node's concurrency and memory.
type admission struct {
	requestCount, bulkCount, pollCount, jsonBytes, bulkBytes, fileBytes, recordBytes budget

	shedder loadShedder
}

func newAdmission(l limits) *admission {
	created := &admission{
		requestCount: budget{capacity: l.requestCount, unit: "concurrent requests"},
		bulkCount:    budget{capacity: l.bulkCount, unit: "concurrent bulk sends"},
		pollCount:    budget{capacity: l.pollCount, unit: "concurrent long polls"},
		jsonBytes:    budget{capacity: l.jsonBytes, unit: "bytes of buffered JSON bodies"},
		bulkBytes:    budget{capacity: l.bulkBytes, unit: "bytes of buffered bulk sends"},
		fileBytes:    budget{capacity: l.fileBytes, unit: "bytes of file buffers"},
		recordBytes:  budget{capacity: l.recordBytes, unit: "bytes of large records in responses"},
	}
	created.shedder.requestCount = &created.requestCount
	return created
}

// budget is a semaphore that never waits.
type budget struct {
	used     atomic.Int64
	capacity int64
	unit     string
}

func (b *budget) tryAcquire(amount int64) bool {
	if b.used.Add(amount) > b.capacity {
		b.releaseAmount(amount)
		return false
	}
	return true
}

func (b *budget) releaseAmount(amount int64) { b.used.Add(-amount) }

// reservations holds what one request has acquired until it ends.
type reservations []reservation

type reservation struct {
	budget *budget
	amount int64
}

// reserveAmount acquires amount from source, or returns an error with code Overloaded.
func (r *reservations) reserveAmount(source *budget, amount int64) error {
	if !source.tryAcquire(amount) {
		return problem.Errorf(problem.Overloaded, "this node has reached its limit of %d %s", source.capacity, source.unit)
	}
	*r = append(*r, reservation{source, amount})
	return nil
}

func (r *reservations) releaseAll() {
	for _, held := range *r {
		held.budget.releaseAmount(held.amount)
	}
	*r = (*r)[:0]
}
