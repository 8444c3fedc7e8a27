package cli_test

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func generateCSV(rowCount int) string {
	var text strings.Builder
	text.WriteString("Name,Email\n")
	for index := range rowCount {
		fmt.Fprintf(&text, "Signer %d,%[1]d@example.com\n", index)
	}
	return text.String()
}

func testBulkSend(t *testing.T, w *workspace) {
	w.writeFile("staff.csv", "Name,Email,Team\nJosé Núñez,jose@example.com,Légal\nAda,ada@example.com,\n")
	w.writeFile("excel.csv", "\ufeffStaff list;;\r\n;;\r\nEMAIL;NAME;TEAM\r\njose@example.com ;Jose\u0301 Núñez;Légal\r\n\r\nada@example.com;Ada;\r\n")
	w.writeFile("edited.csv", "Name,Email\nAda,ada@example.com\n")
	newArguments := func(path string, flags ...string) []string {
		return append([]string{"bulk-send", path, "lease.pdf", "--external-id", "staff", "--cc", "hr@example.com"}, flags...)
	}
	require.Contains(t, w.withEnvironment().runText(newArguments("excel.csv", "--dry-run")...), "José Núñez <jose@example.com>")
	require.Len(t, w.runJSON(newArguments("staff.csv", "--dry-run")...)["rows"], 2)
	require.Empty(t, w.runJSONLines("list", "--external-id", "staff"))

	output, notes := w.runCommand(0, newArguments("staff.csv", "--json")...)
	require.Contains(t, notes, "2 of 2 rows have an envelope")
	require.NotContains(t, notes, "\r", "a progress bar was drawn without a terminal")
	results := decodeLines(t, output)
	record := w.runJSON("get", results[0]["envelope_id"].(string))
	require.Equal(t, object{"team": "Légal"}, record["metadata"])
	require.Len(t, record["parties"], 2)

	// The store accepts the repeat only if the second file gives the same request.
	repeated := w.runJSONLines(newArguments("excel.csv", "--site", "b")...)
	require.Equal(t, collectValues(results, "envelope_id"), collectValues(repeated, "envelope_id"))
	require.Equal(t, []any{4.0, 6.0}, collectValues(repeated, "row"))
	w.requireFailure("nothing was sent", newArguments("edited.csv")...)
	require.Len(t, w.runJSONLines("list", "--external-id", "staff"), 2)

	fromInput := w.newCommand(newArguments("-", "--idempotency-key", "second")...)
	fromInput.Stdin = strings.NewReader(w.readFile("edited.csv"))
	require.NoError(t, fromInput.Run())
	require.Len(t, w.runJSONLines("list", "--external-id", "staff"), 3)

	purgedID := results[1]["envelope_id"].(string)
	w.runText("void", purgedID)
	w.runText("purge", purgedID, "--confirm-data-loss")
	output, notes = w.runCommand(1, newArguments("staff.csv")...)
	require.Contains(t, output, "row 3  ada@example.com  failed: HTTP 410 purged")
	require.Contains(t, notes, "1 of 2 rows have no envelope")
}

func testBulkDates(t *testing.T, w *workspace) {
	w.writeFile("dates.csv", "Email,Expires At\nada@example.com,1/2/2100 17:00\n")
	w.requireFailure("pass --date-order", "bulk-send", "dates.csv", "lease.pdf")
	w.requireFailure("pass --time-zone", "bulk-send", "dates.csv", "lease.pdf", "--date-order", "dmy")
	receipt := w.runJSON("bulk-send", "dates.csv", "lease.pdf", "--date-order", "dmy", "--time-zone", "America/New_York")
	require.Contains(t, w.runJSON("get", receipt["envelope_id"].(string))["expires_at"], "2100-02-01T22:00:00")

	w.writeFile("past.csv", "Email,Expires At\nada@example.com,2020-01-31T17:00:00Z\n")
	w.requireFailure("is in the past", "bulk-send", "past.csv", "lease.pdf", "--title", "Past")
	w.runText("bulk-send", "past.csv", "lease.pdf", "--title", "Past", "--allow-past-expiry")
	w.writeFile("staff.csv", generateCSV(1))
	w.requireFailure("is in the past", "bulk-send", "staff.csv", "lease.pdf", "--expires-at", "2020-01-31T17:00:00Z")
	w.requireFailure("is in the past", "send", "lease.pdf", "--signer", "ada@example.com", "--expires-at", "2020-01-31T17:00:00Z")
}

