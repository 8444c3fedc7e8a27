package search

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	// MaxClassCount bounds the classes of Model.ClassifyAction.
	MaxClassCount = 96
	// A walk draws an action maxAttemptCount times, and new weights once in weightLifetime attempts.
	maxAttemptCount = 1500
	weightLifetime  = 60
)

// WalkRandomly runs walkCount walks, each of which depends only on seed and its index.
func WalkRandomly[S, A comparable](model Model[S, A], walkCount int, seed uint64) Result {
	var violatingTrace []A
	var stateCount atomic.Int64
	var isStopped atomic.Bool
	runWorkers(walkCount, &isStopped, func(walkIndex int) {
		trace, isViolating := runWalk(model, rand.New(rand.NewPCG(seed, uint64(walkIndex))))
		stateCount.Add(int64(len(trace)))
		if isViolating && isStopped.CompareAndSwap(false, true) {
			violatingTrace = trace
		}
	})
	return newResult(model, stateCount.Load(), shrinkTrace(model, violatingTrace))
}

// runWalk redraws the weight of each class at random times, which produces long delays and one-way cuts.
func runWalk[S, A comparable](model Model[S, A], random *rand.Rand) (trace []A, isViolating bool) {
	var weights [MaxClassCount]float64
	current := model.NewInitialState()
	actions := model.ListActions(&current, nil)
	for attempt := 0; attempt < maxAttemptCount && len(actions) > 0; attempt++ {
		if attempt == 0 || random.IntN(weightLifetime) == 0 {
			for class := range weights {
				weights[class] = [...]float64{0.02, 0.2, 1}[random.IntN(3)]
			}
		}
		action := actions[random.IntN(len(actions))]
		if class, frequency := model.ClassifyAction(action); random.Float64() >= weights[class]*frequency {
			continue
		}
		previous := current
		if model.ApplyAction(&current, action); current == previous {
			continue
		}
		if trace = append(trace, action); model.CheckInvariants(&current) != nil {
			return trace, true
		}
		actions = model.ListActions(&current, actions[:0])
	}
	return trace, false
}

// shrinkTrace removes actions from a violating trace for as long as the rest violates an invariant.
func shrinkTrace[S, A comparable](model Model[S, A], trace []A) []A {
	for index := 0; index < len(trace); index++ {
		rest := slices.Delete(slices.Clone(trace), index, index+1)
		if shorter := replayActions(model, len(rest), func(index int, action A) bool { return action == rest[index] }); shorter != nil {
			trace, index = shorter, -1
		}
	}
	return trace
}

// replayActions applies, for each index below count, the enabled action that isSelected accepts, if any. It returns
// the actions up to the first violation, or nil if there is none.
func replayActions[S, A comparable](model Model[S, A], count int, isSelected func(index int, action A) bool) (applied []A) {
	current := model.NewInitialState()
	for index := range count {
		selected := slices.DeleteFunc(model.ListActions(&current, nil), func(action A) bool { return !isSelected(index, action) })
		if len(selected) == 0 {
			continue
		}
		action := selected[0]
		model.ApplyAction(&current, action)
		if applied = append(applied, action); model.CheckInvariants(&current) != nil {
			return applied
		}
	}
	return nil
}
