package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleVariable = "SERAFIN_TEST_KNOWN_BUG_EXAMPLES"

func TestMarkedTestRunsButCannotFail(t *testing.T) {
	if os.Getenv(exampleVariable) != "" {
		t.Run("assertion (fails)", func(t *testing.T) { ExpectFailure(t, "X1"); t.Fatal("assertion message") })
		t.Run("panic", func(t *testing.T) { ExpectFailure(t, "X2"); panic("panic message") })
		t.Run("pass", func(t *testing.T) { ExpectFailure(t, "X3") })
		return
	}
	runExamples := func(enforceValue string) (string, error) {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v")
		command.Env = append(os.Environ(), exampleVariable+"=1", enforceVariable+"="+enforceValue)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runExamples("")
	require.NoError(t, err, output)
	for _, expected := range []string{"assertion message", "X1: failed as expected", "panic message", "X2: failed as expected", "X3: did not fail"} {
		require.Contains(t, output, expected)
	}
	output, err = runExamples("1")
	require.Error(t, err, output)
}
