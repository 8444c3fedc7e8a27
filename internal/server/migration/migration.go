// Package migration keeps this program out of clusters below clusterversion.Minimum, and raises a stopped one to that version.
//
// Every connection announces the cluster version, which ends or disconnects the programs that do not support it. So a process
// connects only once it has stored a version of at least Minimum. See journal/minimum-version.md.
package migration

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/versiontracker"
	"serafin.example/store/internal/recovery/datadir"
)

const (
	probeTimeout  = 3 * time.Second
	probeInterval = 250 * time.Millisecond
	logInterval   = 10 * time.Second
)

// Member is a node or the witness that does not run yet.
type Member struct {
	FS            vfs.FS
	Network       tcpsocket.Network
	Process       *config.Process
	DataDirectory string
}

// WaitForMinimumVersion must precede every write and every connection of the process. It fails, and writes nothing, if the
// process needs MigrateData. A process that has neither data nor a version waits for the version of a running member.
func (m Member) WaitForMinimumVersion(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: logInterval}
	for {
		stored, err := m.readVersion()
		if err != nil || stored >= clusterversion.Minimum {
			return err
		}
		if stored > clusterversion.Initial || len(m.listLockFiles()) > 0 {
			return fmt.Errorf("%s has no readable %s with cluster version %d or higher: %s", m.Process.Self, versiontracker.FileName, clusterversion.Minimum, m.describeMigration())
		}
		members, err := m.openMembers()
		if err != nil {
			return err
		}
		running, err := m.probeMembers(ctx, members)
		if err != nil {
			return err
		}
		if running != 0 {
			return m.storeVersion(running)
		}
		warnings.Do(func() {
			slog.Warn("waiting for the cluster version, because the data directory is empty; start another member, or run `serafin migrate`")
		})
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

// MigrateData raises the stored cluster version to at least Minimum, and returns it. Each shard converts itself when it commits
// that version. Every file is replaced atomically, so a repeat completes an interrupted call.
func (m Member) MigrateData(ctx context.Context) (clusterversion.Version, error) {
	if _, err := m.FS.List(m.DataDirectory); err != nil {
		return 0, fmt.Errorf("read the data directory: %w", err)
	}
	for _, path := range m.listLockFiles() {
		lock, err := m.FS.Lock(path)
		if err != nil {
			return 0, fmt.Errorf("lock %s: %w; stop the process that uses the directory, and run as its user", path, err)
		}
		defer lock.Close()
	}
	version, err := m.readVersion()
	if err != nil {
		return 0, err
	}
	members, err := m.openMembers()
	if err != nil {
		return 0, err
	}
	if version < clusterversion.Minimum {
		if _, err := m.probeMembers(ctx, members); err != nil {
			return 0, err
		}
		version = clusterversion.Minimum
	}
	if err := m.storeVersion(version); err != nil {
		return 0, err
	}
	members.BarInitialPrograms()
	return version, nil
}

func (m Member) describeMigration() string {
	return fmt.Sprintf("stop all nodes and the witness of the older release, and run `serafin migrate --config %s --data-dir %s`", m.Process.Directory, m.DataDirectory)
}

func (m Member) readVersion() (clusterversion.Version, error) {
	return versiontracker.ReadVersion(versiontracker.Options{ClusterID: m.Process.ID, FS: m.FS, Directories: []string{m.Process.Directory, m.DataDirectory}})
}

// storeVersion leaves the configuration directory, which may be read-only, to versiontracker.Open.
func (m Member) storeVersion(version clusterversion.Version) error {
	err := versiontracker.CheckOwner(m.FS, m.DataDirectory, m.Process.ID)
	if err == nil {
		err = versiontracker.WriteFile(m.FS, m.DataDirectory, m.Process.ID, version)
	}
	if err != nil {
		return fmt.Errorf("store cluster version %d in %s: %w", version, m.DataDirectory, err)
	}
	return nil
}

// listLockFiles returns no path for a directory that no process has used.
func (m Member) listLockFiles() []string {
	paths := []string{filepath.Join(m.DataDirectory, datadir.LockPath), filepath.Join(m.DataDirectory, witness.LockPath)}
	return slices.DeleteFunc(paths, func(path string) bool {
		_, err := m.FS.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	})
}

func (m Member) openMembers() (*membership.Directory, error) {
	return membership.Open(m.FS, &m.Process.Cluster, m.Process.Directory, m.DataDirectory)
}

// probeMembers returns the version of a member that runs at Minimum or above, or 0 if none answers. It fails if only members
// below Minimum answer.
func (m Member) probeMembers(ctx context.Context, members *membership.Directory) (clusterversion.Version, error) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var highest clusterversion.Version
	var source ids.NodeID
	recordVersion := func(member ids.NodeID, version clusterversion.Version) {
		mutex.Lock()
		defer mutex.Unlock()
		if version > highest && (member == ids.Witness || !members.IsRemoved(member)) {
			highest, source = version, member
		}
		if highest >= clusterversion.Minimum {
			cancel()
		}
	}
	options := m.Process.NewDialOptions(m.Network, members.FindNode)
	if m.Process.Self == ids.Witness {
		listener, err := m.Network.Listen(m.Process.PeerListenAddress)
		if err != nil {
			return 0, fmt.Errorf("open the peer port of the witness: %w", err)
		}
		defer listener.Close()
		options.Listener = listener
		transport.ProbeVersionsByListening(probeContext, options, recordVersion)
	} else {
		transport.ProbeVersionsByDialing(probeContext, options, append(members.GetAllNodeIDs(), ids.Witness), recordVersion)
	}
	if highest != 0 && highest < clusterversion.Minimum {
		return 0, fmt.Errorf("%s runs at cluster version %d, but this program needs %d: %s", source, highest, clusterversion.Minimum, m.describeMigration())
	}
	return highest, ctx.Err()
}
