// Package quarantine keeps the replicas that a node no longer runs, until the live shards are shown to
// hold all their steps. A quarantined replica is only ever read.
package quarantine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/multiraft"
)

const (
	// DirectoryName is the subdirectory of the data directory. It has one numbered directory per source.
	DirectoryName = "quarantine"
	// temporarySuffix marks a source that is being created or removed.
	temporarySuffix = ".tmp"
	// siteMapGroup is sitemap.GroupID. It needs no merge, so its replicas are not kept.
	siteMapGroup multiraft.GroupID = 1 << 31
)

// Replica describes a quarantined replica of a shard. Source and Group identify it on its node.
type Replica struct {
	// Source is the name of the directory that holds the replica.
	Source string            `json:"-"`
	Group  multiraft.GroupID `json:"group"`
	// Generation and Member are zero if damage has destroyed their record.
	Generation uint64           `json:"generation"`
	Member     multiraft.Member `json:"member,omitzero"`
	// StoreID is that of the disk when the replica was quarantined, or 0 if the disk was damaged.
	StoreID uint64 `json:"store_id,omitzero,string"`
	// IsDamaged means that the replica may lack any of the writes that it has acknowledged.
	IsDamaged bool `json:"is_damaged"`
	// IsOldCopy means that a newer copy of the replica's disk has existed, or may have existed before a restore of its machine.
	IsOldCopy bool   `json:"is_old_copy,omitzero"`
	Reason    string `json:"-"`
	// ReloadCount rises when more of the source has become readable, which makes earlier reads obsolete.
	ReloadCount int `json:"-"`
}

// Store is the quarantine of one node. It is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string
	// sources is replaced, never modified, so that no reader waits for the disk.
	sources atomic.Pointer[[]source]

	// mutex serializes changes.
	mutex       sync.Mutex
	lastNumber  uint64
	subscribers syncutil.Subscribers
}

// Open reads the descriptions of the quarantined replicas in dataDirectory.
func Open(fileSystem vfs.FS, dataDirectory string) (*Store, error) {
	s := &Store{fs: fileSystem, directory: fileSystem.PathJoin(dataDirectory, DirectoryName)}
	names, err := fileSystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the quarantine: %w", err)
	}
	slices.Sort(names)
	var sources []source
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			if err := fileSystem.RemoveAll(s.getPath(name)); err != nil {
				return nil, err
			}
		} else if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			loaded, err := s.loadSource(s.getPath(name))
			if err != nil {
				return nil, err
			}
			sources, s.lastNumber = append(sources, loaded), max(s.lastNumber, number)
		}
	}
	s.sources.Store(&sources)
	return s, nil
}

