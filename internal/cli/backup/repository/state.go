package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/archive/objectstore"
)

const (
	sourceKey      = "source"
	checkpointKey  = "checkpoint"
	sealKeysPrefix = "seal-keys/"
)

// Source is the cluster that a repository belongs to since its first run.
type Source struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
}

// Checkpoint is the progress of the runs. Its inventory covers its cursors, so concurrent runs may replace each other's.
type Checkpoint struct {
	// ID is random, and changes with each write.
	ID string `json:"id"`
	// These three are copies, so that neither the descriptor nor the object source is essential. Format version 1 lacks them.
	FormatVersion int    `json:"format_version"`
	RepositoryID  string `json:"repository_id"`
	Source        Source `json:"source"`
	// Shards is indexed by shard.
	Shards []ShardCheckpoint `json:"shards"`
	// Inventory has the segments of each section, oldest first.
	Inventory  map[Section][]Segment `json:"inventory"`
	SealKeyIDs []string              `json:"seal_key_ids,omitempty"`
	// SealKeys has a copy of each public key, without which no envelope that it has sealed can be verified.
	SealKeys []jose.JSONWebKey `json:"seal_keys,omitempty"`
	// CompleteTime is when the last complete run began.
	CompleteTime time.Time `json:"complete_time,omitzero"`
}

// ShardCheckpoint says that the repository holds a shard's state up to Cursor, except for Pending.
type ShardCheckpoint struct {
	// Cursor is an encoded backupapi.Cursor. It is empty until a run has scanned the whole shard.
	Cursor  []byte            `json:"cursor,omitempty"`
	Pending []PendingEnvelope `json:"pending,omitempty"`
}

// PendingEnvelope has a change before the cursor that the repository may lack.
type PendingEnvelope struct {
	// Key is an ids.EnvelopeKey.
	Key []byte `json:"key"`
	// ListedVersions has the version of that change for each site, or 0.
	ListedVersions [2]uint32 `json:"listed_versions"`
	// IsUnreadable is false if only a change that was not final is missing.
	IsUnreadable bool `json:"unreadable,omitempty"`
}

func (r *Repository) putJSON(ctx context.Context, objectKey string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return r.putBytes(ctx, objectKey, encoded)
}

func (r *Repository) readJSON(ctx context.Context, objectKey string, value any) error {
	return r.readBytes(ctx, objectKey, func(encoded []byte) error { return json.Unmarshal(encoded, value) })
}

// ReadSource returns the zero value before the first run. With an error that wraps ErrDamaged it returns the checkpoint's copy,
// whose ClusterID is empty in format version 1. If that is damaged too, it returns only the result of InferShardCount.
func (r *Repository) ReadSource(ctx context.Context) (source Source, err error) {
	if err = r.readJSON(ctx, sourceKey, &source); IsMissingObject(err) {
		if isUsed, listErr := r.hasObjectsOfRun(ctx); listErr != nil {
			return source, listErr
		} else if !isUsed && r.hasSource.Load() {
			return source, errors.New("the repository has been emptied since this command began")
		} else if !isUsed {
			return source, nil
		}
		err = r.readJSON(ctx, sourceKey, &source) // The first run may have begun meanwhile.
	}
	if errors.Is(err, ErrDamaged) {
		var checkpoint Checkpoint
		copyErr := r.readJSON(ctx, checkpointKey, &checkpoint)
		source = Source{ClusterID: checkpoint.Source.ClusterID, ShardCount: len(checkpoint.Shards)}
		if errors.Is(copyErr, ErrDamaged) {
			source.ShardCount, copyErr = r.InferShardCount(ctx, 1)
		}
		err = cmp.Or(copyErr, err)
	}
	if source.ShardCount > 0 {
		r.hasSource.Store(true)
	}
	return source, err
}

func (r *Repository) hasObjectsOfRun(ctx context.Context) (bool, error) {
	for _, prefix := range []string{sealKeysPrefix, segmentsPrefix, envelopesPrefix, policiesPrefix} {
		if first, err := r.findFirstKey(ctx, prefix, ""); first != "" || err != nil {
			return first != "", err
		}
	}
	return false, nil
}

