package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"serafin.example/store/internal/archive/objectstore"
)

const (
	// DescriptorKey names the object that makes a location a repository.
	DescriptorKey = "repository.json"
	formatName    = "serafin-backup"
	// formatVersion 2 has inventory lines that add to earlier ones, which a program of version 1 would misread.
	minFormatVersion, formatVersion = 1, 2
	maxDescriptorSize               = 4 << 10
)

// descriptor is the only object with content that is not encrypted.
type descriptor struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	ID      string `json:"repository_id"`
	KeyID   string `json:"key_id"`
}

// ErrOutcomeUnknown is wrapped by an error of Create after which the repository may exist.
var ErrOutcomeUnknown = errors.New("the repository may have been created")

// Create makes a repository in a store that is empty, or has only the descriptor of an earlier call with key.
func Create(ctx context.Context, store objectstore.Store, key *Key) error {
	r := &Repository{store: store, key: key}
	hasDescriptor := false
	for objectKey, err := range r.listKeys(ctx, "", "") {
		if err != nil {
			return err
		} else if hasDescriptor = objectKey == DescriptorKey; !hasDescriptor {
			return fmt.Errorf("the location is not empty: it has the object %.200q", objectKey)
		}
	}
	if hasDescriptor {
		if _, err := r.readDescriptor(ctx); errors.Is(err, ErrStore) {
			return err
		} else if err != nil {
			return fmt.Errorf("the location is not empty: it has %s, but no backup; if the key file of that repository is lost, delete the object", DescriptorKey)
		}
	}
	r.id = rand.Text()
	if err := r.putDescriptor(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}

func (r *Repository) putDescriptor(ctx context.Context) error {
	encoded, err := json.Marshal(descriptor{Format: formatName, Version: formatVersion, ID: r.id, KeyID: r.key.getID()})
	if err != nil {
		return err
	}
	return r.retryRequest(ctx, func() error { return r.store.Put(ctx, DescriptorKey, int64(len(encoded)), bytes.NewReader(encoded)) })
}

func (r *Repository) readDescriptor(ctx context.Context) (found descriptor, _ error) {
	var encoded []byte
	err := r.readRawObject(ctx, DescriptorKey, func(content io.Reader) (err error) {
		encoded, err = io.ReadAll(io.LimitReader(content, maxDescriptorSize))
		return err
	})
	switch {
	case IsMissingObject(err):
		return found, fmt.Errorf("the location has no %s, so it is not a backup repository; mount its volume, or create one with `serafin backup init`", DescriptorKey)
	case err != nil:
		return found, err
	case json.Unmarshal(encoded, &found) != nil || found.Format != formatName || found.ID == "":
		return found, fmt.Errorf("%s does not describe a backup repository", DescriptorKey)
	case found.Version < minFormatVersion || found.Version > formatVersion:
		return found, fmt.Errorf("the repository has format version %d; this program reads versions %d to %d", found.Version, minFormatVersion, formatVersion)
	case found.KeyID != r.key.getID():
		return found, errors.New("wrong key: the repository was created with another key file")
	case r.id != "" && found.ID != r.id:
		return found, fmt.Errorf("the repository has id %.80q, expected %q", found.ID, r.id)
	}
	return found, nil
}

// recoverID takes the descriptor that readDescriptor has refused. It returns "" unless the checkpoint, or else the source or a seal key,
// proves that the location is a repository of this key, and unless its format is known.
func (r *Repository) recoverID(ctx context.Context, refused descriptor) string {
	var checkpoint Checkpoint
	err := r.readJSON(ctx, checkpointKey, &checkpoint)
	if errors.Is(err, ErrDamaged) && refused.Version <= formatVersion {
		if keys, _ := r.ReadSealKeys(ctx); len(keys.Keys) > 0 || r.verifyName(ctx, sourceKey) == nil {
			err = nil
		}
	}
	if err != nil || checkpoint.FormatVersion > formatVersion {
		return ""
	}
	return cmp.Or(checkpoint.RepositoryID, r.id, r.key.getID())
}

// Open fails unless store holds a repository that was created with key. It leaves a damaged descriptor to CheckDescriptor.
func Open(ctx context.Context, store objectstore.Store, key *Key) (*Repository, error) {
	return OpenWithRetries(ctx, store, key, 0)
}

// OpenWithRetries is Open for a repository that repeats each request for retryTimeout after a transient failure of the store.
func OpenWithRetries(ctx context.Context, store objectstore.Store, key *Key, retryTimeout time.Duration) (*Repository, error) {
	r := &Repository{store: store, key: key, retryTimeout: retryTimeout}
	found, err := r.readDescriptor(ctx)
	if err == nil {
		r.id = found.ID
	} else if !errors.Is(err, ErrStore) {
		r.id = r.recoverID(ctx, found)
	}
	if r.id == "" {
		return nil, err
	}
	return r, nil
}

// CheckDescriptor fails unless the location still holds the repository that Open has found. The error wraps ErrDamaged only if
// that repository is there, and RepairDescriptor then ends it.
func (r *Repository) CheckDescriptor(ctx context.Context) error {
	found, err := r.readDescriptor(ctx)
	if err != nil && !errors.Is(err, ErrStore) && !errors.Is(err, ErrDamaged) && r.recoverID(ctx, found) == r.id {
		return newDamageError(DescriptorKey, err)
	}
	return err
}

// RepairDescriptor is CheckDescriptor, except that it replaces a damaged descriptor.
func (r *Repository) RepairDescriptor(ctx context.Context) error {
	if err := r.CheckDescriptor(ctx); !errors.Is(err, ErrDamaged) {
		return err
	}
	return r.putDescriptor(ctx)
}
