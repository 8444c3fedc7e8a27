// Package versiontracker stores the cluster version that a process knows, and raises it once all members support a higher one.
package versiontracker

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/syncutil"
)

// Options configures a Tracker.
type Options struct {
	ClusterID string
	// FS defaults to vfs.Default.
	FS vfs.FS
	// Directories each get a copy of the version. The one in the configuration directory outlives the
	// loss of the data disk, and the one in the data directory allows the configuration to be read-only.
	Directories []string
	// OnUnsupported is called when another process reports a version above Current. It should end the process.
	OnUnsupported func(error)
}

// Tracker holds the cluster version as one process knows it. It is safe for concurrent use. The zero
// value is at Minimum and stores nothing.
type Tracker struct {
	options Options
	active  atomic.Uint32
	// blocker is the ids.NodeID at which the last poll ended.
	blocker atomic.Uint32

	// mutex serializes changes and the calls of subscribers.
	mutex       sync.Mutex
	announce    func(clusterversion.Version)
	subscribers syncutil.Subscribers
}

// ReadVersion returns the highest version that is stored in any directory of options.FS. It fails if that exceeds Current.
func ReadVersion(options Options) (clusterversion.Version, error) {
	version := clusterversion.Initial
	for _, directory := range options.Directories {
		version = max(version, readFile(options.FS, directory, options.ClusterID))
	}
	if version > clusterversion.Current {
		return 0, newUnsupportedError(version)
	}
	return version, nil
}

// Open starts at the result of ReadVersion. It fails if that is below Minimum.
func Open(options Options) (*Tracker, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	version, err := ReadVersion(options)
	if err != nil {
		return nil, err
	}
	if version < clusterversion.Minimum {
		return nil, fmt.Errorf("the stored cluster version is %d, but this program needs at least %d", version, clusterversion.Minimum)
	}
	t := &Tracker{options: options}
	t.storeVersion(version)
	t.active.Store(uint32(version))
	return t, nil
}

func newUnsupportedError(version clusterversion.Version) error {
	return fmt.Errorf("the cluster version is %d, but this program supports at most %d: install a newer release", version, clusterversion.Current)
}

// GetActive returns the cluster version, without a lock. It is at least the version under which any
// message that this process has received was sent.
func (t *Tracker) GetActive() clusterversion.Version {
	return max(clusterversion.Version(t.active.Load()), clusterversion.Minimum)
}

// IsActive reports whether the rules of version apply. If so, no older program can receive a message of this process.
func (t *Tracker) IsActive(version clusterversion.Version) bool { return t.GetActive() >= version }

// Subscribe calls onChange now, and after every rise. Calls never overlap. onChange must not call RaiseVersion.
func (t *Tracker) Subscribe(onChange func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers.AddSubscriber(onChange)
	onChange()
}

// SetAnnouncer calls announce now, and with each higher version before GetActive returns it.
func (t *Tracker) SetAnnouncer(announce func(clusterversion.Version)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.announce = announce
	announce(t.GetActive())
}

// RaiseVersion stores and activates version, unless it is active. Every member must have supported it.
func (t *Tracker) RaiseVersion(version clusterversion.Version) error {
	if t.IsActive(version) {
		return nil
	}
	if version > clusterversion.Current {
		err := newUnsupportedError(version)
		if t.options.OnUnsupported != nil {
			t.options.OnUnsupported(err)
		}
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.IsActive(version) {
		return nil
	}
	t.storeVersion(version)
	if t.announce != nil {
		t.announce(version)
	}
	t.active.Store(uint32(version))
	slog.Info("cluster version raised", "cluster_version", version)
	t.subscribers.NotifySubscribers()
	return nil
}

// storeVersion only logs a failure, because every connection repeats the version after a restart.
func (t *Tracker) storeVersion(version clusterversion.Version) {
	for _, directory := range t.options.Directories {
		if readFile(t.options.FS, directory, t.options.ClusterID) >= version {
			continue
		}
		if err := WriteFile(t.options.FS, directory, t.options.ClusterID, version); err != nil {
			slog.Warn("cannot store the cluster version", "directory", directory, "error", err)
		}
	}
}
