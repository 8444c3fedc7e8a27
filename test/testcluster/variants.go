package testcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/prerequisite"
)

// releasePrograms has the earlier releases by commit.
var releasePrograms = map[string]*Program{"05315de": declareRelease("05315de"), "04f48ff": declareRelease("04f48ff"), "d58896e5": declareRelease("d58896e5")}

// GetReleaseExecutable returns the program of a released commit, which the repository must have.
func GetReleaseExecutable(t testing.TB, commit string) string {
	t.Helper()
	require.Contains(t, releasePrograms, commit)
	if _, err := runCommand("", "git", "cat-file", "-e", commit+"^{tree}"); err != nil {
		prerequisite.ReportMissing(t, "the test needs commit %s, and so a git clone with the full history: %v", commit, err)
	}
	return releasePrograms[commit].GetExecutable(t)
}

func declareRelease(commit string) *Program {
	return declareProgram(commit, func(moduleRoot, workDirectory, outputPath string) error {
		archivePath := filepath.Join(workDirectory, "source.tar")
		for _, command := range [][]string{
			{"git", "-C", moduleRoot, "archive", "--output", archivePath, commit},
			{"tar", "-xf", archivePath},
			// With -trimpath the build cache does not depend on workDirectory.
			{"go", "build", "-buildvcs=false", "-trimpath", "-o", outputPath, "./cmd/serafin"},
		} {
			if _, err := runCommand(workDirectory, command...); err != nil {
				return err
			}
		}
		return nil
	})
}

// Patch changes one source file for one build, through the -overlay flag of the go command.
type Patch struct {
	// Path is relative to the module's root, or starts with $GOROOT.
	Path string
	// New replaces the only occurrence of Old. If Old is empty, New is the content of a new file.
	Old, New string
}

// DeclarePatchedProgram must initialize a package-level variable. name must be unique among all packages.
func DeclarePatchedProgram(name string, patches ...Patch) *Program {
	return declareProgram(name, func(moduleRoot, workDirectory, outputPath string) error {
		overlayPath, err := writeOverlay(moduleRoot, workDirectory, patches)
		if err == nil {
			_, err = runCommand(moduleRoot, "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", outputPath, "./cmd/serafin")
		}
		return err
	})
}

func writeOverlay(moduleRoot, workDirectory string, patches []Patch) (overlayPath string, err error) {
	goRoot, err := runCommand("", "go", "env", "GOROOT")
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for index, patch := range patches {
		sourcePath, content := filepath.Join(moduleRoot, patch.Path), patch.New
		if relativePath, isStandard := strings.CutPrefix(patch.Path, "$GOROOT"); isStandard {
			sourcePath = filepath.Join(goRoot, relativePath)
		}
		if patch.Old != "" {
			source, err := os.ReadFile(cmp.Or(replacements[sourcePath], sourcePath))
			if err != nil {
				return "", err
			}
			if count := strings.Count(string(source), patch.Old); count != 1 {
				return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", sourcePath, count, patch.Old)
			}
			content = strings.Replace(string(source), patch.Old, patch.New, 1)
		}
		replacements[sourcePath] = filepath.Join(workDirectory, strconv.Itoa(index)+".go")
		if err := os.WriteFile(replacements[sourcePath], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(workDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