func testInvalidCSV(t *testing.T, w *workspace) {
	w.writeFile("staff.csv", "Name,Email,Order\nAda,ada@example.com\nBob,bob\nEve,eve@example.com,first\n")
	output, notes := w.runCommand(1, "bulk-send", "staff.csv", "lease.pdf", "--external-id", "invalid", "--json")
	require.Contains(t, notes, `row 3, column B ("Email"): "bob" is not one email address`)
	cells := decodeLines(t, output)[0]["error"].(object)["cells"].([]any)
	require.Equal(t, object{"row": 4.0, "column": "C", "header": "Order", "message": `order "first" is not an integer from 1`}, cells[1])
	require.Empty(t, w.runJSONLines("list", "--external-id", "invalid"))
}

// interruptBulkSend runs a bulk send on a terminal, calls interrupt once its progress bar has moved, and kills it.
func (w *workspace) interruptBulkSend(arguments []string, interrupt func()) {
	controller, terminal := openTerminal(w.t)
	command := w.newCommand(arguments...)
	command.Stderr = terminal
	require.NoError(w.t, command.Start())
	require.NoError(w.t, terminal.Close())
	require.NotNil(w.t, regexp.MustCompile(`%  [1-9]\d*/\d+ rows`).FindReaderIndex(bufio.NewReader(controller)))
	interrupt()
	_ = command.Process.Kill() // On a fast machine the command may have finished.
	_ = command.Wait()
}

func (w *workspace) requireOneEnvelopePerRow(results []object, rowCount int) {
	require.Len(w.t, results, rowCount)
	listed := w.runJSONLines("list", "--bulk-send-id", results[0]["bulk_send_id"].(string), "--limit", "0")
	require.Len(w.t, listed, rowCount)
	emailsByID := map[any]any{}
	for _, summary := range listed {
		emailsByID[summary["id"]] = summary["parties"].([]any)[0].(object)["email"]
	}
	for index, result := range results {
		require.Equal(w.t, fmt.Sprint(index, "@example.com"), emailsByID[result["envelope_id"]])
	}
}

func testInterruptedBulkSend(_ *testing.T, w *workspace) {
	const rowCount = 20000
	w.writeFile("staff.csv", generateCSV(rowCount))
	arguments := []string{"bulk-send", "staff.csv", "lease.pdf"}
	w.interruptBulkSend(arguments, func() {})
	w.requireOneEnvelopePerRow(w.runJSONLines(arguments...), rowCount)
}

func TestSiteFailure(t *testing.T) {
	const rowCount = 20000
	cluster := testcluster.Start(t, testcluster.Options{RTT: 30 * time.Millisecond})
	w := newWorkspace(t, cluster)
	id := w.sendEnvelope()
	w.writeFile("staff.csv", generateCSV(rowCount))
	arguments := []string{"bulk-send", "staff.csv", "lease.pdf"}
	w.interruptBulkSend(arguments, func() { cluster.ApplyFaults("kill a") })

	require.Equal(t, "single_site", w.runJSON("sign", id, "p1")["durability"])
	w.runText("export", id)
	w.requireFailure("--idempotency-key", "void", id, "--site", "a", "--retry-timeout", "0")
	cluster.WaitForState("b", client.StateAlone)
	results := w.runJSONLines(arguments...)
	cluster.ApplyFaults("start a")
	cluster.WaitUntilHealthy()
	w.requireOneEnvelopePerRow(results, rowCount)
}

func testRespelledBulkSend(t *testing.T, w *workspace) {
	w.writeFile("staff.csv", generateCSV(3))
	for _, name := range strings.Fields("1 2 3 4 5") {
		w.writeFile(name, "document "+name)
	}
	for first, second := range map[string]string{
		"1 2":                      "2 1",
		"1 2 3 4 5":                "5 3 4 2 1",
		"--title Policy 1 2":       "--title Policy 2 1",
		"--title Policy 1 2 3 4 5": "--title Policy 5 3 4 2 1",
		"--title R\u00e8glement 1": "--title Re\u0300glement 1",
	} {
		newArguments := func(text string) []string {
			return append([]string{"bulk-send", "--external-id", first, "staff.csv"}, strings.Fields(text)...)
		}
		_, notes := w.runCommand(0, newArguments(first)...)
		require.NotContains(t, notes, "Nothing new was sent")
		_, notes = w.runCommand(0, newArguments(first)...)
		require.Contains(t, notes, "Nothing new was sent")
		w.requireFailure("nothing was sent", newArguments(second)...)
		require.Len(t, w.runJSONLines("list", "--external-id", first), 3)
	}
}