func (s *Store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

// ListReplicas returns the replicas that have not been released, oldest first. It does not block.
func (s *Store) ListReplicas() (replicas []Replica) {
	for _, source := range *s.sources.Load() {
		for _, replica := range source.Replicas {
			replica.Source, replica.Reason, replica.ReloadCount = source.name, source.Reason, source.reloadCount
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// HasUnreadableDisk reports whether a damaged disk may have held replicas that ListReplicas omits. It does not block.
func (s *Store) HasUnreadableDisk() bool {
	return slices.ContainsFunc(*s.sources.Load(), func(source source) bool { return source.IsUnreadable })
}

// HasFailedReads reports whether an I/O error has hidden a part of a source. It does not block.
func (s *Store) HasFailedReads() bool {
	return slices.ContainsFunc(*s.sources.Load(), func(source source) bool { return !source.failedReads.isEmpty() })
}

// RetryFailedReads loads each source again of which a failed read now succeeds.
func (s *Store) RetryFailedReads() (err error) {
	for _, failed := range *s.sources.Load() {
		if failed.failedReads.isAnyReadable(s.fs, s.getPath(failed.name)) {
			err = errors.Join(err, s.reloadSource(failed))
		}
	}
	return err
}

func (s *Store) reloadSource(previous source) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sources := slices.Clone(*s.sources.Load())
	index := slices.IndexFunc(sources, func(other source) bool { return other.failedReads == previous.failedReads })
	if index < 0 {
		return nil
	}
	loaded, err := s.loadSource(s.getPath(previous.name))
	if err != nil {
		return err
	}
	slog.Info("quarantined records are readable again", "directory", s.getPath(previous.name), "replica_count", len(loaded.Replicas))
	loaded.reloadCount = previous.reloadCount + 1
	sources[index] = loaded
	s.publishSources(sources)
	return nil
}

// Subscribe calls onChange after every change of ListReplicas or HasUnreadableDisk. onChange must not
// block or change the Store.
func (s *Store) Subscribe(onChange func()) { s.subscribers.AddSubscriber(onChange) }

func (s *Store) publishSources(sources []source) {
	s.sources.Store(&sources)
	s.subscribers.NotifySubscribers()
}

// AddReplicas durably keeps what db holds of the replicas of groups, which the caller may then delete.
// They must not be running, and all their writes must have reached db. Tables are linked, not copied.
func (s *Store) AddReplicas(db *pebble.DB, groups []multiraft.GroupID, reason string, isOldCopy bool) error {
	replicas, err := describeReplicas(multiraft.NewKeyScanner(db), groups, false)
	if err != nil || len(replicas) == 0 {
		return err
	}
	storeID, err := multiraft.NewKeyScanner(db).ReadStoreID()
	if err != nil {
		return err
	}
	for index := range replicas {
		replicas[index].StoreID, replicas[index].IsOldCopy = storeID, isOldCopy
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, path := source{Reason: reason, Replicas: replicas, failedReads: new(failedReadSet)}, s.getPath("new"+temporarySuffix)
	if err = s.writeCheckpoint(db, &added, path); err == nil {
		err = s.moveSource(added, path)
	}
	if err != nil {
		return fmt.Errorf("quarantine the replicas of groups %v: %w", groups, err)
	}
	return nil
}

// moveSource renames the directory at path, which holds the description of added, into the quarantine.
func (s *Store) moveSource(added source, path string) error {
	s.lastNumber++
	added.name = fmt.Sprintf("%06d", s.lastNumber)
	if err := atomicfile.CreateDirectory(s.fs, s.directory); err != nil {
		return err
	}
	if err := s.fs.Rename(path, s.getPath(added.name)); err != nil {
		return err
	}
	if err := errors.Join(atomicfile.SyncPath(s.fs, s.directory), atomicfile.SyncPath(s.fs, s.fs.PathDir(path))); err != nil {
		return err
	}
	slog.Warn("moved replicas to the quarantine", "directory", s.getPath(added.name), "replica_count", len(added.Replicas), "reason", added.Reason)
	s.publishSources(append(slices.Clone(*s.sources.Load()), added))
	return nil
}

// ReleaseReplica deletes a replica, whose readers must be closed. It does nothing if that was done before,
// or if its ReloadCount is obsolete.
func (s *Store) ReleaseReplica(replica Replica) error {
	return s.changeSources(func(changed *source) bool {
		if changed.name != replica.Source || changed.reloadCount != replica.ReloadCount {
			return false
		}
		changed.Replicas = slices.DeleteFunc(slices.Clone(changed.Replicas), func(other Replica) bool { return other.Group == replica.Group })
		return true
	})
}

// ReleaseUnreadableDisks gives up the replicas that could not be listed. The listed ones stay.
func (s *Store) ReleaseUnreadableDisks() error {
	return s.changeSources(func(changed *source) (hasChanged bool) {
		hasChanged, changed.IsUnreadable = changed.IsUnreadable, false
		return hasChanged
	})
}

// changeSources stores the sources for which change returns true, and removes those with nothing left.
func (s *Store) changeSources(change func(*source) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sources, hasChanged := slices.Clone(*s.sources.Load()), false
	for index := 0; index < len(sources) && err == nil; index++ {
		if changed := sources[index]; change(&changed) {
			if err = s.storeSource(changed); err == nil {
				sources[index], hasChanged = changed, true
			}
		}
	}
	if hasChanged {
		s.publishSources(slices.DeleteFunc(sources, source.isReleased))
	}
	return err
}
