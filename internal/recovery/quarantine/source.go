package quarantine

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/disk/salvage"
	"serafin.example/store/internal/multiraft"
)

const (
	descriptionFileName = "quarantine.json"
	formatVersion       = 1
)

// source describes one directory of the quarantine, which holds the files of a records DB.
type source struct {
	name          string
	FormatVersion int            `json:"format_version"`
	Reason        string         `json:"reason"`
	Replicas      []Replica      `json:"replicas"`
	IsUnreadable  bool           `json:"is_unreadable"`
	Layout        salvage.Layout `json:"layout"`
	LogSalt       uint64         `json:"log_salt"`
	// Incomplete is set if a read failed while the disk was described, so that each load describes it again.
	Incomplete *DamagedDisk `json:"incomplete,omitempty"`

	failedReads *failedReadSet
	reloadCount int
}

func (s source) isReleased() bool { return len(s.Replicas) == 0 && !s.IsUnreadable }

// describeReplicas returns a result even with an error.
func describeReplicas(scan multiraft.KeyScanner, groups []multiraft.GroupID, isDamaged bool) (replicas []Replica, err error) {
	for _, group := range groups {
		if group != siteMapGroup {
			generation, member, readErr := multiraft.NewReplicaReader(scan, group).GetIdentity()
			replicas, err = append(replicas, Replica{Group: group, Generation: generation, Member: member, IsDamaged: isDamaged}), errors.Join(err, readErr)
		}
	}
	return replicas, err
}

// loadSource describes the source at path anew if its description is damaged or incomplete.
func (s *Store) loadSource(path string) (loaded source, err error) {
	failedReads := new(failedReadSet)
	switch err = atomicfile.ReadChecked(recordingFS{s.fs, failedReads}, s.fs.PathJoin(path, descriptionFileName), &loaded); {
	case atomicfile.IsDamage(err):
		slog.Error("the description of quarantined replicas is damaged", "error", err)
		loaded, err = s.describeDisk(DamagedDisk{DBDirectory: path, Reason: err.Error()}, failedReads)
	case err == nil && loaded.FormatVersion != formatVersion:
		err = fmt.Errorf("%s has format version %d, but this build reads %d", path, loaded.FormatVersion, formatVersion)
	case err == nil && loaded.Incomplete != nil:
		loaded.Incomplete.DBDirectory = path
		loaded, err = s.describeDisk(*loaded.Incomplete, failedReads)
	}
	loaded.name, loaded.failedReads = s.fs.PathBase(path), failedReads
	return loaded, err
}

func (s *Store) writeDescription(described source, path string) error {
	described.FormatVersion = formatVersion
	return atomicfile.WriteChecked(s.fs, s.fs.PathJoin(path, descriptionFileName), described)
}

func (s *Store) storeSource(changed source) error {
	path := s.getPath(changed.name)
	if !changed.isReleased() {
		return s.writeDescription(changed, path)
	}
	if err := s.fs.Rename(path, path+temporarySuffix); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncPath(s.fs, s.directory), s.fs.RemoveAll(path+temporarySuffix))
}

// writeCheckpoint creates the directory of added at path.
func (s *Store) writeCheckpoint(db *pebble.DB, added *source, path string) error {
	var spans []pebble.CheckpointSpan
	for _, replica := range added.Replicas {
		spans = append(spans, multiraft.GetReplicaSpans(replica.Group)...)
	}
	if err := errors.Join(s.fs.RemoveAll(path), db.Flush()); err != nil {
		return err
	}
	if err := db.Checkpoint(path, pebble.WithRestrictToSpans(spans)); err != nil {
		return err
	}
	// After the flush, Pebble's logs hold only writes of other replicas.
	names, err := s.fs.List(path)
	for _, name := range names {
		if inventory.GetPebbleFileKind(name) == inventory.PebbleLog {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(path, name)))
		}
	}
	if err == nil {
		added.Layout, err = salvage.ReadLayout(s.fs, path, nil, multiraft.OpenReadOnlyDB)
	}
	return errors.Join(err, s.writeDescription(*added, path))
}
