package datadir

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/disk/monitor"
)

// RemoveReplacedFiles removes the files that the node has renamed aside, and the copies that an interrupted restore of a
// file has left. They are outside the DB and the log, so no other erasure reaches them. It fails instead if checkRemoval does.
func (d *Directory) RemoveReplacedFiles(checkRemoval func() error) error {
	fileSystem := d.options.FS
	for _, directory := range []string{d.options.Path, d.options.getPath(dbName)} {
		names, err := fileSystem.List(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			if !strings.HasPrefix(name, monitor.ReplacedPrefix) && !isInterruptedCopy(name) {
				continue
			}
			path := fileSystem.PathJoin(directory, name)
			if err = checkRemoval(); err == nil {
				slog.Warn("removing a file that the node does not use", "path", path)
				err = errors.Join(fileSystem.RemoveAll(path), atomicfile.SyncPath(fileSystem, directory))
			}
			if err != nil {
				return fmt.Errorf("remove %s: %w", path, err)
			}
		}
	}
	return nil
}

// isInterruptedCopy reports whether name is the temporary file of atomicfile.ReplaceFileFunc for the log or a file of the DB.
func isInterruptedCopy(name string) bool {
	target := strings.TrimSuffix(strings.TrimPrefix(name, "."), ".new")
	return name == "."+target+".new" && (target == logName || inventory.GetPebbleFileKind(target) != inventory.PebbleOther)
}
