package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// allowsReplacement reports whether the file that request replaces, if any, is current. The recorder names
// a file by its index in its step, and only the first can have a precondition.
func (s state) allowsReplacement(request *history.Request) bool {
	if request.Replaces == (client.Hash{}) {
		return true
	}
	var isKnown, isCurrent bool
	var nameIndexes []int
	for position, step := range s.steps {
		isCurrent = isCurrent && step.Replaces != request.Replaces
		for index, hash := range step.FileHashes {
			hasPrecondition := index == 0 && step.Replaces != (client.Hash{})
			isNew := !slices.ContainsFunc(s.steps[:position], func(earlier history.Step) bool { return slices.Contains(earlier.FileHashes, hash) })
			switch {
			case hash == request.Replaces && (hasPrecondition || !isKnown):
				isKnown, isCurrent, nameIndexes = true, true, append(nameIndexes, index)
			case isNew && !hasPrecondition && slices.Contains(nameIndexes, index):
				isCurrent = false
			}
		}
	}
	return isCurrent
}
