package inventory

import (
	"errors"
	"slices"

	"serafin.example/store/internal/disk/monitor"
)

// emptyLogLength is the longest end marker that Pebble writes when it closes a log.
const emptyLogLength = 19

// addEntry precedes the creation of a file.
func (i *Inventory) addEntry(name string) (*entry, error) {
	added := &entry{fileState: fileState{kind: kindNewFile}, name: name}
	err := i.changeEntry(added, func() {
		if len(i.freeIndexes) == 0 {
			i.freeIndexes = append(i.freeIndexes, i.slotCount)
			i.slotCount++
		}
		added.index, i.freeIndexes, i.entries[name] = i.freeIndexes[0], i.freeIndexes[1:], added
	})
	if err == nil && GetPebbleFileKind(name) != PebbleTable {
		err = i.Sync() // An unlisted file of another kind counts as damage.
	}
	return added, err
}

// changeEntry calls change with the mutex held, and writes the slot of changed.
func (i *Inventory) changeEntry(changed *entry, change func()) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if changed.kind == kindFree {
		return nil
	}
	change()
	return i.writeEntry(changed)
}

// findEntry returns nil if the file is not listed.
func (i *Inventory) findEntry(name string) (found *entry, watch *monitor.FileWatch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if found = i.entries[name]; found != nil {
		watch = found.watch
	}
	return found, watch
}

// markObsolete must be followed by Sync before the file is removed or overwritten.
func (i *Inventory) markObsolete(obsolete *entry) error {
	return i.changeEntry(obsolete, func() {
		obsolete.kind = kindObsoleteFile
		obsolete.watch.Stop()
	})
}

// removeFile calls remove, which removes or renames a file, once no start can require that file.
func (i *Inventory) removeFile(name string, remove func() error) error {
	removed, _ := i.findEntry(name)
	if removed == nil {
		return remove()
	}
	if err := errors.Join(i.markObsolete(removed), i.Sync()); err != nil {
		return err
	}
	if err := remove(); err != nil {
		return err
	}
	return i.changeEntry(removed, func() {
		delete(i.entries, name)
		i.unsyncedRemovals = append(i.unsyncedRemovals, removed)
	})
}

// syncDirectory calls sync, which syncs the DB's directory, and records the creations and removals that it has covered.
func (i *Inventory) syncDirectory(sync func() error) (err error) {
	i.directoryMutex.Lock()
	defer i.directoryMutex.Unlock()
	i.mutex.Lock()
	creations, removals := i.unsyncedCreations, i.unsyncedRemovals
	i.unsyncedCreations, i.unsyncedRemovals = nil, nil
	i.mutex.Unlock()
	if err := sync(); err != nil {
		return err
	}
	for _, created := range creations {
		err = errors.Join(err, i.changeEntry(created, func() { created.isNameSynced = true }))
	}
	for _, removed := range removals {
		err = errors.Join(err, i.changeEntry(removed, func() { removed.kind, i.freeIndexes = kindFree, append(i.freeIndexes, removed.index) }))
	}
	return err
}

// SetIngestedSequence records the sequence that Pebble has given to the rows of a table.
func (i *Inventory) SetIngestedSequence(name string, sequence uint64) error {
	table, _ := i.findEntry(name)
	if table == nil {
		return nil
	}
	return i.changeEntry(table, func() { table.sequence = sequence })
}

// ReleaseFlushedLogs stops requiring the logs that Pebble keeps only to reuse their space. countLiveLogs
// returns how many of the newest logs are not flushed.
func (i *Inventory) ReleaseFlushedLogs(countLiveLogs func() int) error {
	// Pebble may not count a log yet that it has not synced. The list precedes the count, which thus errs upward.
	logs := i.listLogs(func(log *entry) bool { return log.length > 0 })
	return i.releaseLogs(logs[:max(0, len(logs)-countLiveLogs())])
}

// ReleaseClosedLogs follows a flush and the closing of the DB. The newest log stays if it has a write.
func (i *Inventory) ReleaseClosedLogs() error {
	logs := i.listLogs(func(*entry) bool { return true })
	if len(logs) > 0 && logs[len(logs)-1].length > emptyLogLength {
		logs = logs[:len(logs)-1]
	}
	return i.releaseLogs(logs)
}

// listLogs returns the logs that isSelected accepts, oldest first.
func (i *Inventory) listLogs(isSelected func(*entry) bool) (logs []*entry) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for name, listed := range i.entries {
		if GetPebbleFileKind(name) == PebbleLog && listed.kind != kindObsoleteFile && isSelected(listed) {
			logs = append(logs, listed)
		}
	}
	slices.SortFunc(logs, func(a, b *entry) int { return ComparePebbleFileNames(a.name, b.name) })
	return logs
}

func (i *Inventory) releaseLogs(logs []*entry) (err error) {
	for _, log := range logs {
		err = errors.Join(err, i.markObsolete(log))
	}
	return err
}
