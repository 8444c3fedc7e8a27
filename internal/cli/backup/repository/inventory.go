package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

var (
	errUnexpectedObject = errors.New("no run has recorded it, so it was put back or the checkpoint was rolled back")
	errMissingObject    = errors.New("a run has stored it, but it is missing")
)

// Discrepancy is the result of comparing the objects of an envelope or a policy with the inventory. Its errors wrap ErrDamaged.
type Discrepancy struct {
	// IsRecorded means that the inventory has exactly the listed objects.
	IsRecorded bool
	// MissingErr names an object that no other has replaced.
	MissingErr error
	// UnexpectedErr names an object that is not in the inventory, and that no run can have left.
	UnexpectedErr error
	// OutdatedKey names an object that is not in the inventory and is older than one that is, if a run may have left it.
	OutdatedKey string
}

// Inventory compares listings with the names that the runs have recorded. It needs no lock, and is safe for concurrent use.
type Inventory struct {
	repository *Repository
	source     Source
	// reportDamage receives the damage of the inventory itself.
	reportDamage func(error)
	// firstCheckpoint is nil if it is damaged.
	firstCheckpoint *Checkpoint
	checkpoint      atomic.Pointer[Checkpoint]
	// isIncomplete means that an object may be newer than its record.
	isIncomplete atomic.Bool
}

// OpenInventory takes the result of ReadSource.
func (r *Repository) OpenInventory(ctx context.Context, source Source, reportDamage func(error)) (*Inventory, error) {
	checkpoint, err := r.ReadCheckpoint(ctx, source)
	inventory := &Inventory{repository: r, source: source, reportDamage: reportDamage, firstCheckpoint: checkpoint}
	if errors.Is(err, ErrDamaged) {
		reportDamage(err)
		inventory.isIncomplete.Store(true)
		checkpoint, err = NewCheckpoint(source), nil
	}
	inventory.checkpoint.Store(checkpoint)
	return inventory, err
}

// GetCheckpoint returns nil if it is damaged.
func (i *Inventory) GetCheckpoint() *Checkpoint { return i.firstCheckpoint }

// loadSection follows a concurrent run that has merged the segments.
func (i *Inventory) loadSection(ctx context.Context, section Section) (loadedSegments, error) {
	for {
		checkpoint := i.checkpoint.Load()
		loaded, err := i.repository.loadSegments(ctx, checkpoint.Inventory[section])
		if !errors.Is(err, ErrDamaged) {
			return loaded, err
		}
		current, readErr := i.repository.ReadCheckpoint(ctx, i.source)
		if i.isIncomplete.Store(true); readErr != nil {
			return loaded, readErr
		} else if slices.Equal(current.Inventory[section], checkpoint.Inventory[section]) {
			i.reportDamage(err)
			return loaded, nil
		}
		loaded.releaseStorage()
		i.checkpoint.Store(current)
	}
}

// listRecorded yields the recorded directories whose keys start with keyPrefix.
func (i *Inventory) listRecorded(ctx context.Context, section Section, keyPrefix string) directories {
	return func(yield func(directory, error) bool) {
		loaded, err := i.loadSection(ctx, section)
		defer loaded.releaseStorage()
		if err != nil {
			yield(directory{}, err)
			return
		}
		for recorded, err := range mergeDirectories(loaded.listSources()...) {
			isSelected := err != nil || strings.HasPrefix(recorded.key, keyPrefix)
			if isSelected && !yield(recorded, err) || !isSelected && recorded.key > keyPrefix {
				return
			}
		}
	}
}

