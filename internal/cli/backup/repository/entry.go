package repository

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	envelopesPrefix = "envelopes/"
	tombstoneName   = "tombstone"
	// prunedName is the mark that precedes the deletion of a purged envelope's bundles.
	prunedName = "pruned"
	// openSuffix lets a restore find the open envelopes from a listing.
	openSuffix = ".open"
	// supersededSuffix follows the name of a bundle whose branch the cluster has replaced by another.
	supersededSuffix = ".superseded"
)

// BundleName identifies a bundle of an envelope.
type BundleName struct {
	bundle.Name
	// IsOpen means that the envelope could get further steps.
	IsOpen bool
	// IsSuperseded is set by MarkSuperseded.
	IsSuperseded bool
}

func (n BundleName) getObjectName() string {
	if n.IsOpen {
		return n.String() + openSuffix
	}
	return n.String()
}

func parseBundleName(objectName string) (name BundleName, isMark, isValid bool) {
	text, isMark := strings.CutSuffix(objectName, supersededSuffix)
	text, isOpen := strings.CutSuffix(text, openSuffix)
	parsed, err := bundle.ParseName(text)
	return BundleName{Name: parsed, IsOpen: isOpen}, isMark, err == nil
}

// Entry lists the objects of one envelope. A method that writes or deletes one updates the entry that it is given.
type Entry struct {
	Shard                  ids.Shard
	Key                    ids.EnvelopeKey
	Bundles                []BundleName
	HasTombstone, IsPruned bool
	// Discrepancy and MayBeOutdated are set only by an Inventory.
	Discrepancy
	// MayBeOutdated means that a missing object may be newer than the tombstone or the current branch that remains.
	MayBeOutdated bool
	// objectNames is sorted, and never changed in place.
	objectNames []string
	// recordedNames is set only by an Inventory. deletedNames has the objects that the inventory must no longer expect.
	recordedNames, deletedNames []string
}

func newEntry(shard ids.Shard, key ids.EnvelopeKey, objectNames []string) Entry {
	entry := Entry{Shard: shard, Key: key}
	entry.setObjectNames(objectNames)
	return entry
}

func (e *Entry) setObjectNames(objectNames []string) {
	e.objectNames, e.Bundles = objectNames, nil
	e.HasTombstone, e.IsPruned = slices.Contains(objectNames, tombstoneName), slices.Contains(objectNames, prunedName)
	for _, objectName := range objectNames {
		if name, isMark, isValid := parseBundleName(objectName); isValid && !isMark {
			name.IsSuperseded = slices.Contains(objectNames, objectName+supersededSuffix)
			e.Bundles = append(e.Bundles, name)
		}
	}
}

// addObject adds the name unless putErr, which it returns, is set.
func (e *Entry) addObject(objectName string, putErr error) error {
	if putErr == nil {
		e.setObjectNames(uniteNames(e.objectNames, []string{objectName}))
	}
	return putErr
}

// ForgetMissingObjects makes Recorder.RecordEntry drop the recorded objects that the entry lacks.
func (e *Entry) ForgetMissingObjects() {
	e.deletedNames = uniteNames(e.deletedNames, subtractNames(e.recordedNames, e.objectNames))
}

// ForgetMarks makes Recorder.RecordEntry drop the marks of the bundles of live's branch, which an interrupted run may have deleted.
func (e *Entry) ForgetMarks(live *backupapi.Record) {
	for _, name := range e.Bundles {
		if len(e.Bundles) > 1 && live.HasStep(name.Version, name.StepHash[:]) {
			e.deletedNames = uniteNames(e.deletedNames, []string{name.getObjectName() + supersededSuffix})
		}
	}
}

// IsEmpty reports whether the repository has nothing of the envelope.
func (e Entry) IsEmpty() bool { return len(e.objectNames) == 0 }

// HasOnlyTombstone reports whether the envelope is purged, and its bundles are deleted or were never stored.
func (e Entry) HasOnlyTombstone() bool { return e.HasTombstone && (e.IsPruned || len(e.Bundles) == 0) }

// HasSameObjects ignores the Discrepancy.
func (e Entry) HasSameObjects(other Entry) bool {
	return slices.Equal(e.objectNames, other.objectNames)
}

// FindNewestBundle returns the highest version of the branch that the cluster had last. It ignores what an interrupted prune has left.
func (e Entry) FindNewestBundle() (newest BundleName, isFound bool) {
	if e.IsPruned {
		return newest, false
	}
	for _, name := range e.Bundles {
		if !isFound || newest.IsSuperseded && !name.IsSuperseded || newest.IsSuperseded == name.IsSuperseded && name.Version > newest.Version {
			newest, isFound = name, true
		}
	}
	return newest, isFound
}

func getShardPrefix(shard ids.Shard) string { return fmt.Sprintf("%s%d/", envelopesPrefix, shard) }

func (e Entry) getPrefix() string { return getShardPrefix(e.Shard) + backupapi.FormatKey(e.Key) + "/" }

// listDirectories groups the objects parent/KEY/NAME whose KEY starts with keyPrefix. It ignores an invalid KEY or NAME.
func (r *Repository) listDirectories(ctx context.Context, parent string, keyPrefix []byte, isValidName func(string) bool) directories {
	prefix := fmt.Sprintf("%s%x", parent, keyPrefix)
	if len(keyPrefix) == ids.EnvelopeKeyLength {
		prefix += "/" // A directory store then reads no other envelope's name.
	}
	return func(yield func(directory, error) bool) {
		var current directory
		for objectKey, err := range r.listKeys(ctx, prefix, "") {
			if err != nil {
				yield(directory{}, err)
				return
			}
			key, name, _ := strings.Cut(objectKey[len(parent):], "/")
			if _, err := backupapi.ParseKey(key); err != nil || !isValidName(name) {
				continue
			}
			if key != current.key {
				if current.key != "" && !yield(current, nil) {
					return
				}
				current = directory{key: key}
			}
			current.names = append(current.names, name)
		}
		if current.key != "" {
			yield(current, nil)
		}
	}
}

