package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/buildinfo"
	"serafin.example/store/test/markdownlinks"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

// compilerSlotCount keeps other clusters from running beside a compilation on a small machine.
const compilerSlotCount = 2

// runDemo runs the program in an empty directory, without the Go toolchain on its path.
func runDemo(t *testing.T, executable string) {
	output := command{directory: t.TempDir(), environment: []string{"PATH=" + filepath.Dir(executable)}}.runProgram(t, executable, "demo")
	require.Contains(t, output, "Stopped the cluster and removed its data.")
}

func TestReleaseArchiveRunsTheDemo(t *testing.T) {
	t.Parallel()
	testcluster.ReserveSlots(t, compilerSlotCount)
	version, _, _ := strings.Cut(buildinfo.GetVersion(), "+")
	output, name := command{directory: t.TempDir()}, "serafin-"+version+"-linux-"+runtime.GOARCH
	command{directory: repositoryRoot, environment: []string{"VERSION="}}.runProgram(t, "scripts/release", output.directory, runtime.GOARCH)
	output.runProgram(t, "sha256sum", "--check", "SHA256SUMS")
	output.runProgram(t, "tar", "-xzf", name+".tar.gz")
	root := filepath.Join(output.directory, name)
	for _, path := range []string{
		"LICENSE", "docs/runbook.md", "docs/openapi.json", "deploy/systemd/serafin-node.service", "deploy/prometheus/alerts.yml", "licenses/go.etcd.io/raft/v3/LICENSE",
	} {
		require.FileExists(t, filepath.Join(root, path))
	}
	deadLinks, err := markdownlinks.FindDeadLinks(os.DirFS(root), "licenses")
	require.NoError(t, err)
	require.Empty(t, deadLinks)
	require.Contains(t, output.runProgram(t, filepath.Join(root, "serafin"), "version"), "serafin "+version+" ")
	runDemo(t, filepath.Join(root, "serafin"))
}

// TestGitCloneRunsTheDemo builds the last commit, so it also fails if a needed file is not committed.
func TestGitCloneRunsTheDemo(t *testing.T) {
	t.Parallel()
	testcluster.ReserveSlots(t, compilerSlotCount)
	git := prerequisite.FindTool(t, "git")
	root, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		prerequisite.ReportMissing(t, "the sources are not a git repository")
	}
	installDirectory := t.TempDir()
	clone := command{directory: t.TempDir(), environment: []string{"GOBIN=" + installDirectory}}
	clone.runProgram(t, git, "clone", "--quiet", "--depth", "1", "file://"+root, ".")
	clone.runProgram(t, "go", "install", "./cmd/serafin")
	require.NoError(t, os.RemoveAll(clone.directory))
	runDemo(t, filepath.Join(installDirectory, "serafin"))
}

func TestAlertRulesFireAsSpecified(t *testing.T) {
	promtool := prerequisite.FindTool(t, "promtool")
	command{}.runProgram(t, promtool, "check", "config", "--syntax-only", filepath.Join(repositoryRoot, "deploy/prometheus/prometheus.yml"))
	command{}.runProgram(t, promtool, "test", "rules", "testdata/alerts_test.yml")
}

func TestSystemdUnitsAreValid(t *testing.T) {
	analyzer, executable := prerequisite.FindTool(t, "systemd-analyze"), testcluster.GetExecutable(t)
	for _, name := range []string{"serafin-node.service", "serafin-witness.service"} {
		unit, path := readFile(t, repositoryRoot, "deploy/systemd", name), filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(unit, "/usr/local/bin/serafin", executable)), 0o644))
		// An unknown setting gives only a message, with exit status 0.
		output, err := exec.CommandContext(t.Context(), analyzer, "verify", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NotContains(t, string(output), name)

		_, commandLine, _ := strings.Cut(unit, "ExecStart=/usr/local/bin/serafin ")
		commandLine, _, _ = strings.Cut(commandLine, "\n")
		_, err = command{}.tryProgram(t, executable, strings.Fields(strings.NewReplacer("/etc/serafin", t.TempDir(), "/var/lib/serafin", t.TempDir()).Replace(commandLine))...)
		require.ErrorContains(t, err, "load configuration", "the flags must be accepted")
	}
}
