package testcluster

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/prerequisite"
)

// variantMutex serializes the builds of variants, so that each is built once.
var variantMutex sync.Mutex

func requireOutput(t testing.TB, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", strings.Join(arguments, " "), output)
	return strings.TrimSpace(string(output))
}

func findModuleRoot(t testing.TB) string {
	return filepath.Dir(requireOutput(t, "", "go", "env", "GOMOD"))
}

// getVariant returns the path of the named program. At the first call, build must create it.
func getVariant(name string, build func(path string)) string {
	variantMutex.Lock()
	defer variantMutex.Unlock()
	path := filepath.Join(buildDirectory, "serafin-"+name)
	if _, err := os.Stat(path); err != nil {
		build(path)
	}
	return path
}

// GetReleaseExecutable builds the program of commit. It skips the test if the repository lacks that commit.
func GetReleaseExecutable(t testing.TB, commit string) string {
	t.Helper()
	return getVariant(commit, func(path string) {
		if output, err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{tree}").CombinedOutput(); err != nil {
			prerequisite.ReportMissing(t, "the test needs commit %s, and so a git clone with the full history: %v: %s", commit, err, output)
		}
		sourceDirectory := t.TempDir()
		archivePath := filepath.Join(sourceDirectory, "source.tar")
		requireOutput(t, findModuleRoot(t), "git", "archive", "--output", archivePath, commit)
		requireOutput(t, sourceDirectory, "tar", "-xf", archivePath)
		// With -trimpath the build cache does not depend on sourceDirectory.
		requireOutput(t, sourceDirectory, "go", "build", "-buildvcs=false", "-trimpath", "-o", path, "./cmd/serafin")
	})
}

// Patch changes one source file for one build, through the -overlay flag of the go command.
type Patch struct {
	// Path is relative to the module's root, or starts with $GOROOT.
	Path string
	// New replaces the only occurrence of Old. If Old is empty, New is the content of a new file.
	Old, New string
}

// GetPatchedExecutable builds the program with patches. Equal names must have equal patches.
func GetPatchedExecutable(t testing.TB, name string, patches ...Patch) string {
	t.Helper()
	return getVariant(name, func(path string) {
		moduleRoot, directory, replacements := findModuleRoot(t), t.TempDir(), map[string]string{}
		for index, patch := range patches {
			sourcePath, content := filepath.Join(moduleRoot, patch.Path), patch.New
			if relativePath, isStandard := strings.CutPrefix(patch.Path, "$GOROOT"); isStandard {
				sourcePath = filepath.Join(requireOutput(t, "", "go", "env", "GOROOT"), relativePath)
			}
			if patch.Old != "" {
				source, err := os.ReadFile(cmp.Or(replacements[sourcePath], sourcePath))
				require.NoError(t, err)
				require.Equal(t, 1, strings.Count(string(source), patch.Old), "occurrences of %q in %s", patch.Old, sourcePath)
				content = strings.Replace(string(source), patch.Old, patch.New, 1)
			}
			replacements[sourcePath] = filepath.Join(directory, strconv.Itoa(index)+".go")
			require.NoError(t, os.WriteFile(replacements[sourcePath], []byte(content), 0o600))
		}
		overlay, err := json.Marshal(map[string]any{"Replace": replacements})
		require.NoError(t, err)
		overlayPath := filepath.Join(directory, "overlay.json")
		require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
		requireOutput(t, moduleRoot, "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", path, "./cmd/serafin")
	})
}

// Launcher lets each process of a cluster run its own program.
type Launcher struct {
	// Path is the value for Options.Executable.
	Path string
	t    testing.TB
}

// launcherScript is called as `launcher node --config DIRECTORY ...`, where DIRECTORY has the name of the process.
const launcherScript = `#!/bin/sh
program="${0%/*}/${3##*/}"
[ -e "$program" ] || program="${0%/*}/default"
exec "$program" "$@"
`

// NewLauncher returns a Launcher that starts defaultExecutable until SetExecutable is called.
func NewLauncher(t testing.TB, defaultExecutable string) *Launcher {
	launcher := &Launcher{Path: filepath.Join(t.TempDir(), "launcher"), t: t}
	writeScript(t, launcher.Path, launcherScript)
	launcher.SetExecutable(defaultExecutable, "default")
	return launcher
}

// SetExecutable takes effect at the next start of the named nodes or the witness.
func (l *Launcher) SetExecutable(executable string, processNames ...string) {
	for _, name := range processNames {
		path := filepath.Join(filepath.Dir(l.Path), name)
		require.NoError(l.t, os.RemoveAll(path))
		require.NoError(l.t, os.Symlink(executable, path))
	}
}

// writeScript uses another process: a concurrent fork could inherit this one's descriptor, and cause ETXTBSY.
func writeScript(t testing.TB, path, script string) {
	requireOutput(t, "", "sh", "-c", `printf %s "$1" >"$0" && chmod 700 "$0"`, path, script)
}
