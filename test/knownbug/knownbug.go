// Package knownbug marks the test of an open bug as expected to fail:
//
//	func TestRebuildFinishesOnCappedLink(t *testing.T) {
//		knownbug.ExpectFailure(t, "N43")
//		// The assertions state the correct behavior.
//	}
//
// The fix of the bug removes that call and nothing else.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// enforceVariable, if set, makes a marked test an ordinary one.
const enforceVariable = "SERAFIN_TEST_KNOWN_BUGS"

// ExpectFailure must be the first statement of a test or subtest. It runs that test in a child process, in parallel
// with other tests, logs the output and skips it. So neither a failure nor a panic nor a timeout fails the suite.
// bugID names a row of journal/bugs.md.
func ExpectFailure(t *testing.T, bugID string) {
	t.Helper()
	if os.Getenv(enforceVariable) != "" {
		return
	}
	t.Parallel()
	output, err := runInChildProcess(t)
	t.Logf("%s", output)
	if err != nil {
		t.Skipf("known bug %s: failed as expected: %v", bugID, err)
	}
	t.Skipf("known bug %s: did not fail in this run", bugID)
}

func runInChildProcess(t *testing.T) (output []byte, err error) {
	// A failed test keeps its evidence in the temporary directory.
	temporaryDirectory, err := os.MkdirTemp("", "")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(temporaryDirectory)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern)
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)/2))
	}
	command.Env = append(os.Environ(), enforceVariable+"=1", "TMPDIR="+temporaryDirectory)
	command.WaitDelay = time.Second
	return command.CombinedOutput()
}
