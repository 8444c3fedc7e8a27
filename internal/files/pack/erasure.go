package pack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"serafin.example/store/internal/base/ids"
)

// EraseDeletedFiles compacts each pack that has the bytes of a deleted file, however few. It goes on after a pack that fails.
func (s *Store) EraseDeletedFiles(ctx context.Context) (firstErr error) {
	if err := s.index.packs.loadStates(); err != nil {
		return err
	}
	for _, id := range s.index.packs.listPacks(packID{}) {
		if err := s.erasePack(ctx, id); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("compact %s: %w", s.disk.getPackPath(id, ids.FileKey{}), err)
		}
	}
	return firstErr
}

func (s *Store) erasePack(ctx context.Context, id packID) error {
	if state, _ := s.index.packs.getState(id); state.flags&(flagHasDeadFile|flagHasUntrackedCopy|flagHasUnreadRange) == 0 {
		return nil
	}
	s.index.packs.requestErasure(id)
	err := s.Compact(ctx)
	if _, isOnDisk := s.index.packs.getState(id); !isOnDisk {
		return nil
	} else if err == nil {
		return errors.New("it has a damaged or unreadable file, which may be a last copy")
	}
	return err
}

func (t *packTable) requestErasure(id packID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.states[id]; state != nil {
		state.isErasureRequested = true
		t.trackStateLocked(id, state)
	}
}

// RemoveDamagedRanges removes the saved ranges with damaged headers. It fails if checkAge does for the time at which one was saved.
func (s *Store) RemoveDamagedRanges(checkAge func(saveTime time.Time) error) error {
	directory := s.disk.getPath(damagedDirectory)
	names, err := s.disk.fs.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		path := s.disk.getPath(damagedDirectory, name)
		info, err := s.disk.fs.Stat(path)
		if err == nil {
			err = checkAge(info.ModTime())
		}
		if err == nil {
			err = errors.Join(s.disk.removeFile(path), s.disk.syncDirectory(directory))
		}
		if err != nil {
			return fmt.Errorf("remove %s: %w", path, err)
		}
	}
	return err
}
