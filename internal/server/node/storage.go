package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/disk/monitor"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/recovery/datadir"
	"serafin.example/store/internal/store/erasure"
)

// errFileLost makes the process exit with a failure, so that its supervisor starts it again.
var errFileLost = errors.New("the node has stopped to save a file that was lost while in use; start it again")

func (n *node) openStorage() error {
	process := n.process
	identity := &sitemap.Identity{ClusterId: process.ID, Node: uint32(process.Self), ShardCount: uint32(process.ShardCount)}
	isDiskNew := n.isDiskNew()
	directory, err := datadir.Open(datadir.Options{
		CacheBytes: admission.GetMemoryBudget() / 2,
		FS:         n.environment.FS, Path: n.dataDirectory, ClusterID: process.ID, Node: process.Self, OnFatal: n.stopProcess,
		CheckIdentity: func(db *pebble.DB) error { return sitemap.CheckStoredIdentity(db, identity) },
		OnLoss: func(loss error) {
			slog.Error("stopping, because a file in use was lost", "error", loss)
			n.stop(fmt.Errorf("%w: %w", errFileLost, loss))
		},
	})
	if err != nil {
		return err
	}
	n.directory, n.records, n.log, n.quarantine = directory, directory.DB, directory.Log, directory.Quarantine
	n.closeOnStop(directory)
	if isDiskNew {
		if err := erasure.MarkDiskNew(n.environment.FS, n.getErasurePath()); err != nil {
			return err
		}
	}
	if n.packs, err = n.openFileStore(); err != nil {
		return fmt.Errorf("open the files in %s: %w", n.dataDirectory, err)
	}
	n.closeOnStop(n.packs)
	lifetime, endLifetime := context.WithCancel(context.Background())
	n.cleanups = append(n.cleanups, endLifetime)
	go monitor.WatchDisk(lifetime, n.dataDirectory, n.environment.NewDiskProbe(n.dataDirectory), &n.isDiskSlow, n.stopProcess)
	return nil
}

func (n *node) openFileStore() (*pack.Store, error) {
	return pack.Open(pack.Options{
		FS: n.environment.FS, Log: n.log, Directory: filepath.Join(n.dataDirectory, "files"), OnFatal: n.stopProcess, Background: n.background,
		DeleteCounterPath: filepath.Join(n.dataDirectory, "file-delete-counter"),
		OnRestore:         func() error { return erasure.DiscardWatermark(n.environment.FS, n.getErasurePath()) },
	})
}

// stopIfDamaged returns err unless it shows damaged records, which the next start then moves to the quarantine.
func (n *node) stopIfDamaged(err error) error {
	if errors.Is(err, multiraft.ErrDamagedLog) {
		n.directory.ReportDamage(err)
	}
	return err
}