// PutSource binds the repository to a cluster, with an empty checkpoint.
func (r *Repository) PutSource(ctx context.Context, source Source) error {
	err := r.PutCheckpoint(ctx, NewCheckpoint(source))
	if err == nil {
		err = r.ReplaceSource(ctx, source)
	}
	return err
}

// ReplaceSource keeps the checkpoint.
func (r *Repository) ReplaceSource(ctx context.Context, source Source) error {
	err := r.putJSON(ctx, sourceKey, source)
	if err == nil {
		r.hasSource.Store(true)
	}
	return err
}

// NewCheckpoint returns the checkpoint before the first run.
func NewCheckpoint(source Source) *Checkpoint {
	return &Checkpoint{Source: source, Shards: make([]ShardCheckpoint, source.ShardCount), Inventory: map[Section][]Segment{}}
}

// ReadCheckpoint takes the result of ReadSource.
func (r *Repository) ReadCheckpoint(ctx context.Context, source Source) (*Checkpoint, error) {
	checkpoint := &Checkpoint{}
	if err := r.readJSON(ctx, checkpointKey, checkpoint); err != nil {
		return nil, err
	}
	if len(checkpoint.Shards) != source.ShardCount {
		return nil, newDamageError(checkpointKey, fmt.Errorf("it has %d shards, expected %d", len(checkpoint.Shards), source.ShardCount))
	}
	checkpoint.Source = source
	return checkpoint, nil
}

// PutCheckpoint sets checkpoint.ID.
func (r *Repository) PutCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	checkpoint.ID, checkpoint.FormatVersion, checkpoint.RepositoryID = rand.Text(), formatVersion, r.id
	var hasFailedWrite atomic.Bool
	err := r.putJSON(objectstore.TrackFailedWrites(ctx, &hasFailedWrite), checkpointKey, checkpoint)
	if hasFailedWrite.Load() {
		return cmp.Or(err, r.addCheckpointPin(ctx, checkpoint))
	}
	return err
}

// PutSealKey stores the public part of key. Each key has its own object, so no run can remove one.
func (r *Repository) PutSealKey(ctx context.Context, key jose.JSONWebKey) error {
	return r.putJSON(ctx, getSealKeyObjectKey(key.KeyID), key.Public())
}

func getSealKeyObjectKey(keyID string) string {
	return fmt.Sprintf("%s%x", sealKeysPrefix, sha256.Sum256([]byte(keyID)))
}

// AddSealKeys takes keys whose objects are stored.
func (c *Checkpoint) AddSealKeys(keys []jose.JSONWebKey) {
	for _, key := range keys {
		if !slices.Contains(c.SealKeyIDs, key.KeyID) {
			c.SealKeyIDs = append(c.SealKeyIDs, key.KeyID)
		}
		if !slices.ContainsFunc(c.SealKeys, func(other jose.JSONWebKey) bool { return other.KeyID == key.KeyID }) {
			c.SealKeys = append(c.SealKeys, key.Public())
		}
	}
}

// CompleteSealKeys takes a result of ReadSealKeys that is not older than the checkpoint. It adds the copy of each missing key, and returns that damage.
func (c *Checkpoint) CompleteSealKeys(keys *jose.JSONWebKeySet) (damage error) {
	for _, keyID := range c.SealKeyIDs {
		if len(keys.Key(keyID)) == 0 {
			damage = newDamageError(getSealKeyObjectKey(keyID), errMissingObject)
			keys.Keys = append(keys.Keys, (&jose.JSONWebKeySet{Keys: c.SealKeys}).Key(keyID)...)
		}
	}
	return damage
}

// ReadSealKeys returns the intact keys, also with an error that wraps ErrDamaged.
func (r *Repository) ReadSealKeys(ctx context.Context) (keys jose.JSONWebKeySet, damage error) {
	for objectKey, err := range r.listValidKeys(ctx, sealKeysPrefix) {
		var key jose.JSONWebKey
		if err == nil {
			err = r.readJSON(ctx, objectKey, &key)
		}
		switch {
		case err == nil:
			keys.Keys = append(keys.Keys, key)
		case errors.Is(err, ErrDamaged):
			damage = err
		default:
			return keys, err
		}
	}
	return keys, damage
}
