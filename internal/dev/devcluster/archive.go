package devcluster

import (
	"os"
	"path/filepath"

	"serafin.example/store/internal/cluster/config"
)

// GetArchiveDirectory returns the location of the archive of site "a" or "b".
func (o *Options) GetArchiveDirectory(site string) string {
	return filepath.Join(o.Directory, "archive", site)
}

// GetArchives returns config.Cluster.Archives.
func (o *Options) GetArchives() map[string]*config.Archive {
	if o.ArchiveAfter == nil {
		return nil
	}
	archives := map[string]*config.Archive{}
	for _, site := range []string{"a", "b"} {
		archives[site] = &config.Archive{Location: o.GetArchiveDirectory(site), ArchiveAfter: o.ArchiveAfter.String(), IsEvictionEnabled: new(true)}
	}
	return archives
}

func (o *Options) createArchiveDirectories() error {
	for _, archive := range o.GetArchives() {
		if err := os.MkdirAll(archive.Location, directoryMode); err != nil {
			return err
		}
	}
	return nil
}
