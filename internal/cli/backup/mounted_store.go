package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/cli/backup/repository"
)

// mountedStore is a directory store that fails each write while its volume is unmounted. The mount point would accept
// the object, and the next mount would hide it.
type mountedStore struct {
	objectstore.Store
	directory string
}

func (s mountedStore) checkMount() error {
	if _, err := os.Stat(filepath.Join(s.directory, repository.DescriptorKey)); err != nil {
		return fmt.Errorf("the repository's volume must be mounted: %w", err)
	}
	return nil
}

func (s mountedStore) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	if err := s.checkMount(); err != nil && key != repository.DescriptorKey {
		return err
	}
	if err := s.Store.Put(ctx, key, size, body); err != nil {
		return err
	}
	return s.checkMount()
}

// Erase fails on the empty mount point, where it would report the deletion of objects that the next mount shows again.
func (s mountedStore) Erase(ctx context.Context, prefix string) error {
	if err := s.checkMount(); err != nil {
		return err
	}
	if err := s.Store.Erase(ctx, prefix); err != nil {
		return err
	}
	return s.checkMount()
}
