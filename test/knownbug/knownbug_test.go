package knownbug

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleVariable = "SERAFIN_TEST_KNOWN_BUG_EXAMPLE"

func TestMarkedTestMayFailOnlyWithItsMessage(t *testing.T) {
	const message = "stated message"
	failAsStated, failOtherwise := func(t *testing.T) { t.Fatal(message) }, func(t *testing.T) { t.Fatal("setup failed") }
	examples := map[string]struct {
		markTest               func(t *testing.T, bugID, expectedMessage string)
		runBody                func(*testing.T)
		enforceValue, expected string
	}{
		"stated failure (1)":   {ExpectFailure, failAsStated, "", ""},
		"stated panic":         {ExpectFailure, func(*testing.T) { panic(message) }, "", ""},
		"other failure":        {ExpectFailure, failOtherwise, "", "without the expected message"},
		"race":                 {ExpectFailure, func(t *testing.T) { t.Fatal(raceReportTitle, message) }, "", "has a data race"},
		"pass":                 {ExpectFailure, func(*testing.T) {}, "", "the test passes"},
		"enforced":             {ExpectFailure, failAsStated, "1", message},
		"intermittent failure": {AllowFailure, failAsStated, "", ""},
		"intermittent other":   {AllowFailure, failOtherwise, "", "without the expected message"},
		"intermittent pass":    {AllowFailure, func(*testing.T) {}, "", ""},
	}
	if name := os.Getenv(exampleVariable); name != "" {
		t.Run(name, func(t *testing.T) { examples[name].markTest(t, "X1", message); examples[name].runBody(t) })
		return
	}
	for name, example := range examples {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v")
		command.Env = append(os.Environ(), exampleVariable+"="+name, enforceVariable+"="+example.enforceValue)
		output, err := command.CombinedOutput()
		if example.expected == "" {
			require.NoError(t, err, "%s: %s", name, output)
			require.Contains(t, string(output), "--- SKIP", name)
		} else {
			require.Error(t, err, "%s: %s", name, output)
			require.Contains(t, string(output), example.expected, name)
		}
	}
}
