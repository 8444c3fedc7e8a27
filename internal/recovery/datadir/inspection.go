package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/multiraft"
)

// inspection is what a start finds before it changes any file.
type inspection struct {
	log wal.File
	// listed is nil if the inventory is missing, or says nothing about the present files.
	listed   *inventory.Content
	progress wal.Progress
	// logDamage and dbDamage are nil if the log or the DB holds all that it has acknowledged.
	logDamage, dbDamage error
	findings            inventory.Findings
}

// inspectFiles returns an error if the node must not use the directory at all.
func (o *Options) inspectFiles() (*inspection, error) {
	log, err := wal.ReadFile(o.FS, o.getPath(logName))
	if err != nil {
		return nil, err
	}
	listed, listErr := inventory.Read(o.FS, o.getPath(inventoryName))
	if errors.Is(listErr, inventory.ErrUnsupportedVersion) || listErr != nil && !atomicfile.IsDamage(listErr) {
		return nil, listErr
	}
	var owners []uint64
	if log.Header.Kind == wal.HeaderIntact {
		owners = append(owners, log.Header.Owner)
	}
	if listErr == nil {
		owners = append(owners, listed.Owner)
	}
	if err := o.checkOwners(owners); err != nil {
		return nil, err
	}
	found := &inspection{log: log, progress: wal.Progress{Salt: log.FindSalt()}}
	switch {
	case errors.Is(listErr, fs.ErrNotExist) && log.Header.Kind != wal.HeaderIntact:
		err = found.inspectWithoutInventory(o)
	case listErr != nil:
		found.dbDamage = listErr
	case listed.Owner != o.getOwner():
		found.dbDamage = errors.New("the inventory belongs to another node")
	default:
		err = found.compareWithInventory(o, listed)
	}
	if reason, markerErr := atomicfile.ReadFile(o.FS, o.getPath(dbName, damageMarkerName)); markerErr == nil {
		found.dbDamage = errors.Join(fmt.Errorf("an earlier run found: %s", reason), found.dbDamage)
	}
	return found, err
}

func (i *inspection) compareWithInventory(o *Options, listed *inventory.Content) error {
	mayBeOld := listed.Log != nil && i.log.MayBeAheadOf(*listed.Log)
	if listed.Log != nil && !mayBeOld {
		listed.ReleaseUnsyncedLogs()
	}
	findings, err := listed.VerifyFiles(o.FS, o.getPath(dbName))
	if err != nil {
		return err
	}
	if findings.HasUnlistedFiles && mayBeOld {
		if i.log.Header.Kind == wal.HeaderWithoutChecksum {
			return i.inspectWithoutInventory(o) // Release 05315de has run since.
		}
		if i.log.Header.Owner == o.getOwner() {
			i.dbDamage = errors.New("the inventory is not as old as the other files")
			return nil
		}
	}
	i.listed, i.dbDamage, i.findings = listed, findings.Damage, findings
	if listed.Log == nil {
		i.logDamage = i.log.CheckWithoutProgress()
		return nil
	}
	i.progress = *listed.Log
	if damage := i.log.CheckProgress(i.progress); damage != nil && i.progress.IsInUse {
		i.logDamage = damage
	} else if i.progress.Length > 0 && (damage != nil || i.log.Header.Kind != wal.HeaderIntact) {
		slog.Error("the write-ahead log is damaged, but has lost no record that is needed", "path", o.getPath(logName), "error", damage)
	}
	return nil
}

// inspectWithoutInventory accepts an empty directory, and one of release 05315de whose files agree with each other.
func (i *inspection) inspectWithoutInventory(o *Options) error {
	names, err := inventory.ListPebbleFiles(o.FS, o.getPath(dbName))
	if err != nil || len(names) == 0 && i.log.IsEmpty() {
		return err
	}
	db, err := multiraft.OpenReadOnlyDB(o.FS, o.getPath(dbName))
	if err == nil {
		err = errors.Join(i.compareWithDB(o, db), db.Close())
	}
	if atomicfile.IsDamage(err) && !errors.Is(err, ErrForeign) {
		i.dbDamage, err = err, nil
	}
	return err
}

func (i *inspection) compareWithDB(o *Options, db *pebble.DB) error {
	usesLog, err := multiraft.NewKeyScanner(db).CheckLogIdentity(i.listRaftPayloads())
	if usesLog || !i.log.IsEmpty() {
		i.logDamage = i.log.CheckWithoutProgress()
	}
	if mismatch := o.CheckIdentity(db); mismatch != nil {
		return fmt.Errorf("%w: %w", ErrForeign, mismatch)
	}
	return errors.Join(err, i.checkLogGap(db))
}

func (i *inspection) listRaftPayloads() [][]byte {
	return i.log.ListPayloads(i.progress.Salt, wal.StreamRaft)
}

func (i *inspection) checkLogGap(db *pebble.DB) error {
	_, err := multiraft.NewKeyScanner(db).SelectLoggedBatches(i.listRaftPayloads())
	return err
}

// getDamage returns nil if the node may use its records.
func (i *inspection) getDamage() error {
	if i.logDamage == nil {
		return i.dbDamage
	}
	return errors.Join(fmt.Errorf("%s: %w", logName, i.logDamage), i.dbDamage)
}
