package datadir

import (
	"context"
	"slices"

	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/multiraft"
)

// EraseDeletedRows returns once no file of the DB has a key or value that was deleted before the call. runStep paces the work.
func (d *Directory) EraseDeletedRows(ctx context.Context, runStep func(step func() error) error) error {
	if err := multiraft.EraseDeletedRows(ctx, d.DB, runStep); err != nil {
		return err
	}
	return multiraft.ReplaceManifests(ctx, d.DB, d.listManifests, runStep)
}

func (d *Directory) listManifests() ([]string, error) {
	names, err := inventory.ListPebbleFiles(d.options.FS, d.options.getPath(dbName))
	return slices.DeleteFunc(names, func(name string) bool { return inventory.GetPebbleFileKind(name) != inventory.PebbleManifest }), err
}
