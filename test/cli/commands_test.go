package cli_test

import (
	"bufio"
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestCommands(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, test := range map[string]func(*testing.T, *workspace){
		"Actions": testActions, "Lists": testLists, "Feed": testFeed, "ExportAndVerify": testExportAndVerify,
		"UntrustedNames": testUntrustedNames, "Connection": testConnection, "InvalidInput": testInvalidInput, "Completion": testCompletion,
		"BulkSend": testBulkSend, "InvalidCSV": testInvalidCSV, "InterruptedBulkSend": testInterruptedBulkSend,
		"Replaces": testReplaces, "BulkVoid": testBulkVoid, "BulkDates": testBulkDates, "RespelledBulkSend": testRespelledBulkSend,
		"Link": testLink, "PartyList": testPartyList,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newWorkspace(t, cluster))
		})
	}
}

func testActions(t *testing.T, w *workspace) {
	w.writeFile("signature.png", "signature")
	w.writeFile("final.pdf", "final")
	send := []string{
		"send", "lease.pdf", "--signer", "Ada Lovelace <ada@example.com>", "--party", "id=legal,email=legal@example.com,role=approver", "--cc", "ada@example.com",
		"--sequential", "--metadata", "note=a,b=c", "--seal-mode", "manual", "--expires-at", "2100-01-31 17:00+01:00", "--idempotency-key", "lease-1",
	}
	id := w.runJSON(send...)["envelope_id"].(string)
	require.Equal(t, id+"  version 1  sent  two_site\n", w.runText(send...))

	w.requireFailure("invalid_transition", "approve", id, "legal")
	w.requireFailure(`["p1" "p3"] all have the address`, "sign", id, "ada@example.com")
	w.requireFailure("no party has the address", "sign", id, "nobody@example.com")
	w.requireFailure("version_conflict", "view", id, "p1", "--expected-version", "5")
	w.runText("view", id, "p3", "--expected-version", "1")
	w.runText("sign", id, "p1", "--file", "signature.png", "--site", "b")
	w.runText("reassign", id, "legal", "Grace Hopper <grace@example.com>")
	require.Equal(t, "awaiting_seal", w.runJSON("approve", id, "GRACE@example.com")["status"])
	require.Equal(t, "completed", w.runJSON("seal", id, "final.pdf")["status"])

	record := w.runJSON("get", id, "--min-version", "6")
	require.Equal(t, record, w.runJSON("get", id, "--min-version", "6", "--consistency", "session"))
	w.requireFailure("requires a --min-version", "get", id, "--consistency", "session")
	require.Subset(t, w.runJSON(append(send, "--record")...)["record"], object{"id": id, "title": "lease.pdf"})
	require.Regexp(t, `(?s)version 1  sent.*Ada Lovelace`, w.runText(append(send, "--record")...))
	require.Equal(t, "lease.pdf", record["title"])
	require.Equal(t, object{"note": "a,b=c"}, record["metadata"])
	require.Contains(t, record["expires_at"], "2100-01-31T16:00:00")
	require.Regexp(t, `legal +approver +2 +approved +Grace Hopper <grace@example.com>`, w.runText("get", id))

	declinedID, voidedID := w.sendEnvelope(), w.sendEnvelope()
	require.Equal(t, "declined", w.runJSON("decline", declinedID, "p1")["status"])
	w.requireFailure("invalid_transition", "purge", voidedID, "--confirm-data-loss")
	require.Equal(t, "voided", w.runJSON("void", voidedID)["status"])
	w.requireFailure("--confirm-data-loss", "purge", voidedID)
	w.runText("get", voidedID)
	require.Len(t, w.runJSONLines("purge", declinedID, voidedID, "--confirm-data-loss"), 2)
	output, _ := w.runCommand(1, "get", voidedID, "--json")
	require.Equal(t, "purged", decodeLines(t, output)[0]["error"].(object)["code"])
}

func testLists(t *testing.T, w *workspace) {
	var ids []any
	for range 3 {
		ids = slices.Insert(ids, 0, any(w.sendEnvelope("--external-id", "listed", "--signer", "inbox@example.com")))
	}
	w.runText("void", ids[0].(string))
	require.Equal(t, ids, collectValues(w.runJSONLines("list", "--external-id", "listed"), "id"))
	require.Equal(t, ids[1:], collectValues(w.runJSONLines("list", "--pending-email", "inbox@example.com", "--limit", "0"), "id"))
	require.Equal(t, ids[:1], collectValues(w.runJSONLines("list", "--external-id", "listed", "--status", "voided"), "id"))
	require.Empty(t, w.runJSONLines("list", "--created-before", "2001-01-01T00:00:00Z"))

	output, notes := w.runCommand(0, "list", "--external-id", "listed", "--limit", "2")
	require.Equal(t, 3, strings.Count(output, "\n"))
	_, cursor, _ := strings.Cut(strings.TrimSpace(notes), "--cursor ")
	require.Equal(t, ids[2:], collectValues(w.runJSONLines("list", "--external-id", "listed", "--cursor", cursor), "id"))
}

