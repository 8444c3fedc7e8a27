package pack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
)

// RemoveOrphanedPacks lists the store's directories, and removes the packs that the index does not know. Such a
// pack may hold the last copy of a file, so it fails instead if checkRemoval does.
func (s *Store) RemoveOrphanedPacks(ctx context.Context, checkRemoval func() error) error {
	paths, err := s.listOrphanedLogPacks()
	if err != nil {
		return err
	}
	groupNames, err := s.disk.fs.List(s.disk.getPath(streamedDirectory))
	if err != nil {
		return err
	}
	for _, groupName := range groupNames {
		err := s.background.RunWork(ctx, pacing.WeightMaintenance, func() error {
			groupPaths, err := s.listOrphanedStreamedPacks(groupName)
			paths = append(paths, groupPaths...)
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, path := range paths {
		if !s.disk.mayExist(path) {
			continue // A delete or a compaction was in progress.
		}
		if err = checkRemoval(); err == nil {
			slog.Warn("removing a pack that the index does not list", "path", path)
			err = errors.Join(s.disk.removeFile(path), s.disk.syncDirectory(s.disk.fs.PathDir(path)))
		}
		if err != nil {
			return fmt.Errorf("remove %s: %w", path, err)
		}
	}
	return nil
}

func (d *disk) mayExist(path string) bool {
	_, err := d.fs.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// listOrphanedLogPacks includes the copy that an interrupted restoreIfUnlinked has left.
func (s *Store) listOrphanedLogPacks() (paths []string, err error) {
	packs, err := s.disk.listLogPacks(0)
	if err = errors.Join(err, s.index.packs.loadStates()); err != nil {
		return nil, err
	}
	// Between two batches, the table has every pack that was written, and no restore is running.
	err = s.runTask(func(*committer) error {
		for _, id := range packs {
			if _, isKnown := s.index.packs.getState(id); !isKnown {
				paths = append(paths, s.disk.getPackPath(id, ids.FileKey{}))
			}
		}
		if path := s.disk.getPath(restoreFile); s.disk.mayExist(path) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}

func (s *Store) listOrphanedStreamedPacks(groupName string) (paths []string, err error) {
	if strings.Trim(groupName, "0123456789") != "" {
		return nil, nil
	}
	names, err := s.disk.fs.List(s.disk.getPath(streamedDirectory, groupName))
	if err != nil || len(names) == 0 {
		return nil, err
	}
	// A Writer creates its pending file before its pack, and removes it after the commit. So the order of these three reads matters.
	pendingNames, err := s.disk.fs.List(s.disk.getPath(pendingDirectory))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		streamedName := strings.TrimSuffix(name, ".pack")
		key, marker, isValid := parseStreamedName(streamedName)
		if !isValid || slices.Contains(pendingNames, streamedName) {
			continue
		}
		current, err := s.index.getEntry(key)
		if err != nil {
			return nil, err
		}
		if current.pack != (packID{marker: marker}) {
			paths = append(paths, s.disk.getPath(streamedDirectory, groupName, name))
		}
	}
	return paths, nil
}
