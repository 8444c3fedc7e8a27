package membership

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/config"
)

// FileName is the file in which a process stores the rosters.
const FileName = "members.json"

// storedDocument is the format of the file. Its own fields appear from clusterversion.Recovery on. Older programs
// have no check of the cluster version, but they refuse to start when this file has an unknown field, and name it.
type storedDocument struct {
	RequiredVersion clusterversion.Version `json:"requires_a_program_with_cluster_version,omitempty"`
	Checksum        uint32                 `json:"checksum,omitempty"`
	document
}

func (d *document) computeChecksum() uint32 { return crc32.ChecksumIEEE(encodeDocument(d)) }

// readFile returns the zero value for a missing, damaged or foreign file. The other processes then supply the rosters.
func readFile(fileSystem vfs.FS, path, clusterID string) (stored storedDocument) {
	err := config.ReadJSONFrom(fileSystem, path, &stored)
	if err == nil {
		err = stored.validate(clusterID)
	}
	if err == nil && stored.RequiredVersion != 0 && stored.Checksum != stored.computeChecksum() {
		err = errors.New("the checksum is wrong")
	}
	if err == nil {
		return stored
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring an invalid roster file", "path", path, "error", err)
	}
	return storedDocument{}
}

// storeRosters only logs a failure, because the other processes repeat a roster to one that has restarted.
func (d *Directory) storeRosters() {
	stored := storedDocument{RequiredVersion: clusterversion.Recovery, document: *d.newDocument(versions{})}
	stored.Checksum = stored.computeChecksum()
	for _, path := range d.paths {
		if existing := readFile(d.fileSystem, path, d.cluster.ID); existing.RequiredVersion != 0 && existing.Checksum == stored.Checksum {
			continue
		}
		if err := errors.Join(atomicfile.CreateDirectory(d.fileSystem, filepath.Dir(path)), atomicfile.WriteJSONTo(d.fileSystem, path, stored, atomicfile.Sync)); err != nil {
			slog.Warn("cannot store the rosters", "error", err)
		}
	}
}

// BarInitialPrograms makes the programs of clusterversion.Initial refuse this process's directories.
func (d *Directory) BarInitialPrograms() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.storeRosters()
}
