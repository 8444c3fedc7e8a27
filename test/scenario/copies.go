package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/test/testcluster"
)

// prefixLength is the part of a file that identifies it on a disk, whatever the format there.
const prefixLength = 1024

// DiskLocation is the start of a copy of a file on a disk.
type DiskLocation struct {
	path   string
	offset int64
}

// FindCopies returns where the disk of node holds the intact start of file. That includes the bytes of a deleted copy.
func (s *Scenario) FindCopies(node string, file history.File) (locations []DiskLocation) {
	prefix := file.GetContent()[:prefixLength]
	// Errors are ignored, because the node creates and removes files meanwhile.
	_ = filepath.WalkDir(s.GetNode(node).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if offset := bytes.Index(content, prefix); offset >= 0 {
			locations = append(locations, DiskLocation{path, int64(offset)})
		}
		return nil
	})
	return locations
}

// SelectStoredFiles returns those of files that are in the file index of any of stoppedNodes.
// Unlike FindCopies it omits a copy that a substitute has deleted after its handoff, whose bytes remain in commit.log.
func (s *Scenario) SelectStoredFiles(files []history.File, stoppedNodes ...string) []history.File {
	s.t.Helper()
	isStored := map[history.File]bool{}
	for _, node := range stoppedNodes {
		// pack.Open writes to its directory.
		directory := s.t.TempDir()
		require.NoError(s.t, os.CopyFS(directory, os.DirFS(filepath.Join(s.GetNode(node).DataDirectory, "files"))))
		store, err := pack.Open(pack.Options{Directory: directory, OnFatal: func(err error) { s.t.Error(err) }})
		require.NoError(s.t, err)
		for _, file := range files {
			if _, err := store.Stat(ids.NewFileKey(ids.NewTenant(testcluster.Tenant), ids.Hash(file.Hash))); !errors.Is(err, pack.ErrNotFound) {
				require.NoError(s.t, err)
				isStored[file] = true
			}
		}
		require.NoError(s.t, store.Close())
	}
	return slices.DeleteFunc(slices.Clone(files), func(file history.File) bool { return !isStored[file] })
}

func (s *Scenario) WaitForCopy(node string, file history.File, beforeSearch func()) (locations []DiskLocation) {
	s.t.Helper()
	s.WaitUntil(node+" holds a copy", func() error {
		beforeSearch()
		if locations = s.FindCopies(node, file); locations == nil {
			return fmt.Errorf("file %s is not on its disk", file.Hash)
		}
		return nil
	})
	return locations
}

// WaitForHolders returns those of nodes that have an intact copy of file, once there is one.
func (s *Scenario) WaitForHolders(file history.File, nodes []string) (holders []string) {
	s.t.Helper()
	s.WaitUntil("a node holds a copy", func() error {
		holders = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return s.FindCopies(node, file) == nil })
		if len(holders) == 0 {
			return fmt.Errorf("file %s is on none of %v", file.Hash, nodes)
		}
		return nil
	})
	return holders
}

// CorruptCopy overwrites some bytes of the copy.
func CorruptCopy(location DiskLocation) error {
	disk, err := os.OpenFile(location.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = disk.WriteAt([]byte("corrupted"), location.offset+prefixLength/2)
	return errors.Join(err, disk.Close())
}

// RemoveCopy suits only a large file, which has a disk file of its own.
func RemoveCopy(location DiskLocation) error { return os.Remove(location.path) }

// DamageCopies applies damage to the copies of file on nodes. It searches again until it finds no intact
// copy, because a compaction may move one between the search and the damage.
func (s *Scenario) DamageCopies(file history.File, damage func(DiskLocation) error, nodes ...string) {
	s.t.Helper()
	var locations []DiskLocation
	for _, node := range nodes {
		locations = append(locations, s.WaitForCopy(node, file, func() {})...)
		s.RecordFault(history.Damage, node)
	}
	for len(locations) > 0 {
		for _, location := range locations {
			if err := damage(location); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(s.t, err)
			}
		}
		locations = nil
		for _, node := range nodes {
			locations = append(locations, s.FindCopies(node, file)...)
		}
	}
}
