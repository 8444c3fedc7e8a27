//go:build linux

package anchor

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// stallingFile delays each write at stalledOffset.
type stallingFile struct {
	vfs.File
	stalledOffset int64
}

func (f stallingFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == f.stalledOffset {
		time.Sleep(2 * maxStampAge)
	}
	return f.File.WriteAt(data, offset)
}

// stallingFS stalls the writes of record 0.
type stallingFS struct{ vfs.FS }

func (s stallingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return stallingFile{File: file}, err
}

func TestStalledLastWriteIsNoRestore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	file := OpenOn(stallingFS{vfs.Default}, ReadSystemIdentity, path, "owner")
	stamped := NewStampedFile(file, 1, true, false)
	stamped.StartStamping()
	stamped.WriteRecord(0, Record{1, 2, 3})
	file.Close()
	require.False(t, runProcess(path, false))
}
