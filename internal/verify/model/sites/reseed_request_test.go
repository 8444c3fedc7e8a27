package sites

import "testing"

// This file models only the request and reply of Reseed, which reseed.go treats as one atomic action.

const maxRequestCount = 5

// handshakeState holds the surviving site S, the group of T, and every message sent so far. Request ids start at 1.
type handshakeState struct {
	closed        uint8                      // closed[T] at S
	runningNumber uint8                      // detach number of the running group of T; 0 while T is empty
	latestID      uint8                      // the latest request id that a group of T has committed
	hasRequested  bool                       // the current group of T committed latestID
	requestClosed [maxRequestCount + 1]uint8 // by request id: the closed[T] that the request names
	replyNumber   [maxRequestCount + 1]uint8 // by request id: the number in the snapshot; 0 if S has not accepted it
}

type handshakeRules struct{ comparesClosed, comparesRequestID bool }

func (rules handshakeRules) listSuccessors(current handshakeState) (successors []handshakeState) {
	addIf := func(enabled bool, change func(next *handshakeState)) {
		if enabled {
			next := current
			change(&next)
			successors = append(successors, next)
		}
	}
	empty := current.runningNumber == 0
	addIf(true, func(next *handshakeState) { next.runningNumber, next.hasRequested = 0, false }) // T loses its group
	for closed := range current.closed + 1 {
		addIf(empty && current.latestID < maxRequestCount, func(next *handshakeState) { // T requests, with any stale closed[T]
			next.latestID++
			next.requestClosed[next.latestID], next.hasRequested = closed, true
		})
	}
	for id := uint8(1); id <= current.latestID; id++ {
		acceptable := current.requestClosed[id] == current.closed || !rules.comparesClosed
		addIf(acceptable && current.closed < maxRequestCount, func(next *handshakeState) { // S commits Reseed
			next.closed++
			next.replyNumber[id] = next.closed
		})
		installable := id == current.latestID && current.hasRequested || !rules.comparesRequestID
		addIf(empty && installable, func(next *handshakeState) { next.runningNumber = current.replyNumber[id] })
	}
	return successors
}

// searchHandshake reports whether a group of T can run under a number that a later Reseed has superseded.
func searchHandshake(rules handshakeRules) (violated bool, stateCount int) {
	visited := map[handshakeState]bool{{}: true}
	for queue := []handshakeState{{}}; len(queue) > 0; queue = queue[1:] {
		if current := queue[0]; current.runningNumber != 0 && current.runningNumber != current.closed {
			return true, len(visited)
		}
		for _, next := range rules.listSuccessors(queue[0]) {
			if !visited[next] {
				visited[next] = true
				queue = append(queue, next)
			}
		}
	}
	return false, len(visited)
}

func TestReseedRequestNeedsBothComparisons(t *testing.T) {
	for rules, expected := range map[handshakeRules]bool{
		{comparesClosed: true, comparesRequestID: true}: false,
		{comparesClosed: true}:                          true,
		{comparesRequestID: true}:                       true,
	} {
		violated, stateCount := searchHandshake(rules)
		if violated != expected {
			t.Errorf("rules %+v: violated = %t, expected %t", rules, violated, expected)
		}
		t.Logf("rules %+v: violated = %t, %d states", rules, violated, stateCount)
	}
}
