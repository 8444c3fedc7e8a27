package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/cli/backup/repository"
)

// Location holds the flags that name a repository.
type Location struct {
	// URL is a directory or s3://BUCKET/PREFIX.
	URL, KeyPath, CredentialsPath string
}

func (l Location) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("--repository %s: %w", l.URL, err)
	}
	return nil
}

// CreateRepository writes a new key file and an empty repository. After an error, neither exists.
func (l Location) CreateRepository(ctx context.Context) error {
	store, err := objectstore.Open(l.URL, l.CredentialsPath)
	if err != nil {
		return err
	}
	if l.containsKeyFile() {
		return fmt.Errorf("--key-file %s is inside the repository, so it would protect nothing", l.KeyPath)
	}
	key, err := repository.GenerateKey()
	if err == nil {
		err = key.WriteFile(l.KeyPath)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("--key-file %s exists, and may be the only key of a repository; choose another path", l.KeyPath)
	} else if err != nil {
		return fmt.Errorf("--key-file: %w", err)
	}
	if !objectstore.IsS3(l.URL) {
		err = os.MkdirAll(l.URL, 0o700)
	}
	if err == nil {
		err = repository.Create(ctx, store, key)
	}
	if err != nil {
		return errors.Join(l.wrapError(err), os.Remove(l.KeyPath))
	}
	return nil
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
	opened, err := repository.Open(ctx, store, key)
	return opened, l.wrapError(err)
}
