package storeapi

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// LostFilesError reports that both sites have certainly no intact copy of Files, which is not empty.
type LostFilesError struct {
	Files []ids.FileInfo
	// IsAccepted means that an operator has given up on each of Files.
	IsAccepted bool
}

func (e *LostFilesError) Error() string { return e.GetProblem().Error() }

func (e *LostFilesError) Unwrap() error { return e.GetProblem() }

// GetProblem returns the answer to a request that needs the files.
func (e *LostFilesError) GetProblem() *problem.Error {
	return problem.Unavailablef(problem.ReasonFileUnavailable, "neither site has an intact copy of file %s; upload it again", e.Files[0].Key.GetHash())
}

// DrainFailure is an owed file that did not become durable at this site.
type DrainFailure struct {
	Key ids.FileKey
	// IsAbsentAtPeer means that the peer site denied holding the file during this attempt. Unlike a loss,
	// that needs no proof that this site lacks the file.
	IsAbsentAtPeer bool
}

// ArchiveFailureError replaces LostFilesError if an archive that cannot be read may hold one of Files.
type ArchiveFailureError struct{ Files []ids.FileInfo }

func (e *ArchiveFailureError) Error() string { return e.Unwrap().Error() }

func (e *ArchiveFailureError) Unwrap() error {
	return problem.Unavailablef(problem.ReasonFileUnavailable, "no archive delivers file %s at present", e.Files[0].Key.GetHash())
}
