package blob

import (
	"errors"
	"fmt"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
)

// ErrPeerGone is the error of a transfer to the peer site once Options.IsPeerSiteGone reports true.
var ErrPeerGone = errors.New("peer site is gone")

// ErrPeerFull is the error of a transfer that the peer site has refused for lack of space.
var ErrPeerFull = errors.New("peer site has no space for the file")

// errAbsent means that a file is certainly at neither site.
var errAbsent = errors.New("file is at neither site")

// errUncertain means that a partner could neither read a file nor rule it out.
var errUncertain = errors.New("partner has no answer for the file")

// newUnavailableError wraps a *problem.Error and cause, which may be nil. The cause can name
// addresses and paths, so it stays out of the detail that a tenant sees.
func newUnavailableError(reason problem.Reason, detail string, cause error) error {
	if cause == nil {
		return problem.Unavailablef(reason, "%s", detail)
	}
	return fmt.Errorf("%w: %w", problem.Unavailablef(reason, "%s", detail), cause)
}

// isDiskFullError compares the text, which is all that the failure of a streamed segment carries between nodes.
func isDiskFullError(err error) bool {
	return err != nil && strings.Contains(err.Error(), pack.ErrDiskFull.Error())
}

func newFileUnavailableError(key ids.FileKey, cause error) error {
	return newUnavailableError(problem.ReasonFileUnavailable, fmt.Sprintf("no copy of file %s can be reached", key.GetHash()), cause)
}

func newNoAnswerError(key ids.FileKey) error {
	return problem.Unavailablef(problem.ReasonNoQuorum, "too few nodes answer for file %s", key.GetHash())
}

func newMaybeDeletedError(key ids.FileKey) error {
	return problem.Unavailablef(problem.ReasonFileUnavailable, "no envelope references file %s, and its grace period may have ended; upload it again", key.GetHash())
}

func checkHash(expected, actual ids.Hash) error {
	if expected != actual {
		return problem.Errorf(problem.HashMismatch, "the body has sha256 %s, expected %s", actual, expected)
	}
	return nil
}

// NewNotFoundError is the answer for a file that certainly does not exist.
func NewNotFoundError(key ids.FileKey) error {
	return problem.Errorf(problem.NotFound, "file %s does not exist", key.GetHash())
}
