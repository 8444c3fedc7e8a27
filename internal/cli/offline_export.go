package cli

import (
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cli/export"
)

// CreateExportFile is export.WriteExport to a new, durable file.
func CreateExportFile(path string, record *client.Record, keys *client.KeySet, copyFile func(export.File, io.Writer) error) error {
	if err := createFile(path, func(output io.Writer) error { return export.WriteExport(output, record, keys, copyFile) }); err != nil {
		return err
	}
	return atomicfile.SyncPath(vfs.Default, filepath.Dir(path))
}
