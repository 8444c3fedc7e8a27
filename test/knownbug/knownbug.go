// Package knownbug marks the test of an open bug as expected to fail:
//
//	func TestRebuildFinishesOnCappedLink(t *testing.T) {
//		knownbug.ExpectFailure(t, "N43", "the rebuild has not finished")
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

const (
	// enforceVariable, if set, makes a marked test an ordinary one.
	enforceVariable = "SERAFIN_TEST_KNOWN_BUGS"
	raceReportTitle = "WARNING: DATA RACE"
)

// ExpectFailure must be the first statement of a deterministic test or subtest. It runs that test in a child process,
// in parallel with other tests. If the child fails with expectedMessage in its output, the test is skipped. If the child
// passes, fails otherwise or has a data race, the test fails. bugID names a row of journal/bugs.md.
func ExpectFailure(t *testing.T, bugID, expectedMessage string) {
	t.Helper()
	runMarkedTest(t, bugID, expectedMessage, func() {
		t.Fatalf("known bug %s: the test passes; remove the call of ExpectFailure, and close the bug", bugID)
	})
}

// AllowFailure is ExpectFailure for a test whose result depends on real time or on the thread schedule, and so may pass.
func AllowFailure(t *testing.T, bugID, expectedMessage string) {
	t.Helper()
	runMarkedTest(t, bugID, expectedMessage, func() { t.Skipf("known bug %s: did not fail in this run", bugID) })
}

func runMarkedTest(t *testing.T, bugID, expectedMessage string, reportPass func()) {
	t.Helper()
	if os.Getenv(enforceVariable) != "" {
		return
	}
	t.Parallel()
	output, err := runInChildProcess(t)
	t.Log(output)
	switch {
	case err == nil:
		reportPass()
	case strings.Contains(output, raceReportTitle):
		t.Fatalf("known bug %s: the test has a data race", bugID)
	case expectedMessage == "" || !strings.Contains(output, expectedMessage):
		t.Fatalf("known bug %s: the test failed without the expected message %q: %v", bugID, expectedMessage, err)
	default:
		t.Skipf("known bug %s: failed as expected", bugID)
	}
}

func runInChildProcess(t *testing.T) (string, error) {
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
	output, err := command.CombinedOutput()
	return string(output), err
}
