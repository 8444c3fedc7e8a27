package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func newManifestLine(externalID, title string) string {
	return fmt.Sprintf(`{"source": "OldSign", "external_id": %q, "status": "completed", "created_at": "2021-03-01T09:00:00Z", "ended_at": "2021-03-04T17:00:00Z", "title": %q,`+
		` "parties": [{"id": "p1", "email": "ada@example.com", "acted_at": "2021-03-04T17:00:00Z"}], "documents": [{"path": "lease.pdf"}]}`+"\r\n", externalID, title)
}

func TestImportCommand(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Options{}))
	withScope := func(scope string) *workspace {
		token := w.withEnvironment().runText("token", "--dir", w.cluster.Directory, "--tenant", testcluster.Tenant, "--scope", scope)
		return w.withEnvironment("SERAFIN_CLUSTER="+w.getClusterPath(), "SERAFIN_TOKEN="+strings.TrimSpace(token))
	}
	importer := withScope("import")
	w.writeFile("scan.pdf", strings.Repeat("scan", 2<<20))
	good := newManifestLine("1", "Lease") + "\r\n" + strings.Replace(newManifestLine("2", "Scan"), "lease.pdf", "scan.pdf", 1)
	w.writeFile("good.jsonl", good)
	w.writeFile("mixed.jsonl", "\ufeff"+strings.Replace(newManifestLine("3", "Open"), "completed", "sent", 1)+good)
	w.writeFile("changed.jsonl", newManifestLine("1", "Loan"))

	withScope("read,write,purge,hold").requireFailure("requires the scope import", "import", "good.jsonl")
	output, notes := importer.runCommand(2, "import", "mixed.jsonl", "--dry-run")
	require.Contains(t, output, `line 1 (3): invalid: status is "sent"`)
	require.Contains(t, notes, "lines: 3 (2 new, 1 invalid)")
	require.Empty(t, w.runJSONLines("list"))

	output, _ = importer.runCommand(2, "import", "mixed.jsonl", "--json")
	results := decodeLines(t, output)[:3]
	require.Equal(t, []any{"invalid", "imported", "imported"}, collectValues(results, "outcome"))
	require.Equal(t, []any{1.0, 2.0, 4.0}, collectValues(results, "line"))
	repeated := importer.runJSONLines("import", "good.jsonl", "--site", "b")
	require.Equal(t, []any{"already_imported", "already_imported"}, collectValues(repeated, "outcome"))
	require.Equal(t, collectValues(results[1:], "envelope_id"), collectValues(repeated, "envelope_id"))
	output, _ = importer.runCommand(2, "import", "changed.jsonl")
	require.Contains(t, output, `line 1 (1): changed: external_id "1" of source "OldSign" was already imported with other content`)

	id := results[1]["envelope_id"].(string)
	require.Contains(t, w.runText("list"), "2021-03-01T09:00:00Z  completed      (imported) Lease")
	require.Contains(t, w.runText("get", id), "signed 2021-03-04T17:00:00Z (imported)")
	w.writeFile("keys.json", w.runText("public-keys", "--json"))
	w.runText("export", id, "--output", "lease.zip")
	w.requireFailure("pass --allow-imported", "verify", "lease.zip", "--keys", "keys.json")
	report := w.runText("verify", "lease.zip", "--keys", "keys.json", "--allow-imported")
	require.Contains(t, report, "IMPORTED, NOT SIGNED HERE")
	require.NotContains(t, report, "ORIGIN VERIFIED")
}