// mayLackObjects reports whether a run has been in progress, unfinished or concurrent since OpenInventory. A run creates and deletes these in the opposite order.
func (i *Inventory) mayLackObjects(ctx context.Context) (bool, error) {
	if i.isIncomplete.Load() {
		return true, nil
	}
	lockKey, lockErr := i.repository.findFirstKey(ctx, sharedLockPrefix, "")
	isUnfinished, markerErr := i.repository.hasObject(ctx, unfinishedRunKey)
	hasOverlap, overlapErr := i.repository.hasObject(ctx, concurrentRunsKey)
	current, checkpointErr := i.repository.ReadCheckpoint(ctx, i.source)
	// The late write of a pinned checkpoint may have replaced a newer one.
	isPinned, pinErr := i.repository.hasObject(ctx, checkpointPinsPrefix+i.firstCheckpoint.ID)
	if err := cmp.Or(lockErr, markerErr, overlapErr, checkpointErr, pinErr); err != nil {
		return false, err
	}
	if lockKey != "" || isUnfinished || hasOverlap || isPinned || current.ID != i.firstCheckpoint.ID {
		i.isIncomplete.Store(true)
	}
	return i.isIncomplete.Load(), nil
}

// compareNames calls isReplaced for each recorded name that is not listed. Damage that it returns counts as false.
func (i *Inventory) compareNames(ctx context.Context, prefix string, recorded, listed []string, isReplaced func(name string) (bool, error)) (result Discrepancy, _ error) {
	for _, name := range recorded {
		if slices.Contains(listed, name) {
			continue
		}
		switch isReplaced, err := isReplaced(name); {
		case errors.Is(err, ErrDamaged):
			result.MissingErr = fmt.Errorf("%w; it may be the replacement of the missing object %s", err, name)
		case err != nil:
			return result, err
		case !isReplaced:
			result.MissingErr = newDamageError(prefix+name, errMissingObject)
		}
	}
	for _, name := range subtractNames(subtractNames(listed, recorded), []string{prunedName}) {
		generation := parseGeneration(name) // That of a bundle is its version.
		isOutdated := generation > 0 && slices.ContainsFunc(recorded, func(other string) bool { return parseGeneration(other) > generation })
		// In format version 1, the line of a slow run could replace a newer one.
		mayHaveStaleLine := i.checkpoint.Load().FormatVersion < formatVersion && len(recorded) > 0 && !isOutdated
		switch mayLackObjects, err := i.mayLackObjects(ctx); {
		case err != nil:
			return result, err
		case !mayLackObjects && !mayHaveStaleLine:
			result.UnexpectedErr = newDamageError(prefix+name, errUnexpectedObject)
		case isOutdated:
			result.OutdatedKey = prefix + name
		}
	}
	return result, nil
}

// ListEntries is Repository.ListEntries with each Discrepancy. It also yields the envelopes of which all objects are missing.
func (i *Inventory) ListEntries(ctx context.Context, shard ids.Shard, keyPrefix []byte) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		// The inventory is loaded first, so the listing is not older.
		for row, err := range zipDirectories(i.listRecorded(ctx, getShardSection(shard), fmt.Sprintf("%x", keyPrefix)), i.repository.listEnvelopeDirectories(ctx, shard, keyPrefix)) {
			var entry Entry
			if err == nil {
				entry, err = i.checkEntry(ctx, shard, row[0], row[1])
			}
			if (err != nil || !entry.IsEmpty() || entry.MissingErr != nil) && (!yield(entry, err) || err != nil) {
				return
			}
		}
	}
}

func (i *Inventory) checkEntry(ctx context.Context, shard ids.Shard, recorded, listed directory) (Entry, error) {
	key, err := backupapi.ParseKey(cmp.Or(recorded.key, listed.key))
	entry := newEntry(shard, key, listed.names)
	if err == nil && key.GetID().GetShard(i.source.ShardCount) != shard {
		entry.MissingErr = newDamageError(entry.getPrefix(), errors.New("the envelope belongs to another shard; delete this copy"))
		entry.MayBeOutdated = true
		return entry, nil
	}
	if entry.IsRecorded = slices.Equal(recorded.names, listed.names); entry.IsRecorded || err != nil {
		return entry, err
	}
	for {
		entry.recordedNames = recorded.names
		result, err := i.compareNames(ctx, entry.getPrefix(), recorded.names, entry.objectNames, func(name string) (bool, error) {
			isReplaced, err := i.isEnvelopeObjectReplaced(ctx, entry, name)
			bundleName := strings.TrimSuffix(name, supersededSuffix)
			isFormerBranch := slices.Contains(recorded.names, bundleName+supersededSuffix) && !slices.Contains(entry.objectNames, bundleName)
			entry.MayBeOutdated = entry.MayBeOutdated || !isReplaced && !isFormerBranch && !entry.HasTombstone
			return isReplaced, err
		})
		if entry.Discrepancy = result; err != nil || result.MissingErr == nil {
			return entry, err
		}
		// A listing is not atomic, and a concurrent run may have replaced the bundle again.
		relisted, err := i.repository.ReadEntry(ctx, i.source, key)
		if err != nil || slices.Equal(relisted.objectNames, entry.objectNames) {
			return entry, err
		}
		entry = relisted
	}
}

