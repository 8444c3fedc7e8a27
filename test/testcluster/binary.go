package testcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// executableVariable names a prebuilt serafin program, for example an earlier release or one built with -race.
	executableVariable = "SERAFIN_TEST_BINARY"
	// programDirectoryVariable names a directory in which all test binaries share the programs of one source tree.
	// Main then builds every declared program before the first test, so that no compiler competes with a cluster.
	programDirectoryVariable = "SERAFIN_TEST_PROGRAM_DIR"
)

var (
	// programDirectory is set by Main.
	programDirectory string
	declaredPrograms []*Program
	currentProgram   = declareProgram("current", func(moduleRoot, _, outputPath string) error {
		_, err := runCommand(moduleRoot, "go", "build", "-buildvcs=false", "-o", outputPath, "./cmd/serafin")
		return err
	})
)

// Main runs the tests of a package and removes the programs that only they use. Call it from TestMain.
func Main(m *testing.M) {
	privateDirectory, err := os.MkdirTemp("", "serafin-build-")
	if err = errors.Join(err, os.Setenv(slotPoolVariable, clusterSlots.name)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	if programDirectory = cmp.Or(os.Getenv(programDirectoryVariable), privateDirectory); programDirectory != privateDirectory {
		var builds sync.WaitGroup
		for _, program := range declaredPrograms {
			builds.Go(func() { _, _ = program.buildOnce() }) // The tests that need the program report the error.
		}
		builds.Wait()
	}
	exitCode := m.Run()
	_ = os.RemoveAll(privateDirectory)
	os.Exit(exitCode)
}

// GetExecutable returns the path of the serafin program.
func GetExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(executableVariable); path != "" {
		return path
	}
	return currentProgram.GetExecutable(t)
}

// Program is one build of ./cmd/serafin.
type Program struct {
	buildOnce func() (path string, err error)
}

// buildFunc creates the file outputPath. workDirectory is deleted afterwards.
type buildFunc func(moduleRoot, workDirectory, outputPath string) error

func declareProgram(name string, build buildFunc) *Program {
	program := &Program{sync.OnceValues(func() (string, error) { return buildIfAbsent(name, build) })}
	declaredPrograms = append(declaredPrograms, program)
	return program
}

// GetExecutable returns the path of the program, and builds it if Main has not.
func (p *Program) GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := p.buildOnce()
	require.NoError(t, err)
	registerSourcesOnce()
	return path
}

// buildIfAbsent waits while another process builds the same program.
func buildIfAbsent(name string, build buildFunc) (path string, err error) {
	if programDirectory == "" {
		return "", errors.New("TestMain does not call testcluster.Main")
	}
	directory := filepath.Join(programDirectory, name)
	lock, err := os.Create(directory + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	path, workDirectory := filepath.Join(directory, "serafin"), filepath.Join(directory, "work")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	moduleRoot, err := findModuleRoot()
	if err = errors.Join(err, os.MkdirAll(workDirectory, 0o755)); err != nil {
		return "", err
	}
	defer os.RemoveAll(workDirectory)
	return path, build(moduleRoot, workDirectory, path)
}

var findModuleRoot = sync.OnceValues(func() (string, error) {
	moduleFile, err := runCommand("", "go", "env", "GOMOD")
	return filepath.Dir(moduleFile), err
})

// registerSourcesOnce opens the program's source directories. The go command then invalidates a cached
// test result when a file in them changes, although the test binary does not import it.
var registerSourcesOnce = sync.OnceFunc(func() {
	moduleRoot, _ := findModuleRoot() // A build has reported the error.
	for _, name := range []string{"cmd", "internal", "client"} {
		_ = filepath.WalkDir(filepath.Join(moduleRoot, name), func(string, fs.DirEntry, error) error { return nil })
	}
})

func runCommand(directory string, arguments ...string) (string, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func requireOutput(t testing.TB, directory string, arguments ...string) string {
	t.Helper()
	output, err := runCommand(directory, arguments...)
	require.NoError(t, err)
	return output
}
