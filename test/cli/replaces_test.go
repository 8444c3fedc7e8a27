package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testReplaces(t *testing.T, w *workspace) {
	w.writeFile("first.pdf", "one signature")
	w.writeFile("second.pdf", "two signatures")
	id := w.sendEnvelope("--signer", "alan@example.com")
	originalHash := w.runJSON("get", id)["documents"].([]any)[0].(object)["sha256"].(string)
	w.requireFailure("the action has 0 files", "sign", id, "p1", "--replaces", "lease.pdf")
	w.requireFailure("neither a file's SHA-256 nor", "sign", id, "p1", "--file", "first.pdf", "--replaces", "absent.pdf")
	w.runText("sign", id, "p1", "--file", "first.pdf", "--replaces", originalHash)
	for _, party := range []string{"p2", "alan@example.com"} {
		w.requireFailure("step 2 has already replaced", "sign", id, party, "--file", "second.pdf", "--replaces", "lease.pdf")
	}
	require.Equal(t, "completed", w.runJSON("sign", id, "alan@example.com", "--file", "second.pdf", "--replaces", "first.pdf")["status"])
}
