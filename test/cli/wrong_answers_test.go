package cli_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestCommandsUnderUnusualSettings(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	t.Run("EmptyVariable", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		for _, name := range []string{"SERAFIN_TOKEN", "SERAFIN_TENANT", "SERAFIN_URL", "SERAFIN_CLUSTER"} {
			w.withEnvironment(append(w.environment, name+"=")...).requireFailure("$"+name+" is empty", "list")
		}
		w.withEnvironment("SERAFIN_TOKEN=", "SERAFIN_URL=").runText("list", "--cluster", w.getClusterPath(), "--tenant", testcluster.Tenant)
	})
	t.Run("StatedDefaultInDryRun", func(t *testing.T) {
		w, line := newWorkspace(t, cluster), newManifestLine("1", "Lease")
		w.writeFile("lines.jsonl", line+strings.Replace(line, `"id": "p1"`, `"id": "p1", "role": "signer"`, 1)+newManifestLine("1", "Loan"))
		output, _ := w.runCommand(2, "import", "lines.jsonl", "--dry-run", "--json")
		require.Equal(t, []any{"new", "already_imported", "changed"}, collectValues(decodeLines(t, output)[:3], "outcome"))
	})
	t.Run("LowDescriptorLimit", func(t *testing.T) {
		w, lines := newWorkspace(t, cluster), ""
		for index := range 100 {
			lines += strings.Replace(newManifestLine(fmt.Sprint(index), "Lease"), `[{"path"`, "["+strings.Repeat(`{"path": "lease.pdf"}, `, 9)+`{"path"`, 1)
		}
		w.writeFile("lines.jsonl", lines)
		command := w.newCommand("import", "lines.jsonl", "--dry-run")
		shell, err := exec.LookPath("sh")
		require.NoError(t, err)
		command.Path, command.Args = shell, append([]string{"sh", "-c", `ulimit -n 128 && exec "$0" "$@"`}, command.Args...)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%.500s", output)
		require.Contains(t, string(output), "100 new")
	})
	t.Run("BulkSendWithTheScopeWrite", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		token := w.withEnvironment().runText("token", "--dir", cluster.Directory, "--tenant", testcluster.Tenant, "--scope", "write")
		w.writeFile("staff.csv", "Name,Email\nAda,ada@example.com\n")
		writer := w.withEnvironment("SERAFIN_CLUSTER="+w.getClusterPath(), "SERAFIN_TOKEN="+strings.TrimSpace(token))
		_, notes := writer.runCommand(0, "bulk-send", "staff.csv", "lease.pdf", "--title", "Règlement")
		require.Contains(t, notes, "1 of 1 rows have an envelope")
		require.NotContains(t, notes, "incomplete")
	})
}
