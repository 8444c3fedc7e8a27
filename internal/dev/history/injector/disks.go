package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

// The suffixes of the directories beside a data directory that hold its snapshot, and its content while it is unmounted.
const snapshotSuffix, unmountedSuffix = ".snapshot", ".unmounted"

// diskChanges holds the faults that replace the whole data directory of a killed process.
var diskChanges = map[history.FaultKind]func(dataDirectory string) error{
	history.Rollback: func(dataDirectory string) error { return copyPath(dataDirectory+snapshotSuffix, dataDirectory) },
	history.Unmount:  func(dataDirectory string) error { return os.Rename(dataDirectory, dataDirectory+unmountedSuffix) },
	history.Remount: func(dataDirectory string) error {
		return errors.Join(os.RemoveAll(dataDirectory), os.Rename(dataDirectory+unmountedSuffix, dataDirectory))
	},
}

// ListDataDirectories returns the data directories of a node, a site or the witness.
func (i *Injector) ListDataDirectories(target string) (directories []string) {
	if target == history.Witness {
		return []string{i.recorder.GetCluster().Witness.DataDirectory}
	}
	for _, node := range i.recorder.ListNodes(target) {
		directories = append(directories, node.DataDirectory)
	}
	return directories
}

func (i *Injector) applyToDisks(target string, apply func(dataDirectory string) error) error {
	var group errgroup.Group
	for _, directory := range i.ListDataDirectories(target) {
		group.Go(func() error { return apply(directory) })
	}
	return group.Wait()
}

func (i *Injector) saveSnapshots(ctx context.Context, target string) error {
	if err := i.applyCommand(ctx, "pause", target); err != nil {
		return err
	}
	err := i.applyToDisks(target, func(dataDirectory string) error { return copyPath(dataDirectory, dataDirectory+snapshotSuffix) })
	return errors.Join(err, i.applyCommand(ctx, "resume", target))
}

func (i *Injector) changeDisks(ctx context.Context, target string, change func(dataDirectory string) error) error {
	if err := devcluster.ApplyFault(ctx, i.directory, "kill", target); err != nil {
		return err
	}
	return i.applyToDisks(target, change)
}

// copyPath replaces destination with a copy of the file or directory source.
func copyPath(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	// Unlike os.CopyFS, cp does not write the zeros of preallocated files.
	if output, err := exec.Command("cp", "--archive", "--sparse=always", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", source, err, output)
	}
	return nil
}
