package repository

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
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

// Checkpoint is the progress of the runs. Any stored version is valid, so concurrent runs may replace each other's.
type Checkpoint struct {
	// Shards is indexed by shard.
	Shards []ShardCheckpoint `json:"shards"`
	// MinPolicyCount reveals deleted policies, because a subject that has one always keeps one.
	MinPolicyCount int64 `json:"min_policy_count,omitempty"`
	// CompleteTime is when the last complete run began.
	CompleteTime time.Time `json:"complete_time,omitzero"`
}

// ShardCheckpoint says that the repository holds a shard's state up to Cursor, except for PendingKeys.
type ShardCheckpoint struct {
	// Cursor is an encoded backupapi.Cursor. It is empty until a run has scanned the whole shard.
	Cursor []byte `json:"cursor,omitempty"`
	// PendingKeys holds the ids.EnvelopeKey values that could not be read.
	PendingKeys [][]byte `json:"pending_keys,omitempty"`
	// MinEntryCount reveals deleted objects, because an envelope that has a bundle or a tombstone always keeps one.
	MinEntryCount int64 `json:"min_entry_count,omitempty"`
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

// ReadSource returns the zero value before the first run.
func (r *Repository) ReadSource(ctx context.Context) (source Source, err error) {
	if err = r.readJSON(ctx, sourceKey, &source); errors.Is(err, objectstore.ErrNotFound) {
		if first, listErr := r.findFirstKey(ctx, sealKeysPrefix, ""); first == "" {
			return source, listErr
		}
	}
	return source, err
}

// PutSource binds the repository to a cluster, with an empty checkpoint.
func (r *Repository) PutSource(ctx context.Context, source Source) error {
	if err := r.PutCheckpoint(ctx, NewCheckpoint(source)); err != nil {
		return err
	}
	return r.putJSON(ctx, sourceKey, source)
}

// NewCheckpoint returns the checkpoint before the first run.
func NewCheckpoint(source Source) *Checkpoint {
	return &Checkpoint{Shards: make([]ShardCheckpoint, source.ShardCount)}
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
	return checkpoint, nil
}

// PutCheckpoint replaces the checkpoint.
func (r *Repository) PutCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	return r.putJSON(ctx, checkpointKey, checkpoint)
}

// PutSealKey stores the public part of key. Each key has its own object, so no run can remove one.
func (r *Repository) PutSealKey(ctx context.Context, key jose.JSONWebKey) error {
	return r.putJSON(ctx, fmt.Sprintf("%s%x", sealKeysPrefix, sha256.Sum256([]byte(key.KeyID))), key.Public())
}

// ReadSealKeys returns the intact keys, also with an error that wraps ErrDamaged.
func (r *Repository) ReadSealKeys(ctx context.Context) (keys jose.JSONWebKeySet, damage error) {
	for objectKey, err := range r.listKeys(ctx, sealKeysPrefix, "") {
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

// CountUnscannedShards returns the number of shards of which the repository may lack any envelope.
func (c *Checkpoint) CountUnscannedShards() (count int) {
	for _, shard := range c.Shards {
		if len(shard.Cursor) == 0 && c.CompleteTime.IsZero() {
			count++
		}
	}
	return count
}
