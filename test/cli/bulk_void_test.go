package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testBulkVoid(t *testing.T, w *workspace) {
	w.writeFile("wrong.csv", "Name,Email\nAda,ada@example.com\nAlan,alan@example.com\nGrace,grace@example.com\n")
	receipts := w.runJSONLines("bulk-send", "wrong.csv", "lease.pdf")
	id := receipts[0]["bulk_send_id"].(string)
	w.runText("sign", receipts[0]["envelope_id"].(string), "p1")

	w.requireFailure("usage", "void")
	w.requireFailure("usage", "void", receipts[1]["envelope_id"].(string), "--bulk-send-id", id)
	w.requireFailure("expected-version", "void", "--bulk-send-id", id, "--expected-version", "1")
	w.requireFailure("is not the value from a receipt", "void", "--bulk-send-id", "../envelopes")
	w.requireFailure("no envelope has bulk_send_id", "void", "--bulk-send-id", strings.Repeat("0", len(id)))
	require.Len(t, w.runJSONLines("list", "--bulk-send-id", id, "--status", "sent"), 2)

	require.Equal(t, "2 voided, 1 already terminal, 0 unavailable\n", w.runText("void", "--bulk-send-id", id, "--metadata", "reason=wrong file"))
	require.Equal(t, object{"voided": 2.0, "already_terminal": 1.0, "unavailable": 0.0, "complete": true}, w.runJSON("void", "--bulk-send-id", id))
	step := w.runJSON("get", receipts[1]["envelope_id"].(string))["steps"].([]any)[1].(object)
	require.Equal(t, object{"reason": "wrong file"}, step["metadata"])
}
