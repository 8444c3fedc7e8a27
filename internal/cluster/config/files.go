package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/anchor"
)

// The files of a configuration directory. The witness has only the first five.
const (
	TopologyFileName       = "topology.json"
	SettingsFileName       = "process.json"
	AuthorityFileName      = "ca.pem"
	CertificateFileName    = "peer.pem"
	KeyFileName            = "peer-key.pem"
	APICertificateFileName = "api.pem"
	APIKeyFileName         = "api-key.pem"
	TokenKeysFileName      = "token-public-keys.json"
	SealKeysFileName       = "seal-public-keys.json"
	SealKeyFileName        = "seal-key.json"
	// BootstrapMarkerFileName lets a site start from empty disks once. A node deletes it when it is admitted.
	BootstrapMarkerFileName = "bootstrap"
	// AnchorFileName is created by each node and by the witness.
	AnchorFileName = "anchor"
)

// OpenAnchor opens the anchor file of the process.
func (p *Process) OpenAnchor(fileSystem vfs.FS, identify anchor.Identifier) *anchor.File {
	return anchor.OpenOn(fileSystem, identify, filepath.Join(p.Directory, AnchorFileName), p.ID+"/"+p.Self.String())
}

// ReadCluster reads and validates the topology file in directory.
func ReadCluster(directory string) (*Cluster, error) {
	var cluster Cluster
	path := filepath.Join(directory, TopologyFileName)
	err := ReadJSON(path, cluster.newDocument())
	// A file of another format version probably has unknown fields, and the version is the better diagnosis.
	if err != nil && (cluster.FormatVersion == 0 || cluster.FormatVersion == FormatVersion) {
		return nil, err
	}
	if err := cluster.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &cluster, nil
}

// WriteCluster replaces the topology file in directory.
func WriteCluster(directory string, cluster *Cluster) error {
	return atomicfile.WriteJSON(filepath.Join(directory, TopologyFileName), cluster.newDocument(), atomicfile.Sync)
}

// WriteProcess replaces the topology file and the settings file in directory.
func WriteProcess(directory string, cluster *Cluster, settings Settings) error {
	if err := WriteCluster(directory, cluster); err != nil {
		return err
	}
	return atomicfile.WriteJSON(filepath.Join(directory, SettingsFileName), settings, atomicfile.Sync)
}

// ReadJSON is ReadJSONFrom on the file system of the operating system.
func ReadJSON(path string, value any) error { return ReadJSONFrom(vfs.Default, path, value) }

// ReadJSONFrom decodes the file at path into value. An unknown field is an error.
func ReadJSONFrom(fileSystem vfs.FS, path string, value any) error {
	data, err := atomicfile.ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}
