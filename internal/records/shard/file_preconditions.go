package shard

import (
	"serafin.example/store/internal/domain/envelope"
)

// iterateFiles yields the version and the files of each step that has any. A compact history has all of them.
func (h *history) iterateFiles(yield func(uint32, []*envelope.File) bool) {
	for index := range h.steps {
		if step := &h.steps[index]; step.stepDetails != nil && step.hasFiles && !yield(uint32(index+1), step.decodeRequest().Files) {
			return
		}
	}
}
