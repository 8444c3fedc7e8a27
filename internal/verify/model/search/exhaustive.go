package search

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
)

// frontierBatchLength states are one task of a worker.
const frontierBatchLength = 256

var fingerprintSeed = maphash.MakeSeed()

func computeFingerprint[S comparable](state *S) uint64 {
	return maphash.Comparable(fingerprintSeed, *state)
}

// visitedSet maps the fingerprint of each visited state to that of its predecessor.
type visitedSet [1024]struct {
	sync.Mutex
	predecessors map[uint64]uint64
}

// addState returns false if fingerprint is already in the set.
func (v *visitedSet) addState(fingerprint, predecessor uint64) bool {
	partition := &v[fingerprint%uint64(len(v))]
	partition.Lock()
	defer partition.Unlock()
	if _, isFound := partition.predecessors[fingerprint]; isFound {
		return false
	}
	if partition.predecessors == nil {
		partition.predecessors = map[uint64]uint64{}
	}
	partition.predecessors[fingerprint] = predecessor
	return true
}

type exhaustiveSearch[S, A comparable] struct {
	model     Model[S, A]
	visited   visitedSet
	isStopped atomic.Bool
	// violatingFingerprint is valid once isStopped is set and the workers have ended.
	violatingFingerprint uint64
}

// VisitAllStates searches breadth first, so a trace has minimal length. It compares states by a 64-bit fingerprint.
func VisitAllStates[S, A comparable](model Model[S, A]) Result {
	s, initial, stateCount := &exhaustiveSearch[S, A]{model: model}, model.NewInitialState(), int64(1)
	s.visited.addState(computeFingerprint(&initial), 0)
	var mutex sync.Mutex
	for frontier := [][]S{{initial}}; len(frontier) > 0 && !s.isStopped.Load(); {
		var nextFrontier [][]S
		runWorkers(len(frontier), &s.isStopped, func(batchIndex int) {
			successors := s.expandStates(frontier[batchIndex])
			frontier[batchIndex] = nil
			mutex.Lock()
			defer mutex.Unlock()
			nextFrontier = slices.AppendSeq(nextFrontier, slices.Chunk(successors, frontierBatchLength))
			stateCount += int64(len(successors))
		})
		frontier = nextFrontier
	}
	if !s.isStopped.Load() {
		return newResult(model, stateCount, nil)
	}
	return newResult(model, stateCount, s.reconstructTrace())
}

// expandStates checks and returns the successors that were not visited before.
func (s *exhaustiveSearch[S, A]) expandStates(states []S) (successors []S) {
	var actions []A
	var successor S
	for index := range states {
		current := &states[index]
		predecessor := computeFingerprint(current)
		actions = s.model.ListActions(current, actions[:0])
		for _, action := range actions {
			successor = *current
			if s.model.ApplyAction(&successor, action); successor == *current {
				continue
			}
			fingerprint := computeFingerprint(&successor)
			if !s.visited.addState(fingerprint, predecessor) {
				continue
			}
			if s.model.CheckInvariants(&successor) != nil && s.isStopped.CompareAndSwap(false, true) {
				s.violatingFingerprint = fingerprint
			}
			successors = append(successors, successor)
		}
	}
	return slices.Clone(successors)
}

func (s *exhaustiveSearch[S, A]) reconstructTrace() (trace []A) {
	var path []uint64
	for fingerprint := s.violatingFingerprint; fingerprint != 0; fingerprint = s.visited[fingerprint%uint64(len(s.visited))].predecessors[fingerprint] {
		path = append(path, fingerprint)
	}
	slices.Reverse(path)
	current := s.model.NewInitialState()
	for _, expected := range path[1:] {
		for _, action := range s.model.ListActions(&current, nil) {
			successor := current
			if s.model.ApplyAction(&successor, action); computeFingerprint(&successor) == expected {
				current, trace = successor, append(trace, action)
				break
			}
		}
	}
	return trace
}
