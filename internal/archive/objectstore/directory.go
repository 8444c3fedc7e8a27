package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/watchdog"
)

const (
	// temporaryMarker follows the key in the name of an unfinished upload, so that Erase finds it by the same prefix.
	temporaryMarker = "~"
	// maxCreateAttemptCount bounds the repeats when a concurrent Erase removes an empty parent directory.
	maxCreateAttemptCount = 8
)

// fileSystemDirectories belong to a file system whose mount point is the root of a store. They hold no objects, and may be unreadable.
var fileSystemDirectories = []string{"lost+found/", ".snapshot/", ".zfs/"}

// directoryStore has one file per object. It never creates root, which may be a missing mount.
type directoryStore struct{ root string }

func (s *directoryStore) getPath(key string) string { return filepath.Join(s.root, key) }

func (s *directoryStore) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	if err := errors.Join(ctx.Err(), validateKey(key)); err != nil {
		return err
	}
	file, err := s.createTemporaryFile(key)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, body, size); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close(), ctx.Err()); err == nil {
		err = os.Rename(file.Name(), s.getPath(key))
	}
	if err != nil {
		os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", s.getPath(key), err)
	}
	return s.syncParents(key)
}

func (s *directoryStore) createTemporaryFile(key string) (file *os.File, err error) {
	for range maxCreateAttemptCount {
		if err = s.createParents(key); err == nil {
			file, err = os.CreateTemp(s.getPath(path.Dir(key)), path.Base(key)+temporaryMarker+"*")
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return file, err
}

// createParents starts with the deepest directory, because each attempt locks its parent, and the upper ones usually exist.
func (s *directoryStore) createParents(key string) error {
	parent := path.Dir(key)
	if parent == "." {
		return nil
	}
	err := os.Mkdir(s.getPath(parent), 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.createParents(parent); err == nil {
			err = os.Mkdir(s.getPath(parent), 0o700)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// syncParents syncs every directory above key, because the writer that created one may not have synced it yet.
func (s *directoryStore) syncParents(key string) error {
	for key != "." {
		key = path.Dir(key)
		if err := s.ignoreAbsence(atomicfile.SyncPath(vfs.Default, s.getPath(key))); err != nil {
			return err
		}
	}
	return nil
}

// ignoreAbsence returns nil for the error of a missing path, unless the root is missing too.
func (s *directoryStore) ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(s.root); err != nil {
			return fmt.Errorf("the store's directory must exist and be mounted: %w", err)
		}
	}
	return err
}

func (s *directoryStore) openFile(ctx context.Context, key string) (*os.File, error) {
	if err := errors.Join(ctx.Err(), validateKey(key)); err != nil {
		return nil, err
	}
	file, err := os.Open(s.getPath(key))
	if err == nil {
		return file, nil
	}
	if err := s.ignoreAbsence(err); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %s", ErrNotFound, s.getPath(key))
}

func (s *directoryStore) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	file, err := s.openFile(ctx, key)
	if err != nil {
		return nil, err
	}
	if length == ToEnd {
		length = math.MaxInt64 - offset
	}
	return readCloser{io.NewSectionReader(file, offset, length), file}, nil
}

func (s *directoryStore) GetUncached(ctx context.Context, key string) (io.ReadCloser, error) {
	file, err := s.openFile(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		file.Close()
		return nil, fmt.Errorf("drop the cached pages of %s: %w", file.Name(), err)
	}
	return file, nil
}

// readEntryKeys returns the sorted keys with prefix in one directory. That of a subdirectory ends with a slash.
func (s *directoryStore) readEntryKeys(ctx context.Context, prefix string) (keys []string, err error) {
	parent, _ := path.Split(prefix)
	entries, err := os.ReadDir(s.getPath(parent))
	for _, entry := range entries {
		key := parent + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		if strings.HasPrefix(key, prefix) && !slices.Contains(fileSystemDirectories, key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys, errors.Join(s.ignoreAbsence(err), ctx.Err())
}

func (s *directoryStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		err := validatePrefix(prefix)
		if prefix == "" || err == nil {
			err = s.walkObjects(ctx, prefix, startAfter, yield)
		}
		if err != nil && !errors.Is(err, fs.SkipAll) {
			yield(Object{}, err)
		}
	}
}

// walkObjects returns fs.SkipAll once yield has returned false.
func (s *directoryStore) walkObjects(ctx context.Context, prefix, startAfter string, yield func(Object, error) bool) error {
	keys, err := s.readEntryKeys(ctx, prefix)
	for _, key := range keys {
		switch isDirectory := strings.HasSuffix(key, "/"); {
		case err != nil:
			return err
		case isDirectory && (key > startAfter || strings.HasPrefix(startAfter, key)):
			err = s.walkObjects(ctx, key, startAfter, yield)
		case key > startAfter && !strings.Contains(key, temporaryMarker):
			info, statErr := os.Stat(s.getPath(key))
			if statErr == nil && !yield(Object{Key: key, Size: info.Size(), ModificationTime: info.ModTime()}, nil) {
				return fs.SkipAll
			}
			err = s.ignoreAbsence(statErr)
		}
	}
	return err
}

func (s *directoryStore) ListRemnants(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := validatePrefix(prefix)
		if err == nil {
			err = s.walkRemnants(ctx, prefix, yield)
		}
		if err != nil && !errors.Is(err, fs.SkipAll) {
			yield("", err)
		}
	}
}

// walkRemnants returns fs.SkipAll once yield has returned false.
func (s *directoryStore) walkRemnants(ctx context.Context, prefix string, yield func(string, error) bool) error {
	keys, err := s.readEntryKeys(ctx, prefix)
	watchdog.ReportProgress(ctx)
	for _, key := range keys {
		switch objectKey, _, isUnfinished := strings.Cut(key, temporaryMarker); {
		case err != nil:
			return err
		case strings.HasSuffix(key, "/"):
			err = s.walkRemnants(ctx, key, yield)
		case isUnfinished && !yield(objectKey, nil):
			return fs.SkipAll
		}
	}
	return err
}

func (s *directoryStore) Erase(ctx context.Context, prefix string) error {
	if err := validatePrefix(prefix); err != nil {
		return err
	}
	keys, err := s.readEntryKeys(ctx, prefix)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if err := os.RemoveAll(s.getPath(key)); err != nil {
			return err
		}
	}
	if parent := path.Dir(prefix); parent != "." {
		os.Remove(s.getPath(parent)) // It fails unless the directory is empty.
	}
	return s.syncParents(prefix)
}

func (*directoryStore) GetLockPeriod(context.Context) (time.Duration, error) { return 0, nil }