// CheckChangedEntry compares again an entry of ListEntries after a run has changed its objects.
func (i *Inventory) CheckChangedEntry(ctx context.Context, entry Entry) (Discrepancy, error) {
	key := backupapi.FormatKey(entry.Key)
	checked, err := i.checkEntry(ctx, entry.Shard, directory{key: key, names: subtractNames(entry.recordedNames, entry.deletedNames)}, directory{key: key, names: entry.objectNames})
	return checked.Discrepancy, err
}

// isEnvelopeObjectReplaced accepts the absence of a pruned bundle, and of one whose last step is in another bundle.
func (i *Inventory) isEnvelopeObjectReplaced(ctx context.Context, entry Entry, objectName string) (bool, error) {
	missing, isMark, isBundle := parseBundleName(objectName)
	switch {
	case !isBundle:
		return false, nil
	case entry.IsPruned:
		err := i.repository.VerifyMarks(ctx, entry)
		return err == nil, IgnoreDamage(err)
	case isMark && slices.Contains(entry.objectNames, missing.getObjectName()):
		return false, nil
	}
	var unreadableErr error
	for _, name := range entry.Bundles {
		switch record, err := i.repository.ReadRecord(ctx, entry, name); {
		case errors.Is(err, errUnreadable):
			unreadableErr = err
		case IgnoreDamage(err) != nil:
			return false, err
		case err == nil && record.HasStep(missing.Version, missing.StepHash[:]):
			return true, nil
		}
	}
	return false, unreadableErr
}

// IgnoreDamage returns nil for an error that wraps ErrDamaged.
func IgnoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// ErrUnknownEnvelope is wrapped by the error of FindEntry.
var ErrUnknownEnvelope = errors.New("the repository has no envelope")

// FindEntry looks id up under each tenant of its shard. An id depends on its tenant, so no two tenants share one.
func (i *Inventory) FindEntry(ctx context.Context, id ids.EnvelopeID) (Entry, error) {
	shard, idText := id.GetShard(i.source.ShardCount), backupapi.FormatKey(ids.NewEnvelopeKey(ids.Tenant{}, id))[2*len(ids.Tenant{}):]
	var recorded directory
	for candidate, err := range i.listRecorded(ctx, getShardSection(shard), "") {
		if err != nil {
			return Entry{}, err
		} else if strings.HasSuffix(candidate.key, idText) && len(candidate.names) > 0 {
			recorded = candidate
			break
		}
	}
	var entry Entry
	key, err := backupapi.ParseKey(recorded.key)
	if err == nil {
		entry, err = i.repository.ReadEntry(ctx, i.source, key)
	} else {
		entry, err = i.repository.findListedEntry(ctx, i.source, id)
	}
	if err != nil {
		return Entry{}, err
	}
	return i.checkEntry(ctx, shard, recorded, directory{key: backupapi.FormatKey(entry.Key), names: entry.objectNames})
}

// ListPolicies yields the policies whose subjects start with keyPrefix, each with its Discrepancy. It ends after an error.
func (i *Inventory) ListPolicies(ctx context.Context, keyPrefix []byte) iter.Seq2[PolicyEntry, error] {
	return func(yield func(PolicyEntry, error) bool) {
		for row, err := range zipDirectories(i.listRecorded(ctx, policySection, fmt.Sprintf("%x", keyPrefix)), i.repository.listPolicyDirectories(ctx, keyPrefix)) {
			var entry PolicyEntry
			if err == nil {
				entry, err = i.checkPolicy(ctx, row[0], row[1])
			}
			if (err != nil || len(entry.objectNames) > 0 || entry.MissingErr != nil) && (!yield(entry, err) || err != nil) {
				return
			}
		}
	}
}