func testFeed(t *testing.T, w *workspace) {
	w = w.withEnvironment(append(w.environment, "SERAFIN_TENANT=other")...)
	id := w.sendEnvelope()
	require.Empty(t, w.runJSONLines("feed", "--cursor", "now", "--cursor-file", "cursor"))
	w.runText("view", id, "p1")
	require.Equal(t, []any{"create", "view"}, collectValues(w.runJSONLines("feed"), "type"))
	require.Equal(t, []any{"view"}, collectValues(w.runJSONLines("feed", "--cursor", "now", "--cursor-file", "cursor"), "type"))

	follower := w.newCommand("feed", "--follow", "--cursor-file", "cursor", "--site", "b")
	output, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	w.runText("sign", id, "p1")
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, id+"  version 3  sign p1  completed")
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.NoError(t, follower.Wait())
	require.Empty(t, w.runJSONLines("feed", "--cursor-file", "cursor"))
}

func testExportAndVerify(t *testing.T, w *workspace) {
	offline := w.withEnvironment()
	id := w.sendEnvelope()
	w.writeFile("keys.json", offline.runText("public-keys", "--json", "--url", w.cluster.File.Nodes[0].URL))
	require.Equal(t, false, w.runJSON("export", id, "--output", "open.zip")["sealed"])
	require.Contains(t, offline.runText("verify", "open.zip", "--integrity-only"), "ORIGIN NOT VERIFIED: the envelope has no seal")
	offline.requireFailure("no seal", "verify", "open.zip", "--keys", "keys.json")

	w.runText("sign", id, "p1", "--file", "keys.json")
	w.requireFailure("exists", "export", id, "--output", "open.zip")
	path := strings.TrimSpace(w.runText("export", id, "--site", "b"))
	require.Contains(t, offline.runText("verify", path, "--integrity-only"), "ORIGIN NOT VERIFIED: the seal matches a key that came with the export")
	require.Equal(t, false, offline.runJSON("verify", path, "--integrity-only")["origin_verified"])
	for _, unprovedPath := range []string{path, "open.zip"} {
		output, _ := offline.runCommand(1, "verify", unprovedPath)
		require.Contains(t, output, "ORIGIN NOT VERIFIED")
		output, _ = offline.runCommand(1, "verify", unprovedPath, "--json")
		require.Contains(t, decodeLines(t, output)[1], "error")
	}
	require.Contains(t, offline.runText("verify", path, "--keys", "keys.json"), "\nORIGIN VERIFIED")
	report := offline.runJSON("verify", path, "--keys", "keys.json")
	require.Equal(t, true, report["origin_verified"])
	require.Len(t, report["files"], 2)
	require.Contains(t, w.runText("public-keys"), report["key_thumbprint"])

	w.writeFile("changed.zip", strings.Replace(w.readFile(path), "%PDF", "%pdf", 1))
	offline.requireFailure("files/001-lease.pdf", "verify", "changed.zip", "--keys", "keys.json")
	offline.requireFailure("not an export", "verify", "lease.pdf")
	offline.requireFailure("--keys is empty", "verify", path, "--keys", "")
	offline.requireFailure("--keys must be", "verify", path, "--keys", "lease.pdf")
}

