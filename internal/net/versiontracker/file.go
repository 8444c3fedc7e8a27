package versiontracker

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
)

// FileName is the file that holds the cluster version, in a configuration directory and in a data directory.
const FileName = "cluster-version.json"

var errForeign = errors.New("it belongs to another cluster")

type document struct {
	ClusterID string                 `json:"cluster_id"`
	Version   clusterversion.Version `json:"cluster_version"`
	// Checksum keeps a damaged file from raising the version of the whole cluster.
	Checksum uint32 `json:"checksum"`
}

func newDocument(clusterID string, version clusterversion.Version) document {
	return document{clusterID, version, crc32.ChecksumIEEE(fmt.Appendf(nil, "%s/%d", clusterID, version))}
}

// WriteFile stores version in directory.
func WriteFile(fileSystem vfs.FS, directory, clusterID string, version clusterversion.Version) error {
	if err := atomicfile.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	return atomicfile.WriteJSONTo(fileSystem, filepath.Join(directory, FileName), newDocument(clusterID, version), atomicfile.Sync)
}

func decodeFile(content []byte, clusterID string) (clusterversion.Version, error) {
	var stored document
	if err := json.Unmarshal(content, &stored); err != nil {
		return clusterversion.Initial, err
	}
	if stored != newDocument(stored.ClusterID, stored.Version) {
		return clusterversion.Initial, errors.New("the checksum is wrong")
	}
	if stored.ClusterID != clusterID {
		return clusterversion.Initial, fmt.Errorf("%w: cluster_id is %q, expected %q", errForeign, stored.ClusterID, clusterID)
	}
	return stored.Version, nil
}

// CheckOwner fails if directory has the intact file of another cluster.
func CheckOwner(fileSystem vfs.FS, directory, clusterID string) error {
	content, _ := atomicfile.ReadFile(fileSystem, filepath.Join(directory, FileName)) // An unreadable file names no cluster.
	if _, err := decodeFile(content, clusterID); errors.Is(err, errForeign) {
		return err
	}
	return nil
}

// readFile returns Initial for a missing, damaged or foreign file.
func readFile(fileSystem vfs.FS, directory, clusterID string) clusterversion.Version {
	path, version := filepath.Join(directory, FileName), clusterversion.Initial
	content, err := atomicfile.ReadFile(fileSystem, path)
	if err == nil {
		version, err = decodeFile(content, clusterID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring an invalid cluster version file", "path", path, "error", err)
	}
	return version
}