func (i *Inventory) checkPolicy(ctx context.Context, recorded, listed directory) (PolicyEntry, error) {
	subject, err := backupapi.ParseKey(cmp.Or(recorded.key, listed.key))
	entry := PolicyEntry{Subject: subject, objectNames: listed.names}
	if entry.IsRecorded = slices.Equal(recorded.names, listed.names); entry.IsRecorded || err != nil {
		return entry, err
	}
	envelope, err := i.repository.ReadEntry(ctx, i.source, subject)
	if err == nil {
		entry, err = i.repository.readPolicyEntry(ctx, subject) // A listing is not atomic.
	}
	if err != nil {
		return entry, err
	}
	entry.Discrepancy, err = i.compareNames(ctx, getPolicyPrefix(subject), recorded.names, entry.objectNames, func(name string) (bool, error) {
		return envelope.HasTombstone || entry.getGeneration() > parseGeneration(name), nil
	})
	if envelope.HasTombstone && !envelope.IsPruned {
		entry.UnexpectedErr = nil // No scan lists the policy of a purged envelope, so no run records what an interrupted one has stored.
	}
	return entry, err
}

// IgnoreDamageOfPurgedPolicy takes the error of reading a policy. A purge proves that no hold was active, so nothing needs that policy.
func (i *Inventory) IgnoreDamageOfPurgedPolicy(ctx context.Context, subject ids.EnvelopeKey, readErr error) error {
	if !errors.Is(readErr, ErrDamaged) {
		return readErr
	}
	if envelope, err := i.repository.ReadEntry(ctx, i.source, subject); err != nil || envelope.HasTombstone {
		return err
	}
	return readErr
}

// ListIncompleteReferences yields the envelope of each reference, recorded or listed, that lacks its object or its root's content.
func (i *Inventory) ListIncompleteReferences(ctx context.Context) iter.Seq2[ids.EnvelopeKey, error] {
	return func(yield func(ids.EnvelopeKey, error) bool) {
		for row, err := range zipDirectories(i.listRecorded(ctx, referenceSection, ""), i.repository.listReferenceDirectories(ctx)) {
			var envelope ids.EnvelopeKey
			if err == nil {
				_, envelope, err = parseReference(cmp.Or(row[0].key, row[1].key))
			}
			if (err != nil || len(row[1].names) == 0) && (!yield(envelope, err) || err != nil) {
				return
			}
		}
	}
}

// VisitRootReferences calls visit for each reference that a run has written, also if it was deleted since.
func (i *Inventory) VisitRootReferences(ctx context.Context, visit func(ids.FileKey, ids.EnvelopeKey) error) error {
	for recorded, err := range i.listRecorded(ctx, referenceSection, "") {
		var root ids.FileKey
		var envelope ids.EnvelopeKey
		if err == nil {
			root, envelope, err = parseReference(recorded.key)
		}
		if err == nil {
			err = visit(root, envelope)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyReferenceSegments reports the damage of what VisitRootReferences reads.
func (i *Inventory) VerifyReferenceSegments(ctx context.Context) error {
	loaded, err := i.loadSection(ctx, referenceSection)
	loaded.releaseStorage()
	return err
}

// ReportForeignObjects reports each object with a name that no command writes or reads.
func (i *Inventory) ReportForeignObjects(ctx context.Context) error {
	for objectKey, err := range i.repository.listKeys(ctx, "", "") {
		if err != nil {
			return err
		} else if !validObjectKey.MatchString(objectKey) {
			i.reportDamage(newDamageError(fmt.Sprintf("%.300q", objectKey), errors.New("it does not belong to a backup; delete it")))
		}
	}
	return nil
}
