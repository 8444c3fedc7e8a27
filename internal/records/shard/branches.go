package shard

import (
	"maps"
	"slices"

	"serafin.example/store/internal/domain/envelope"
)

// Branch holds consecutive steps of an envelope, at least one, or a tombstone alone.
type Branch []*StoredStep

// ListBranches returns one branch for each of the encoded steps that no other follows, in the order of their hashes.
func ListBranches(steps [][]byte) (branches []Branch, err error) {
	byHash, hasSuccessor := map[string]*StoredStep{}, map[string]bool{}
	for _, encoded := range steps {
		stored, err := decodeUntrustedStep(encoded)
		if err != nil {
			return nil, err
		}
		if byHash[string(stored.Step.Hash)] = stored; !stored.IsPurge {
			hasSuccessor[string(stored.Step.PreviousHash)] = true
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(byHash)) {
		if hasSuccessor[hash] {
			continue
		}
		branch := Branch{byHash[hash]}
		for last := branch[0].Step; last.Version > 1 && byHash[string(last.PreviousHash)].GetStep().GetVersion() == last.Version-1; last = branch.GetLastStep() {
			branch = append(branch, byHash[string(last.PreviousHash)])
		}
		slices.Reverse(branch)
		branches = append(branches, branch)
	}
	return branches, nil
}

// IsPurge reports whether the branch is a tombstone.
func (b Branch) IsPurge() bool { return b[0].IsPurge }

// IsComplete is false while the branch's first steps are still in the peer's log.
func (b Branch) IsComplete() bool { return b[0].Step.Version == 1 }

// GetLastStep returns a step without a hash for a tombstone.
func (b Branch) GetLastStep() *envelope.Step { return b[len(b)-1].Step }

// GetSteps returns the steps without their log positions.
func (b Branch) GetSteps() []*envelope.Step {
	steps := make([]*envelope.Step, len(b))
	for index, stored := range b {
		steps[index] = stored.Step
	}
	return steps
}

// EncodeSteps returns the value for MergeRequest.Steps.
func (b Branch) EncodeSteps() [][]byte {
	steps := make([][]byte, len(b))
	for index, stored := range b {
		steps[index] = mustEncode(stored)
	}
	return steps
}
