package admission

import "sync/atomic"

// neighborExchange lets nodes share the detection of an overload. Its flags change once per updateInterval.
type neighborExchange struct {
	isRefusing, isOverloadSuspected, hasRefusingNeighbor atomic.Bool
}

// IsRefusing reports whether the last interval had both refusals and completed work.
func (e *neighborExchange) IsRefusing() bool { return e.isRefusing.Load() }

// IsOverloadSuspected reports a standing queue that has not grown enough to count as overload.
func (e *neighborExchange) IsOverloadSuspected() bool { return e.isOverloadSuspected.Load() }

// RecordRefusingNeighbor takes the news that IsRefusing is true at another node.
func (e *neighborExchange) RecordRefusingNeighbor() { e.hasRefusingNeighbor.Store(true) }