func (r *Repository) listEnvelopeDirectories(ctx context.Context, shard ids.Shard, keyPrefix []byte) directories {
	return r.listDirectories(ctx, getShardPrefix(shard), keyPrefix, func(name string) bool {
		_, _, isBundle := parseBundleName(name)
		return isBundle || name == tombstoneName || name == prunedName
	})
}

// ReadEntry returns an empty entry for an unknown envelope.
func (r *Repository) ReadEntry(ctx context.Context, source Source, key ids.EnvelopeKey) (Entry, error) {
	shard := key.GetID().GetShard(source.ShardCount)
	for listed, err := range r.listEnvelopeDirectories(ctx, shard, key[:]) {
		return newEntry(shard, key, listed.names), err
	}
	return Entry{Shard: shard, Key: key}, nil
}

// findListedEntry looks id up under each tenant of its shard.
func (r *Repository) findListedEntry(ctx context.Context, source Source, id ids.EnvelopeID) (Entry, error) {
	shardPrefix := getShardPrefix(id.GetShard(source.ShardCount))
	for startAfter := ""; ; {
		objectKey, err := r.findFirstKey(ctx, shardPrefix, startAfter)
		if err != nil {
			return Entry{}, err
		} else if objectKey == "" {
			return Entry{}, fmt.Errorf("%w %s", ErrUnknownEnvelope, id)
		}
		keyText, _, _ := strings.Cut(objectKey[len(shardPrefix):], "/")
		startAfter = objectKey
		if key, err := backupapi.ParseKey(keyText); err == nil {
			if entry, err := r.ReadEntry(ctx, source, ids.NewEnvelopeKey(key.GetTenant(), id)); err != nil || !entry.IsEmpty() {
				return entry, err
			}
			startAfter = fmt.Sprintf("%s%xg", shardPrefix, key.GetTenant()) // "g" follows every hexadecimal digit.
		}
	}
}

func (r *Repository) eraseEntryObjects(ctx context.Context, entry *Entry, namePrefix string) error {
	err := r.eraseObjects(ctx, entry.getPrefix()+namePrefix)
	if err == nil {
		erased := slices.DeleteFunc(slices.Clone(entry.objectNames), func(name string) bool { return !strings.HasPrefix(name, namePrefix) })
		entry.setObjectNames(subtractNames(entry.objectNames, erased))
		entry.deletedNames = uniteNames(entry.deletedNames, erased)
	}
	return err
}

func (r *Repository) putMark(ctx context.Context, entry *Entry, objectName string) error {
	return entry.addObject(objectName, r.putBytes(ctx, entry.getPrefix()+objectName, nil))
}

// DeleteBundle also deletes its mark.
func (r *Repository) DeleteBundle(ctx context.Context, entry *Entry, name BundleName) error {
	return r.eraseEntryObjects(ctx, entry, name.getObjectName())
}

// MarkSuperseded keeps FindNewestBundle from choosing a bundle, or with isSuperseded false allows that again.
func (r *Repository) MarkSuperseded(ctx context.Context, entry *Entry, name BundleName, isSuperseded bool) error {
	if isSuperseded {
		return r.putMark(ctx, entry, name.getObjectName()+supersededSuffix)
	}
	return r.eraseEntryObjects(ctx, entry, name.getObjectName()+supersededSuffix)
}

// EraseUnfinishedBundles precedes PruneBundles. It deletes the uploads of killed runs, which no listing shows, unless they share their first digit with a bundle.
func (r *Repository) EraseUnfinishedBundles(ctx context.Context, entry Entry) (err error) {
	for _, digit := range strings.Split("123456789", "") {
		if err == nil && !slices.ContainsFunc(entry.objectNames, func(name string) bool { return strings.HasPrefix(name, digit) }) {
			err = r.eraseObjects(ctx, entry.getPrefix()+digit)
		}
	}
	return err
}

// PruneBundles deletes all bundles of a purged envelope. It needs an exclusive lock.
func (r *Repository) PruneBundles(ctx context.Context, entry Entry) error {
	err := r.putMark(ctx, &entry, prunedName)
	for _, name := range entry.Bundles {
		if err == nil {
			err = r.eraseObjects(ctx, entry.getPrefix()+name.getObjectName()[:1])
		}
	}
	return err
}

func (e Entry) listMarks() []string {
	return slices.DeleteFunc(slices.Clone(e.objectNames), func(name string) bool { return name != prunedName && !strings.HasSuffix(name, supersededSuffix) })
}

func (r *Repository) verifyName(ctx context.Context, objectKey string) error {
	return r.readBytes(ctx, objectKey, func([]byte) error { return nil })
}

// VerifyMarks checks that a command has written each mark of entry.
func (r *Repository) VerifyMarks(ctx context.Context, entry Entry) (err error) {
	for _, name := range entry.listMarks() {
		if err == nil {
			err = r.verifyName(ctx, entry.getPrefix()+name)
		}
	}
	return err
}

// DeleteDamagedMarks is part of a repair.
func (r *Repository) DeleteDamagedMarks(ctx context.Context, entry *Entry) error {
	for _, name := range entry.listMarks() {
		err := r.verifyName(ctx, entry.getPrefix()+name)
		if isProvenDamage(err) {
			err = r.eraseEntryObjects(ctx, entry, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
