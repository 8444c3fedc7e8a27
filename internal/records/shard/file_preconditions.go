package shard

import (
	"serafin.example/store/internal/domain/envelope"
)

// iterateFiles yields the version and the request of each step that has files. A compact history has all of them.
func (h *history) iterateFiles(yield func(uint32, *envelope.Request) bool) {
	for index := range h.steps {
		if step := &h.steps[index]; step.stepDetails != nil && step.hasFiles && !yield(uint32(index+1), step.decodeRequest()) {
			return
		}
	}
}
