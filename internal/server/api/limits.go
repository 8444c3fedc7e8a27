package api

import (
	"time"

	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/tcpsocket"
)

// The limits of one request that belong to the public contract, besides those of package service.
const (
	maxJSONLength           = 1 << 20
	maxBulkLength           = 64 << 20
	maxIdempotencyKeyLength = 255
)

// jsonMemoryFactor covers the text of a JSON body and its parsed form.
const jsonMemoryFactor = 2

// storeBufferSize estimates the memory that the store holds for one streaming file: one chunk.
const storeBufferSize = 1 << 20

// maxOrdinaryResponseSize is the memory up to which a record or a page has another share than the large ones, which then cannot block it.
const maxOrdinaryResponseSize = 256 << 10

// limits holds the timeouts and the admission capacities of one node.
type limits struct {
	// progressTimeout ends a request in which neither the store nor the request body advances.
	progressTimeout time.Duration
	// writeTimeout closes a connection whose client stops reading.
	writeTimeout time.Duration

	// One tenant can take 8/9 of each count.
	requestCount, bulkCount, pollCount int64
}

var defaultLimits = limits{
	// Leaves 200 ms to deliver the 503 that is due after 4 s.
	progressTimeout: 3800 * time.Millisecond,
	// The kernel unblocks a writer only after a third of the socket buffer has drained, so a client
	// that reads slowly but steadily can block one write for much longer than progressTimeout.
	writeTimeout: time.Minute,
	// Requests wait about 1.5 s during a failover, and arrive at thousands per second.
	requestCount: 8192,
	bulkCount:    36,
	pollCount:    1152,
}

// computeConnectionLimit leaves half of the descriptors to files and to the connections between nodes.
func computeConnectionLimit(memory *admission.Budget) int {
	// connectionSize covers the buffers, the TLS state and the stack.
	const connectionSize, minConnectionCount = 64 << 10, 1024
	_, capacity := memory.GetUsage()
	return min(tcpsocket.ReadDescriptorLimit()/2, max(int(capacity/connectionSize), minConnectionCount))
}

// slotBudgets bound the number of requests at a node.
type slotBudgets struct{ requests, bulkSends, polls *admission.Budget }

// newSlotBudgets keeps an eighth of the connections free of requests, so that none is closed while it serves one.
func newSlotBudgets(l limits, connectionLimit int64) slotBudgets {
	return slotBudgets{
		requests:  admission.NewBudget(min(l.requestCount, connectionLimit*5/8), admission.CauseRequestCount, "concurrent requests"),
		bulkSends: admission.NewBudget(l.bulkCount, admission.CauseRequestCount, "concurrent bulk sends"),
		polls:     admission.NewBudget(min(l.pollCount, connectionLimit/4), admission.CauseRequestCount, "concurrent long polls"),
	}
}
