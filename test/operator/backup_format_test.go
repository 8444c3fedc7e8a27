package operator_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

func TestRepositoryOfFirstFormatIsReadAndRaised(t *testing.T) {
	t.Parallel()
	// Nodes at cluster version 6 refuse the runs of release 0.3.
	release := testcluster.GetReleaseExecutable(t, "d58896e5")
	launcher := testcluster.NewLauncher(t, release)
	options := testcluster.Options{Executable: launcher.Path, Directory: t.TempDir()}
	testcluster.InitializeRelease(t, release, clusterversion.ExtendedRules, 4, &options)
	f, directory, earlierDirectory := startFixture(t, options), t.TempDir(), t.TempDir()
	require.NoError(t, f.File.Write(filepath.Join(f.Directory, "config", "operator", clusterfile.Name)))
	api := f.NewClient()
	repository := repositoryFlags{"--repository", directory, "--key-file", filepath.Join(t.TempDir(), "backup.key")}
	runRelease := func(arguments ...string) error {
		if output, err := exec.CommandContext(t.Context(), release, repository.newCommand(arguments...)...).CombinedOutput(); err != nil {
			return errors.Join(err, errors.New(string(output)))
		}
		return nil
	}
	kept, purged := completeEnvelope(t, api), completeEnvelope(t, api)
	require.NoError(t, errors.Join(api.PlaceHold(t.Context(), kept.ID, "case-1"), runRelease("init"), runRelease("run", "--dir", f.Directory)))
	require.NoError(t, os.CopyFS(earlierDirectory, os.DirFS(directory)))
	require.NoError(t, errors.Join(api.PlaceHold(t.Context(), kept.ID, "case-2"), api.PurgeEnvelope(t.Context(), purged.ID), runRelease("run", "--dir", f.Directory)))

	for _, name := range []string{"witness", "a1", "a2", "a3", "b1", "b2", "b3"} {
		launcher.SetExecutable(testcluster.GetExecutable(t), name)
		f.ApplyFaults("stop "+name, "start "+name)
		f.WaitUntilHealthy()
	}

	// The inventory gets the lines of the first run again, as after a slow run that has committed last.
	for _, name := range []string{"checkpoint", "inventory"} {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, name)), os.Rename(filepath.Join(earlierDirectory, name), filepath.Join(directory, name))))
	}
	envelopePaths, err := fs.Glob(os.DirFS(directory), "envelopes/*/*")
	require.NoError(t, err)
	for _, path := range envelopePaths {
		if _, err := os.Stat(filepath.Join(earlierDirectory, path)); err != nil {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, path))) // It is a later record of the audit log.
		}
	}
	require.ErrorContains(t, runRelease("verify"), "the repository is damaged")
	f.runSerafin(repository.newCommand("verify")...)

	require.NoError(t, os.Truncate(filepath.Join(directory, "source"), 10))
	outputDirectory := t.TempDir()
	_, err = f.trySerafin(repository.newCommand("export", "--all", "--skip-damaged", "--output", outputDirectory)...)
	require.ErrorContains(t, err, "object source")
	require.FileExists(t, filepath.Join(outputDirectory, kept.ID+".zip"))

	require.Contains(t, f.runSerafin(repository.newCommand("run", "--dir", f.Directory)...), "scanned shards")
	f.runSerafin(repository.newCommand("verify")...)
	require.NoFileExists(t, filepath.Join(directory, "concurrent-runs"))
	require.ErrorContains(t, runRelease("verify"), "format version 2")
}
