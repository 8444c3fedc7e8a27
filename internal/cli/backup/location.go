package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/cli/backup/repository"
)

// Location holds the flags that name a repository.
type Location struct {
	// URL is a directory or s3://BUCKET/PREFIX.
	URL, KeyPath, CredentialsPath string
	// RetryTimeout is passed to repository.OpenWithRetries.
	RetryTimeout time.Duration
}

func (l Location) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("--repository %s: %w", l.URL, err)
	}
	return nil
}

// pendingKeySuffix follows KeyPath in the name of a key that no backup has used, because its repository is not known to exist.
const pendingKeySuffix = ".pending"

// CreateRepository writes an empty repository and a new key file. It can be repeated after an error.
func (l Location) CreateRepository(ctx context.Context) error {
	store, err := objectstore.Open(l.URL, l.CredentialsPath)
	if err != nil {
		return err
	}
	if l.containsKeyFile() {
		return fmt.Errorf("--key-file %s is inside the repository, so it would protect nothing", l.KeyPath)
	}
	if _, err := os.Lstat(l.KeyPath); err == nil {
		return fmt.Errorf("--key-file %s exists, and may be the only key of a repository; choose another path", l.KeyPath)
	}
	pendingPath := l.KeyPath + pendingKeySuffix
	key, isNew, err := loadOrCreateKey(pendingPath)
	if err != nil {
		return fmt.Errorf("--key-file: %w", err)
	}
	if !objectstore.IsS3(l.URL) {
		err = os.MkdirAll(l.URL, 0o700)
	}
	if err == nil {
		err = repository.Create(ctx, store, key)
	}
	if err != nil && isNew && !errors.Is(err, repository.ErrOutcomeUnknown) {
		return errors.Join(l.wrapError(err), os.Remove(pendingPath))
	}
	if err = l.wrapError(err); err == nil {
		err = key.WriteFile(l.KeyPath)
	}
	if err != nil {
		return fmt.Errorf("%w; repeat this command, which takes the key from %s", err, pendingPath)
	}
	return os.Remove(pendingPath)
}

func loadOrCreateKey(path string) (key *repository.Key, isNew bool, err error) {
	if key, err = repository.ReadKeyFile(path); !errors.Is(err, fs.ErrNotExist) {
		return key, false, err
	}
	if key, err = repository.GenerateKey(); err == nil {
		err = key.WriteFile(path)
	}
	return key, true, err
}

func (l Location) containsKeyFile() bool {
	directory, directoryErr := filepath.Abs(l.URL)
	keyPath, keyErr := filepath.Abs(l.KeyPath)
	relativePath, err := filepath.Rel(directory, keyPath)
	return errors.Join(directoryErr, keyErr, err) == nil && filepath.IsLocal(relativePath)
}

// OpenRepository fails for a wrong key.
func (l Location) OpenRepository(ctx context.Context) (*repository.Repository, error) {
	store, err := objectstore.Open(l.URL, l.CredentialsPath)
	if err != nil {
		return nil, err
	}
	key, err := repository.ReadKeyFile(l.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("--key-file: %w", err)
	}
	if !objectstore.IsS3(l.URL) {
		store = mountedStore{store, l.URL}
	}
	opened, err := repository.OpenWithRetries(ctx, store, key, l.RetryTimeout)
	return opened, l.wrapError(err)
}
