package quarantine

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/salvage"
	"serafin.example/store/internal/multiraft"
)

// logFileName holds the write-ahead log of a damaged disk.
const logFileName = "commit.wal"

// DamagedDisk describes the files of a node that may have lost acknowledged writes.
type DamagedDisk struct {
	// DBDirectory and LogPath may be missing.
	DBDirectory, LogPath string `json:"-"`
	LogSalt              uint64 `json:"log_salt"`
	Reason               string `json:"reason"`
	// UnusableFiles names the files in DBDirectory that must not be read.
	UnusableFiles []string `json:"unusable_files"`
	// IngestedSequences orders the tables of snapshots, by name, if the manifest is lost.
	IngestedSequences map[string]uint64 `json:"ingested_sequences"`
	// IsDBIntact means that only the log is damaged, so that the DB names all replicas.
	IsDBIntact bool `json:"is_db_intact"`
}

// PrepareDisk writes the description of a damaged disk into its DB's directory, and links the log there.
// MoveDisk must follow, at the next start if the process ends before.
func (s *Store) PrepareDisk(disk DamagedDisk) error {
	linkPath := s.fs.PathJoin(disk.DBDirectory, logFileName)
	if err := errors.Join(atomicfile.CreateDirectory(s.fs, disk.DBDirectory), s.fs.RemoveAll(linkPath)); err != nil {
		return err
	}
	if err := vfs.LinkOrCopy(s.fs, disk.LogPath, linkPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	described, err := s.describeDisk(disk, new(failedReadSet))
	if err != nil {
		return fmt.Errorf("list the replicas in %s: %w", disk.DBDirectory, err)
	}
	return errors.Join(atomicfile.SyncPath(s.fs, disk.DBDirectory), s.writeDescription(described, disk.DBDirectory))
}

func (s *Store) describeDisk(disk DamagedDisk, failedReads *failedReadSet) (described source, err error) {
	described = source{Reason: disk.Reason, LogSalt: disk.LogSalt, failedReads: failedReads}
	if described.Layout, err = salvage.ReadLayout(recordingFS{s.fs, failedReads}, disk.DBDirectory, disk.UnusableFiles, multiraft.OpenReadOnlyDB); err != nil {
		return described, err
	}
	for index, table := range described.Layout.Tables {
		described.Layout.Tables[index].MinSequence = max(table.MinSequence, disk.IngestedSequences[table.File])
	}
	files, err := s.openSource(described, disk.DBDirectory)
	if err != nil {
		return described, err
	}
	defer files.Close()
	groups, listErr := multiraft.KeyScanner(files.Scan).ListGroups()
	described.Replicas, err = describeReplicas(files.Scan, groups, true)
	if err = errors.Join(listErr, err); err != nil && !atomicfile.IsDamage(err) {
		return described, err
	}
	described.IsUnreadable = err != nil || !disk.IsDBIntact
	if !failedReads.isEmpty() {
		described.IsUnreadable, described.Incomplete = true, &disk
	}
	return described, nil
}

// IsDiskPrepared reports whether PrepareDisk has completed for dbDirectory, and MoveDisk has not.
func (s *Store) IsDiskPrepared(dbDirectory string) bool {
	_, err := s.fs.Stat(s.fs.PathJoin(dbDirectory, descriptionFileName))
	return err == nil
}

// MoveDisk calls beforeMove with DamagedDisk.LogSalt, and moves dbDirectory into the quarantine.
func (s *Store) MoveDisk(dbDirectory string, beforeMove func(logSalt uint64) error) error {
	prepared, err := s.loadSource(dbDirectory)
	if err == nil {
		err = beforeMove(prepared.LogSalt)
	}
	if err != nil {
		return err
	}
	return s.moveSource(prepared, dbDirectory)
}