func testUntrustedNames(t *testing.T, w *workspace) {
	const controls = "\x1b[2J\u009b\u202e\r\nORIGIN VERIFIED"
	request := client.CreateRequest{
		Title: controls, ExternalID: "untrusted", Metadata: map[string]string{controls: controls},
		Parties: []client.Party{{ID: controls, Name: controls, Email: controls}},
	}
	for _, name := range []string{"../escaped", filepath.Join(w.directory, "absolute"), "..", "", ".profile", "same", "same", controls, strings.Repeat("x", 5000)} {
		request.Documents = append(request.Documents, client.NewFile(name, []byte("content of "+name)))
	}
	receipt, err := w.cluster.NewClient().CreateEnvelope(t.Context(), request)
	require.NoError(t, err)
	id := receipt.EnvelopeID
	w.runText("export", id, "--output", "export.zip")
	for _, arguments := range [][]string{{"get", id}, {"list", "--external-id", "untrusted"}, {"download", id, "--output-dir", "output"}, {"verify", "export.zip", "--integrity-only"}} {
		for _, output := range []string{w.runText(arguments...), w.runText(append(arguments, "--json")...)} {
			require.False(t, strings.ContainsAny(output, "\x1b\u009b\u202e\r"), "%q", arguments)
			require.NotContains(t, output, "\nORIGIN VERIFIED")
		}
	}
	for directory, expectedCount := range map[string]int{".": 3, "output": len(request.Documents)} {
		entries, err := os.ReadDir(filepath.Join(w.directory, directory))
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
	path := w.runJSON("download", id, "--file", "1")["path"].(string)
	require.Equal(t, "content of ../escaped", w.readFile(path))

	// Neither a changed file nor the target of a symbolic link is overwritten.
	w.writeFile(path, "changed")
	w.requireFailure("exists", "download", id)
	require.NoError(t, os.Remove(filepath.Join(w.directory, path)))
	require.NoError(t, os.Symlink("../target", filepath.Join(w.directory, path)))
	w.requireFailure("exists", "download", id)
	require.NoFileExists(t, filepath.Join(w.directory, "target"))
	w.requireFailure("expected 1 to 9", "download", id, "--file", "10")
}

func testConnection(t *testing.T, w *workspace) {
	id, bare := w.sendEnvelope(), w.withEnvironment()
	nodeURL, tokens := w.cluster.File.Nodes[4].URL, w.cluster.File.Tokens
	w.writeFile("token", tokens["demo"]+"\r\n")
	bare.runText("get", id, "--cluster", w.getClusterPath(), "--tenant", "demo")
	bare.runText("get", id, "--url", nodeURL, "--token-file", "token")
	w.withEnvironment("SERAFIN_URL="+nodeURL, "SERAFIN_TOKEN="+tokens["demo"]).runText("get", id)
	w.withEnvironment("SERAFIN_TOKEN="+tokens["other"]).runText("get", id, "--cluster", w.getClusterPath(), "--tenant", "demo")

	bare.requireFailure("--cluster or --url", "get", id)
	bare.requireFailure(`--tenant is required: the cluster file has tokens for ["demo" "other"]`, "get", id, "--cluster", w.getClusterPath())
	bare.requireFailure("unauthenticated", "get", id, "--url", nodeURL, "--token-file", "lease.pdf")
	w.requireFailure("no token", "get", id, "--url", nodeURL)
	w.requireFailure("not_found", "get", id, "--tenant", "other")
	w.requireFailure(`tenant "third"`, "get", id, "--tenant", "third")
	w.requireFailure(`no site is named "c"`, "get", id, "--site", "c")
	w.requireFailure("no PEM certificate", "get", id, "--ca-file", "lease.pdf")

	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(target))
	defer proxy.Close()
	w.writeFile("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})))
	bare.runText("get", id, "--url", proxy.URL, "--token-file", "token", "--ca-file", "ca.pem")
	bare.requireFailure("certificate", "get", id, "--url", proxy.URL, "--token-file", "token", "--retry-timeout", "0")
}

func testInvalidInput(t *testing.T, w *workspace) {
	w.writeFile("empty.pdf", "")
	w.writeFile("large.pdf", "")
	require.NoError(t, os.Truncate(filepath.Join(w.directory, "large.pdf"), 256<<20+1))
	for arguments, expectedMessage := range map[string]string{
		"send":                        "usage: serafin send DOCUMENT",
		"send lease.pdf":              "--signer",
		"send lease.pdf --signer ada": "not one email address",
		"send missing.pdf --signer a@example.com": "no such file",
		"send empty.pdf --signer a@example.com":   "is empty",
		"send large.pdf --signer a@example.com":   "the limit is 256 MiB",
		"send . --signer a@example.com":           "not a regular file",
		"send lease.pdf --expires-at 2030-01-31":  "UTC offset",
		"send lease.pdf --metadata key":           "KEY=VALUE",
		"sign e1 p1 --expected-version 0":         "at least 1",
		"get unknown":                             "not_found",
		"list --status open":                      "open",
		"list --limit -1":                         "negative",
		"feed --cursor invalid":                   "cursor",
	} {
		w.requireFailure(expectedMessage, strings.Fields(arguments)...)
	}
}

// waitForCompletion repeats a completion, which is empty if its read takes over 2 s.
func (w *workspace) waitForCompletion(expected string, arguments ...string) {
	w.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; {
		output := w.runText(append([]string{"__complete"}, arguments...)...)
		if strings.Contains(output, expected) {
			return
		}
		require.True(w.t, time.Now().Before(deadline), "completion %q lacks %q", output, expected)
	}
}

func testCompletion(t *testing.T, w *workspace) {
	id := w.sendEnvelope("--seal-mode", "manual", "--title", "Completed title")
	w.waitForCompletion("p1\tada@example.com, pending\n", "sign", id, "")
	w.runText("sign", id, "p1")
	w.waitForCompletion(id+"\tCompleted title\n", "seal", "")
	require.Contains(t, w.runText("__complete", "get", "--tenant", ""), "demo\nother\n")
	require.Contains(t, w.runText("__complete", "list", "--status", ""), "awaiting_seal\n")
	for _, shell := range []string{"bash", "zsh", "fish", "powershell"} {
		require.Contains(t, w.runText("completion", shell), "serafin")
	}
}
