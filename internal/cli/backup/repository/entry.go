package repository

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	envelopesPrefix = "envelopes/"
	tombstoneName   = "tombstone"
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

// Entry lists the objects of one envelope.
type Entry struct {
	Shard        ids.Shard
	Key          ids.EnvelopeKey
	Bundles      []BundleName
	HasTombstone bool
}

// IsEmpty reports whether the repository has nothing of the envelope.
func (e Entry) IsEmpty() bool { return len(e.Bundles) == 0 && !e.HasTombstone }

// FindNewestBundle returns the highest version of the branch that the cluster had last.
func (e Entry) FindNewestBundle() (newest BundleName, isFound bool) {
	for _, name := range e.Bundles {
		if !isFound || newest.IsSuperseded && !name.IsSuperseded || newest.IsSuperseded == name.IsSuperseded && name.Version > newest.Version {
			newest, isFound = name, true
		}
	}
	return newest, isFound
}

func getShardPrefix(shard ids.Shard) string { return fmt.Sprintf("%s%d/", envelopesPrefix, shard) }

func (e Entry) getPrefix() string { return getShardPrefix(e.Shard) + backupapi.FormatKey(e.Key) + "/" }

func (e Entry) getBundleKey(name BundleName) string {
	if name.IsOpen {
		return e.getPrefix() + name.String() + openSuffix
	}
	return e.getPrefix() + name.String()
}

// addObject takes the names in ascending order, and ignores one that no run writes.
func (e *Entry) addObject(objectName string) {
	text, isMark := strings.CutSuffix(objectName, supersededSuffix)
	text, isOpen := strings.CutSuffix(text, openSuffix)
	name, err := bundle.ParseName(text)
	switch lastIndex := len(e.Bundles) - 1; {
	case objectName == tombstoneName:
		e.HasTombstone = true
	case err != nil:
	case !isMark:
		e.Bundles = append(e.Bundles, BundleName{Name: name, IsOpen: isOpen})
	case lastIndex >= 0 && e.Bundles[lastIndex].Name == name:
		e.Bundles[lastIndex].IsSuperseded = true
	}
}

// ListEntries yields the envelopes of shard whose keys start with keyPrefix, in ascending order. It ends after an error.
func (r *Repository) ListEntries(ctx context.Context, shard ids.Shard, keyPrefix []byte) iter.Seq2[Entry, error] {
	shardPrefix := getShardPrefix(shard)
	prefix := fmt.Sprintf("%s%x", shardPrefix, keyPrefix)
	if len(keyPrefix) == ids.EnvelopeKeyLength {
		prefix += "/" // A directory store then reads no other envelope's name.
	}
	return func(yield func(Entry, error) bool) {
		var entry Entry
		for objectKey, err := range r.listKeys(ctx, prefix, "") {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			keyText, objectName, _ := strings.Cut(objectKey[len(shardPrefix):], "/")
			key, err := backupapi.ParseKey(keyText)
			if err != nil {
				continue
			}
			if key != entry.Key {
				if !entry.IsEmpty() && !yield(entry, nil) {
					return
				}
				entry = Entry{Shard: shard, Key: key}
			}
			entry.addObject(objectName)
		}
		if !entry.IsEmpty() {
			yield(entry, nil)
		}
	}
}

// ReadEntry returns an empty entry for an unknown envelope.
func (r *Repository) ReadEntry(ctx context.Context, source Source, key ids.EnvelopeKey) (Entry, error) {
	shard := key.GetID().GetShard(source.ShardCount)
	for entry, err := range r.ListEntries(ctx, shard, key[:]) {
		return entry, err
	}
	return Entry{Shard: shard, Key: key}, nil
}

// ErrUnknownEnvelope is wrapped by the error of FindEntry.
var ErrUnknownEnvelope = errors.New("the repository has no envelope")

// FindEntry looks id up under each tenant of its shard. An id depends on its tenant, so no two tenants share one.
func (r *Repository) FindEntry(ctx context.Context, source Source, id ids.EnvelopeID) (Entry, error) {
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

// DeleteBundle also deletes its mark.
func (r *Repository) DeleteBundle(ctx context.Context, entry Entry, name BundleName) error {
	return r.eraseObjects(ctx, entry.getBundleKey(name))
}

// MarkSuperseded keeps FindNewestBundle from choosing a bundle, or with isSuperseded false allows that again.
func (r *Repository) MarkSuperseded(ctx context.Context, entry Entry, name BundleName, isSuperseded bool) error {
	if isSuperseded {
		return r.putBytes(ctx, entry.getBundleKey(name)+supersededSuffix, nil)
	}
	return r.eraseObjects(ctx, entry.getBundleKey(name)+supersededSuffix)
}
