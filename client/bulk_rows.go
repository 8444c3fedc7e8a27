package client

import (
	"strconv"
	"strings"
)

const (
	// rowsHeaderName lists the rows that a bulk send still needs, such as "0-99,250".
	rowsHeaderName = "Serafin-Rows"
	// maxRowsHeaderLength stays below the 8 KiB that common proxies allow. Further rows get further requests.
	maxRowsHeaderLength = 6000
)

type rowState uint8

const (
	rowMissing rowState = iota
	// rowRequested means that the current attempt has yet to answer for the row.
	rowRequested
	rowHandled
)

// rowTracker selects the rows of each attempt of a bulk send. A row with a result is never requested again, because
// a site that has not received its envelope would create a second one.
type rowTracker struct {
	states       []rowState
	missingCount int
	// nextIndex is where the next selection starts, so that rows that keep failing do not starve the others.
	nextIndex int
}

func newRowTracker(rowCount int) *rowTracker {
	return &rowTracker{states: make([]rowState, rowCount), missingCount: rowCount}
}

func (t *rowTracker) markHandled(rowIndex int) {
	t.states[rowIndex] = rowHandled
	t.missingCount--
}

func (t *rowTracker) unmarkHandled(rowIndex int) {
	t.states[rowIndex] = rowMissing
	t.missingCount++
	t.nextIndex = 0
}

// startAttempt selects rows and returns their rowsHeaderName field.
func (t *rowTracker) startAttempt() string {
	lastMissingIndex := -1
	for index, state := range t.states {
		if state != rowHandled {
			t.states[index], lastMissingIndex = rowMissing, index
		}
	}
	if t.nextIndex > lastMissingIndex {
		t.nextIndex = 0
	}
	var ranges []byte
	for ; t.nextIndex <= lastMissingIndex && len(ranges) < maxRowsHeaderLength; t.nextIndex++ {
		firstIndex := t.nextIndex
		for ; t.nextIndex <= lastMissingIndex && t.states[t.nextIndex] == rowMissing; t.nextIndex++ {
			t.states[t.nextIndex] = rowRequested
		}
		if t.nextIndex > firstIndex {
			ranges = strconv.AppendInt(append(ranges, ','), int64(firstIndex), 10)
		}
		if t.nextIndex > firstIndex+1 {
			ranges = strconv.AppendInt(append(ranges, '-'), int64(t.nextIndex-1), 10)
		}
	}
	return strings.TrimPrefix(string(ranges), ",")
}
