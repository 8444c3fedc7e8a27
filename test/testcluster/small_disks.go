package testcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/test/prerequisite"
)

const (
	smallDiskBytes = 600 << 20
	// SmallDiskReserveBytes is the reserve of a node of WithSmallDisks.
	SmallDiskReserveBytes = smallDiskBytes / 20

	// smallDiskScript takes the size and the program. It is called as `script node --config DIRECTORY --data-dir DIRECTORY`.
	smallDiskScript = `#!/bin/sh
exec unshare --map-root-user --mount sh -c 'mkdir -p "$5" && mount -t tmpfs -o size=%d,nr_inodes=8192,mode=700 tmpfs "$5" && exec "$0" "$@"' '%s' "$@"
`
	// copiedDiskScript takes the size, the free bytes and the program. Its working directory stays on the covered data directory.
	copiedDiskScript = `#!/bin/sh
exec unshare --map-root-user --mount sh -ec 'cd "$5"; mount -t tmpfs -o size=%d,mode=700 tmpfs "$5"; cp -a . "$5"; cd /
fallocate --length $(($(stat --file-system --format="%%a * %%S" "$5") - %d)) "$5/filler"; exec "$0" "$@"' '%s' "$@"
`
)

// WithSmallDisks gives each named node a private tmpfs as its data directory, which ends with its process.
// It skips the test on a machine that allows no user namespaces.
func WithSmallDisks(t testing.TB, nodeNames ...string) func(*Options) {
	skipWithoutUserNamespaces(t)
	launcher, scriptPath := NewLauncher(t, GetExecutable(t)), filepath.Join(t.TempDir(), "small-disk")
	writeScript(t, scriptPath, fmt.Sprintf(smallDiskScript, smallDiskBytes, GetExecutable(t)))
	launcher.SetExecutable(scriptPath, nodeNames...)
	return func(options *Options) { options.Executable = launcher.Path }
}

// GetCopiedDiskExecutable returns a program for Launcher.SetExecutable. It runs a node on a copy of its data directory,
// on a disk like those of WithSmallDisks, after FillDisk with freeBytes.
func GetCopiedDiskExecutable(t testing.TB, freeBytes int) string {
	skipWithoutUserNamespaces(t)
	scriptPath := filepath.Join(t.TempDir(), "copied-disk")
	writeScript(t, scriptPath, fmt.Sprintf(copiedDiskScript, smallDiskBytes, freeBytes, GetExecutable(t)))
	return scriptPath
}

func skipWithoutUserNamespaces(t testing.TB) {
	if output, err := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		prerequisite.ReportMissing(t, "cannot mount a tmpfs in a user namespace: %v: %s", err, output)
	}
}

func (c *Cluster) getSmallDiskPath(nodeName string) string {
	c.t.Helper()
	processID := c.GetNode(nodeName).PID
	require.NotZero(c.t, processID, "node %s has exited", nodeName)
	return filepath.Join(fmt.Sprintf("/proc/%d/root", processID), c.Directory, "data", nodeName)
}

// GetFreeBytes is for a node of WithSmallDisks. It fails the test if the node has exited.
func (c *Cluster) GetFreeBytes(nodeName string) int {
	c.t.Helper()
	var usage unix.Statfs_t
	require.NoError(c.t, unix.Statfs(c.getSmallDiskPath(nodeName), &usage), "node %s has exited", nodeName)
	return int(usage.Bavail) * int(usage.Bsize)
}

// FillDisk writes a file that leaves freeBytes to a node of WithSmallDisks.
func (c *Cluster) FillDisk(nodeName string, freeBytes int) {
	c.t.Helper()
	requireOutput(c.t, c.getSmallDiskPath(nodeName), "fallocate", "--length", fmt.Sprint(c.GetFreeBytes(nodeName)-freeBytes), "filler")
}

// FillInodes creates empty files until a node of WithSmallDisks has at most freeCount free inodes.
func (c *Cluster) FillInodes(nodeName string, freeCount uint64) {
	c.t.Helper()
	path := c.getSmallDiskPath(nodeName)
	for {
		var usage unix.Statfs_t
		require.NoError(c.t, unix.Statfs(path, &usage), "node %s has exited", nodeName)
		if usage.Ffree <= freeCount {
			return
		}
		if err := os.WriteFile(filepath.Join(path, "filler-"+rand.Text()), nil, 0o600); !errors.Is(err, unix.ENOSPC) {
			require.NoError(c.t, err)
		}
	}
}

// RemoveFiller undoes FillDisk.
func (c *Cluster) RemoveFiller(nodeName string) {
	c.t.Helper()
	require.NoError(c.t, os.Remove(filepath.Join(c.getSmallDiskPath(nodeName), "filler")))
}
