package operator_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/testcluster"
)

func TestClosedTerminalOrPipeLeavesNoBackupLock(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, testcluster.Options{}), t.Context()
	location := backup.Location{URL: filepath.Join(t.TempDir(), "repository"), KeyPath: filepath.Join(t.TempDir(), "backup.key")}
	require.NoError(t, location.CreateRepository(ctx))
	repository := repositoryFlags{"--repository", location.URL, "--key-file", location.KeyPath, "--dir", f.Directory}
	require.NoError(t, f.NewClient().PurgeEnvelope(ctx, completeEnvelope(t, f.NewClient()).ID))
	f.runSerafin(repository.newCommand("run")...)
	// A prune holds its own lock while it waits for this one.
	opened, err := location.OpenRepository(ctx)
	require.NoError(t, err)
	_, err = opened.LockShared(ctx, 0)
	require.NoError(t, err)
	listPruneLocks := func() []string {
		paths, err := filepath.Glob(filepath.Join(location.URL, "locks", "exclusive-*"))
		require.NoError(t, err)
		return paths
	}

	// env restores the default effect of SIGHUP, which nohup may have disabled for this process.
	prune := exec.CommandContext(ctx, "env", append([]string{"--default-signal=HUP", testcluster.GetExecutable(t)}, repository.newCommand("prune", "--keep-purged", "0s", "--retry-timeout", "10m")...)...)
	require.NoError(t, prune.Start())
	f.WaitUntil("the prune has its lock", func() error {
		if paths := listPruneLocks(); len(paths) != 1 {
			return fmt.Errorf("the exclusive locks are %q", paths)
		}
		return nil
	})
	require.NoError(t, prune.Process.Signal(syscall.SIGHUP))
	require.EqualError(t, prune.Wait(), "exit status 1")
	require.Empty(t, listPruneLocks())

	// The first line of progress follows after 5 s.
	reader, writer, err := os.Pipe()
	require.NoError(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	prune = exec.CommandContext(ctx, testcluster.GetExecutable(t), repository.newCommand("prune", "--keep-purged", "0s", "--retry-timeout", "5500ms")...)
	prune.Stdout, prune.Stderr = writer, writer
	require.EqualError(t, prune.Run(), "exit status 1")
	require.Empty(t, listPruneLocks())
}
