package envelope

import (
	"bytes"
	"crypto/sha256"

	"serafin.example/store/internal/base/problem"
)

var emptyFileHash = sha256.Sum256(nil)

// CheckDocuments refuses an empty file as a document of a create or a seal. It is no part of Validate or of the
// replicated rules, because stored steps have such documents, and their repeats must get their receipts.
func (r *Request) CheckDocuments() *problem.Error {
	if !r.GetType().CreatesEnvelope() && r.GetType() != StepType_STEP_TYPE_SEAL {
		return nil
	}
	for index, file := range r.Files {
		if bytes.Equal(file.Sha256, emptyFileHash[:]) {
			return problem.Errorf(problem.InvalidRequest, "the document at index %d, %.80q, is an empty file (sha256 %x)", index, file.Name, file.Sha256)
		}
	}
	return nil
}
