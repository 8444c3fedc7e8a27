// Package search explores the states of a model, exhaustively or by random walks. journal/model-checks.md describes the models.
package search

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
)

// Model is a transition system with states of type S and actions of type A. Its methods may run concurrently.
type Model[S, A comparable] interface {
	NewInitialState() S
	// ListActions appends every enabled action to actions.
	ListActions(state *S, actions []A) []A
	// ApplyAction changes state by one enabled action.
	ApplyAction(state *S, action A)
	// CheckInvariants describes the first violated invariant, or returns nil.
	CheckInvariants(state *S) error
	// DescribeAction takes the state that follows action.
	DescribeAction(state *S, action A) string
	// ClassifyAction returns a class below MaxClassCount, whose actions a random walk delays together, and
	// their relative frequency, from 0 to 1.
	ClassifyAction(action A) (class int, frequency float64)
}

// Result is the outcome of a search.
type Result struct {
	// StateCount counts distinct states in an exhaustive search, and visits in random walks.
	StateCount int64
	// Violation is nil if all invariants hold. Otherwise Trace describes the actions that lead to it.
	Violation error
	Trace     []string
}

func (r Result) String() string {
	if r.Violation == nil {
		return fmt.Sprintf("no violation in %d states", r.StateCount)
	}
	return fmt.Sprintf("%d actions violate invariant %v\n    %s", len(r.Trace), r.Violation, strings.Join(r.Trace, "\n    "))
}

// formatAction returns the start of the action's line in a trace.
func formatAction[A any](action A) string { return fmt.Sprint(action, " ") }

// ReplayTrace applies those actions of an earlier Result.Trace that are still enabled, until an invariant is violated.
func ReplayTrace[S, A comparable](model Model[S, A], lines []string) Result {
	trace := replayActions(model, len(lines), func(index int, action A) bool { return strings.HasPrefix(lines[index], formatAction(action)) })
	return newResult(model, int64(len(trace)), trace)
}

func newResult[S, A comparable](model Model[S, A], stateCount int64, violatingTrace []A) Result {
	result, current := Result{StateCount: stateCount}, model.NewInitialState()
	for _, action := range violatingTrace {
		model.ApplyAction(&current, action)
		result.Trace = append(result.Trace, formatAction(action)+model.DescribeAction(&current, action))
	}
	result.Violation = model.CheckInvariants(&current)
	return result
}

// runWorkers calls work for each index below taskCount, until isStopped is set.
func runWorkers(taskCount int, isStopped *atomic.Bool, work func(taskIndex int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < taskCount && !isStopped.Load(); index = int(nextIndex.Add(1)) - 1 {
				work(index)
			}
		})
	}
	workers.Wait()
}
