package checker

import (
	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// checkSignatureChain tests the purpose of `replaces` without the rules of fileVersions: no two steps continue from the same
// version, because the later one's file would lack the earlier one's signature. Only a step that names a version as the successor of another restores it.
func checkSignatureChain(e *envelope, report reportFunc) {
	replacingSteps := map[client.Hash]history.Step{}
	for _, step := range e.steps {
		if step.Replaces == (client.Hash{}) || len(step.FileHashes) == 0 {
			continue
		}
		if earlier, isReplaced := replacingSteps[step.Replaces]; isReplaced {
			report("the file of step %d of envelope %s lacks that of step %d, because both replace %s", step.Version, e.id, earlier.Version, step.Replaces)
		}
		replacingSteps[step.Replaces] = step
		delete(replacingSteps, step.FileHashes[0])
	}
}
