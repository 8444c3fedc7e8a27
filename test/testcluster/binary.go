package testcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// executableVariable names a prebuilt serafin program, for example an earlier release or one built with -race.
const executableVariable = "SERAFIN_TEST_BINARY"

// buildDirectory is set by Main.
var buildDirectory string

// Main runs the tests of a package and removes the program that they built. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "serafin-build-")
	if err = errors.Join(err, os.Setenv(slotPoolVariable, clusterSlots.name)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	exitCode := m.Run()
	_ = os.RemoveAll(buildDirectory)
	os.Exit(exitCode)
}

// GetExecutable returns the path of the serafin program, which is built at the first call.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutableOnce()
	require.NoError(t, err)
	return path
}

var buildExecutableOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	if buildDirectory == "" {
		return "", errors.New("TestMain does not call testcluster.Main")
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find go.mod: %w", err)
	}
	moduleRoot := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	registerSources(moduleRoot)
	path := filepath.Join(buildDirectory, "serafin")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/serafin")
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build ./cmd/serafin: %w\n%s", err, output)
	}
	return path, nil
})

// registerSources opens the program's source directories. The go command then invalidates a cached
// test result when a file in them changes, although the test binary does not import it.
func registerSources(moduleRoot string) {
	for _, name := range []string{"cmd", "internal", "client"} {
		_ = filepath.WalkDir(filepath.Join(moduleRoot, name), func(string, fs.DirEntry, error) error { return nil })
	}
}
