// Package cli_test runs the envelope commands of the serafin program against a process cluster.
package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

type object = map[string]any

// workspace is an empty working directory with lease.pdf, whose commands use the tenant "demo".
type workspace struct {
	t           *testing.T
	cluster     *testcluster.Cluster
	directory   string
	environment []string
}

func newWorkspace(t *testing.T, cluster *testcluster.Cluster) *workspace {
	w := &workspace{t: t, cluster: cluster, directory: t.TempDir()}
	w.environment = []string{"SERAFIN_CLUSTER=" + w.getClusterPath(), "SERAFIN_TENANT=" + testcluster.Tenant}
	w.writeFile("lease.pdf", "%PDF for "+t.Name())
	return w
}

func (w *workspace) getClusterPath() string {
	return filepath.Join(w.cluster.Directory, clusterfile.Name)
}

func (w *workspace) withEnvironment(variables ...string) *workspace {
	derived := *w
	derived.environment = variables
	return &derived
}

func (w *workspace) writeFile(name, content string) {
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), []byte(content), 0o600))
}

func (w *workspace) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(w.directory, name))
	require.NoError(w.t, err)
	return string(content)
}

func (w *workspace) newCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(w.t.Context(), testcluster.Timeout)
	w.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, testcluster.GetExecutable(w.t), arguments...)
	command.Dir, command.Env = w.directory, slices.Concat([]string{"TERM=xterm"}, w.environment)
	return command
}

// runCommand returns the standard output and the standard error of a command that must end with expectedStatus.
func (w *workspace) runCommand(expectedStatus int, arguments ...string) (output, notes string) {
	w.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; {
		var outputBuffer, notesBuffer strings.Builder
		command := w.newCommand(arguments...)
		command.Stdout, command.Stderr = &outputBuffer, &notesBuffer
		err := command.Run()
		// A list is incomplete while a home moves, or while a stall delays a lease.
		if expectedStatus == 0 && arguments[0] == "list" && strings.Contains(notesBuffer.String(), client.ErrIncompleteList.Error()) && time.Now().Before(deadline) {
			continue
		}
		require.Equal(w.t, expectedStatus, command.ProcessState.ExitCode(), "%q: %v\n%s", arguments, err, &notesBuffer)
		return outputBuffer.String(), notesBuffer.String()
	}
}

func (w *workspace) runText(arguments ...string) string {
	w.t.Helper()
	output, _ := w.runCommand(0, arguments...)
	return output
}

func decodeLines(t *testing.T, output string) (lines []object) {
	t.Helper()
	for line := range strings.Lines(output) {
		var value object
		require.NoError(t, json.Unmarshal([]byte(line), &value))
		lines = append(lines, value)
	}
	return lines
}

func (w *workspace) runJSONLines(arguments ...string) []object {
	w.t.Helper()
	return decodeLines(w.t, w.runText(append(arguments, "--json")...))
}

func (w *workspace) runJSON(arguments ...string) object {
	w.t.Helper()
	lines := w.runJSONLines(arguments...)
	require.Len(w.t, lines, 1)
	return lines[0]
}

func (w *workspace) requireFailure(expectedMessage string, arguments ...string) {
	w.t.Helper()
	_, notes := w.runCommand(1, arguments...)
	require.Contains(w.t, notes, expectedMessage)
}

// sendEnvelope sends lease.pdf to the signer p1, and returns the envelope's id.
func (w *workspace) sendEnvelope(flags ...string) string {
	w.t.Helper()
	return w.runJSON(append([]string{"send", "lease.pdf", "--signer", "ada@example.com"}, flags...)...)["envelope_id"].(string)
}

func collectValues(lines []object, member string) (values []any) {
	for _, line := range lines {
		values = append(values, line[member])
	}
	return values
}

// openTerminal returns both ends of a pseudoterminal.
func openTerminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	return controller, terminal
}
